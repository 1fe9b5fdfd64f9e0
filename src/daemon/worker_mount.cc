#include "daemon/worker_mount.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <future>
#include <map>

#include "base/subprocess.h"
#include "process/mounts.h"
#include "protocol/map/worker_directory.h"

namespace flockfork {
namespace {

using PathsByName = std::map<std::string, std::string>;

constexpr char kLinkerPath[] = "/lib64/ld-linux-x86-64.so.2";  // Fixed by the ABI.
constexpr char kLibraryDirectory[] = "/usr/lib/x86_64-linux-gnu";
constexpr char kCertificatesPath[] = "/etc/ssl/certs/ca-certificates.crt";

absl::Status AddProgramFiles(const std::filesystem::path& program_path, PathsByName& paths) {
  paths[program_path.filename()] = program_path;
  FF_ASSIGN_OR_RETURN(const std::string listing, RunProgram({kLinkerPath, "--list", program_path}));
  // A library's line is "NAME => PATH (ADDRESS)".
  for (const absl::string_view line : absl::StrSplit(listing, '\n')) {
    const std::vector<std::string> parts = absl::StrSplit(absl::StripAsciiWhitespace(line), " => ");
    if (parts.size() == 2) paths[parts[0]] = parts[1].substr(0, parts[1].rfind(" ("));
  }
  return absl::OkStatus();
}

// The worker opens these only for a URL, so a host can lack them.
absl::Status AddHttpClientFiles(const std::filesystem::path& program_directory,
                                PathsByName& paths) {
  if (access(kCertificatesPath, R_OK) == 0) {
    paths[worker_directory::kCertificatesName] = kCertificatesPath;
  }
  for (const std::filesystem::path& directory :
       {program_directory / "../lib", {kLibraryDirectory}}) {
    const std::filesystem::path path = directory / worker_directory::kCurlLibraryName;
    if (access(path.c_str(), R_OK) == 0) return AddProgramFiles(path, paths);
  }
  return absl::OkStatus();
}

// Gives the calling thread a mount namespace of its own: before Linux 6.15, nothing can be mounted
// on a detached mount.
absl::StatusOr<UniqueFd> BindFilesInTree(const PathsByName& paths) {
  FF_ASSIGN_OR_RETURN(const UniqueFd root, CreateDetachedMount("tmpfs", {"mode=0755"}));
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      move_mount(root.Get(), "", AT_FDCWD, "/proc", MOVE_MOUNT_F_EMPTY_PATH) != 0) {
    return MakeErrnoError("creating a mount namespace failed");
  }
  for (const auto& [name, path] : paths) {
    const UniqueFd file(open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
    if (!file.IsValid() || mknodat(root.Get(), name.c_str(), S_IFREG, 0) != 0 ||
        move_mount(file.Get(), "", root.Get(), name.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0) {
      return MakeErrnoError("binding %s failed", path);
    }
  }
  UniqueFd tree(open_tree(root.Get(), "",
                          AT_EMPTY_PATH | AT_RECURSIVE | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr attributes{.attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV};
  if (!tree.IsValid() || mount_setattr(tree.Get(), "", AT_EMPTY_PATH | AT_RECURSIVE, &attributes,
                                       sizeof attributes) != 0) {
    return MakeErrnoError("detaching the mounts failed");
  }
  return tree;
}

}  // namespace

absl::StatusOr<WorkerMount> WorkerMount::Create(const std::filesystem::path& program_directory) {
  PathsByName paths{{worker_directory::kLinkerName, kLinkerPath}};
  for (const char* name : {worker_directory::kWorkerName, worker_directory::kEncoderName}) {
    FF_RETURN_IF_ERROR(AddProgramFiles(program_directory / name, paths));
  }
  FF_RETURN_IF_ERROR(AddHttpClientFiles(program_directory, paths));
  FF_ASSIGN_OR_RETURN(UniqueFd tree, std::async(std::launch::async, BindFilesInTree, paths).get());
  return WorkerMount(std::move(tree));
}

absl::StatusOr<UniqueFd> WorkerMount::OpenDirectory() const {
  return OpenWithoutLinks(tree_.Get(), ".");
}

}  // namespace flockfork
