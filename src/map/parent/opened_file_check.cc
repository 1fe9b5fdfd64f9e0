#include "map/parent/opened_file_check.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/text_file.h"
#include "protocol/map/file_checksum.h"

namespace flockfork {
namespace {

bool IsMissing(const OpenedFile& file) { return file.version == FileVersion(); }

bool HaveEqualContent(const OpenedFile& file, const OpenedFile& other_file) {
  return IsMissing(file) == IsMissing(other_file) && file.checksum == other_file.checksum &&
         file.version.size_bytes == other_file.version.size_bytes;
}

// An entry that has disappeared counts as new.
bool HasChangedSince(const std::string& path, int64_t time_ns) {
  struct stat status {};
  return lstat(path.c_str(), &status) != 0 || ToNanoseconds(status.st_ctim) >= time_ns;
}

absl::Status MakeListingError(const std::string& path, const std::string& problem) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "each task looks for files in the directory %s after the fork point, and %s; it must have "
      "the "
      "same entries on all hosts, unless the program lists it before it reads its input",
      path, problem));
}

absl::Status CompareListing(const ProcessDescription& parent, const OpenedFile& directory,
                            const std::string& parent_path) {
  // For the clock skew and the attribute cache of a network file system.
  constexpr int64_t kSharedDirectoryMarginNs = 60'000'000'000;
  const DirectoryListing& listing = directory.listing;
  // No host shares an image, and fuse-overlayfs 1.16 never answers a request for a birth time.
  const bool is_in_fuse_image =
      !parent.host_paths_by_mount_point.empty() && !parent.FindHostPath(directory.path).has_value();
  const bool is_shared = !is_in_fuse_image && ReadFileIdentity(parent_path) ==
                                                  std::pair(listing.inode, listing.birth_time_ns);
  // The job itself and other programs can create and delete entries after this time.
  const int64_t cutoff_time_ns =
      listing.worker_start_time_ns - (is_shared ? kSharedDirectoryMarginNs : 0);
  const auto entries = HashDirectoryEntries(parent_path);
  for (const auto& [hash, entry] : entries) {
    if (hash < listing.min_hash || hash > listing.max_hash ||
        std::ranges::binary_search(listing.hashes, hash) ||
        std::ranges::binary_search(listing.new_hashes, hash) ||
        HasChangedSince(entry.path(), cutoff_time_ns)) {
      continue;
    }
    return MakeListingError(directory.path,
                            entry.path().filename().native() + " is missing on a clone's host");
  }
  if ((is_shared && HasChangedSince(parent_path + "/.", cutoff_time_ns)) ||
      std::ranges::all_of(listing.hashes, [&](uint32_t hash) { return entries.contains(hash); })) {
    return absl::OkStatus();
  }
  return MakeListingError(directory.path, "one of its entries is missing on the parent's host");
}

// Returns a canonical path, or an empty string.
std::string FindPythonScript(const ProcessDescription& parent) {
  const auto script = std::ranges::find_if(
      parent.arguments, [](const std::string& argument) { return !argument.starts_with('-'); });
  if (!parent.executable_name.starts_with("python") || script == parent.arguments.end()) return "";
  std::error_code error;
  return canonical(parent.LocateFile(*script), error);
}

// Programs also test for the directories of their settings, caches and outputs. So only one counts
// that is older than the command, and that is an argument or below the working directory.
bool IsDataDirectory(const ProcessDescription& parent, int64_t start_time_ns,
                     const std::string& path) {
  const std::filesystem::path parent_path = parent.LocateFile(path);
  std::error_code error;
  if (!is_directory(parent_path, error) || is_empty(parent_path, error) ||
      equivalent(parent_path, parent.LocateFile("."), error) ||
      HasChangedSince(parent_path / ".", start_time_ns)) {
    return false;
  }
  for (const auto& [hash, entry] : HashDirectoryEntries(parent_path)) {
    // Python and the dynamic linker test each directory of their search paths.
    if (absl::StrContains(entry.path().filename().native() + ".", ".so.")) return false;
    if (entry.path().extension() == ".py" || entry.path().extension() == ".dist-info") return false;
  }
  // Python's search path starts with the directory of its script.
  if (FindPythonScript(parent).starts_with((canonical(parent_path, error) / "").native()))
    return false;
  const std::string relative_path = (parent.working_directory / path)
                                        .lexically_normal()
                                        .lexically_relative(parent.working_directory);
  return !absl::StrContains("/" + relative_path, "/.") ||
         std::ranges::any_of(SplitArgumentLists(parent.arguments),
                             [&](const std::string& argument) {
                               return !argument.empty() &&
                                      equivalent(parent.LocateFile(argument), parent_path, error);
                             });
}

}  // namespace

absl::Status CompareWithFuseContainer(ProcessDescription parent, int64_t start_time_ns,
                                      int mount_namespace_fd, int root_fd,
                                      std::span<const OpenedFile> files) {
  std::vector<OpenedFile> container_files;
  for (const OpenedFile& file : files) {
    // A bind mount's source outlasts the container.
    if (std::error_code error; exists(parent.FindHostPath(file.path).value_or(""), error)) {
      FF_RETURN_IF_ERROR(CompareWithParentFiles(parent, start_time_ns, std::span(&file, 1)));
    } else {
      container_files.push_back(file);
    }
  }
  if (container_files.empty()) return absl::OkStatus();
  parent.host_paths_by_mount_point = {{"/", std::nullopt}};
  parent.root_fd = root_fd;
  const UniqueFd user_namespace(ioctl(mount_namespace_fd, NS_GET_USERNS));
  const UniqueFd error_file(memfd_create("flockfork-comparison", MFD_CLOEXEC));
  if (!error_file.IsValid()) return MakeErrnoError("memfd_create failed");
  const pid_t pid = fork();  // Only a process with one thread can enter a user namespace.
  if (pid < 0) return MakeErrnoError("cannot compare the container's files: fork failed");
  if (pid == 0) {
    setns(user_namespace.Get(), CLONE_NEWUSER);
    prctl(PR_SET_PDEATHSIG, SIGKILL);  // Its copies of the command's pipes keep the program alive.
    const absl::Status status = CompareWithParentFiles(parent, start_time_ns, container_files);
    // The FUSE server ends with the container.
    if (status.ok() || faccessat(root_fd, ".", X_OK, /*flags=*/0) != 0) _exit(EXIT_SUCCESS);
    dprintf(error_file.Get(), "%s", std::string(status.message()).c_str());
    _exit(EXIT_FAILURE);
  }
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) != pid)
    return MakeErrnoError("waitpid failed");
  if (wait_status == 0) return absl::OkStatus();
  const std::string error_text =
      ReadTextFile(absl::StrCat("/proc/self/fd/", error_file.Get())).value_or("");
  return absl::FailedPreconditionError(
      error_text.empty() ? "the process that compares the container's files was killed"
                         : error_text);
}

absl::Status CompareWithParentFiles(const ProcessDescription& parent, int64_t start_time_ns,
                                    std::span<const OpenedFile> files) {
  for (const OpenedFile& file : files) {
    const std::string path = parent.LocateFile(file.path);
    if (file.is_listed) {
      FF_RETURN_IF_ERROR(CompareListing(parent, file, path));
      continue;
    }
    // A cleanup calls lstat(2) for the temporary files of the parent.
    if (file.is_link_lookup && HasChangedSince(path, start_time_ns)) continue;
    if (IsMissing(file) && IsDataDirectory(parent, start_time_ns, file.path)) {
      return MakeListingError(file.path, "that directory is missing on a clone's host");
    }
    OpenedFile parent_file;
    if (access(path.c_str(), R_OK) == 0) {
      parent_file.version = ReadFileVersion(AT_FDCWD, path.c_str()).value_or(FileVersion());
    }
    if (parent_file.version == file.version) continue;  // Both hosts have the very same file.
    // Python looks for the source of a warning.
    if (std::error_code error;
        IsMissing(file) && std::filesystem::equivalent(path, FindPythonScript(parent), error))
      continue;
    if (IsMissing(file)) return MakeOpenedFileError(file.path, "is missing on a clone's host");
    if (IsMissing(parent_file)) {
      return MakeOpenedFileError(file.path, "is missing on the parent's host");
    }
    FF_ASSIGN_OR_RETURN(parent_file.checksum, ComputeFileChecksum(path, parent_file.version));
    if (!HaveEqualContent(file, parent_file)) {
      return MakeOpenedFileError(file.path, "differs between the parent's host and a clone's");
    }
  }
  return absl::OkStatus();
}

absl::Status OpenedFileCheck::CheckTaskOutput(const TaskOutput& output) {
  std::vector<OpenedFile> new_files;
  for (const OpenedFile& file : output.opened_files) {
    if (file.is_listed) {
      const std::span hashes(file.listing.hashes);
      const std::string_view bytes(reinterpret_cast<const char*>(hashes.data()),
                                   hashes.size_bytes());
      if (checked_listings_.emplace(file.path, std::hash<std::string_view>()(bytes)).second)
        new_files.push_back(file);
      continue;
    }
    if (file.is_link_lookup) {
      if (checked_link_lookups_.insert(file.path).second) new_files.push_back(file);
      continue;
    }
    const auto [entry, is_new] = files_by_path_.try_emplace(file.path, file);
    if (is_new) new_files.push_back(file);
    if (!HaveEqualContent(file, entry->second)) {
      return MakeOpenedFileError(file.path, "has changed during the job, or differs between hosts");
    }
  }
  return new_files.empty() ? absl::OkStatus() : parent_.CheckOpenedFiles(new_files);
}

}  // namespace flockfork
