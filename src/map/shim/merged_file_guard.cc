#include "map/shim/merged_file_guard.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "map/shim/descriptors.h"
#include "map/shim/runtime/guest_mutex.h"

namespace flockfork {
namespace {

struct ReplacedFiles {
  GuestMutex mutex;
  std::vector<std::pair<FileId, std::string>> ids_and_paths ABSL_GUARDED_BY(mutex);
};

ReplacedFiles& GetReplacedFiles() {
  static auto* const files = new ReplacedFiles;
  return *files;
}

std::atomic<const std::vector<std::string>*> merged_file_paths = nullptr;

// Returns 0 if the file is missing.
mode_t GetFileType(int directory_fd, const char* path) {
  struct stat status {};
  return fstatat(directory_fd, path, &status, 0) == 0 ? status.st_mode & S_IFMT : 0;
}

// Returns the directory of `path` with its final slash, or ".", and the last component.
std::pair<std::string, std::string_view> SplitPath(std::string_view path) {
  const size_t name_offset = path.rfind('/') + 1;
  return {std::string(name_offset == 0 ? "." : path.substr(0, name_offset)),
          path.substr(name_offset)};
}

bool HaveSameInode(int directory_fd, const char* path, const char* other_path) {
  struct stat status {};
  struct stat other_status {};
  return stat(other_path, &other_status) == 0 && fstatat(directory_fd, path, &status, 0) == 0 &&
         status.st_dev == other_status.st_dev && status.st_ino == other_status.st_ino;
}

bool IsSameEntry(int directory_fd, std::string_view path, std::string_view other_path) {
  return path.substr(path.rfind('/') + 1) == other_path.substr(other_path.rfind('/') + 1) &&
         HaveSameInode(directory_fd, SplitPath(path).first.c_str(),
                       SplitPath(other_path).first.c_str());
}

// Returns the canonical path of the regular file that the open would truncate or create, if any.
std::optional<std::string> FindTruncatedPath(int directory_fd, const char* path, int flags) {
  if ((flags & O_TRUNC) == 0) return std::nullopt;
  if (GetFileType(directory_fd, path) == S_IFREG) {
    const UniqueFd file(openat(directory_fd, path, O_PATH | O_CLOEXEC));
    return file.IsValid() ? std::optional(GetDescriptorTarget(file.Get())) : std::nullopt;
  }
  // The `flags` of a stream lack O_CREAT.
  struct stat status {};
  if (fstatat(directory_fd, path, &status, AT_SYMLINK_NOFOLLOW) == 0) return std::nullopt;
  const auto [directory_path, name] = SplitPath(path);
  const UniqueFd directory(openat(directory_fd, directory_path.c_str(), O_PATH | O_CLOEXEC));
  if (faccessat(directory.Get(), ".", W_OK, AT_EACCESS) != 0) return std::nullopt;
  const std::string real_path = GetDescriptorTarget(directory.Get());
  return (real_path == "/" ? "" : real_path) + "/" + std::string(name);
}

}  // namespace

void SetMergedFilePaths(const std::vector<std::string>& paths) {
  if (!paths.empty()) merged_file_paths = new std::vector<std::string>(paths);
}

bool IsMergedFile(int directory_fd, const char* path) {
  const std::vector<std::string>* const paths = merged_file_paths;
  return paths != nullptr && std::ranges::any_of(*paths, [&](const std::string& merged_path) {
           return IsSameEntry(directory_fd, path, merged_path) ||
                  HaveSameInode(directory_fd, path, merged_path.c_str());
         });
}

absl::StatusOr<UniqueFd> OpenMergedFileInParent(int directory_fd, const char* path, int flags) {
  const std::optional<std::string> real_path = FindTruncatedPath(directory_fd, path, flags);
  if (!real_path.has_value()) return UniqueFd();
  UniqueFd file(memfd_create("flockfork-merged-file", MFD_CLOEXEC));
  const std::optional<FileId> file_id = GetFileId(file.Get());
  if (!file_id.has_value()) return MakeErrnoError("cannot open %s", path);
  ReplacedFiles& files = GetReplacedFiles();
  const GuestMutexLock lock(&files.mutex);
  files.ids_and_paths.emplace_back(*file_id, *real_path);
  return file;
}

std::optional<std::string> FindReplacedPath(int fd) {
  ReplacedFiles& files = GetReplacedFiles();
  const GuestMutexLock lock(&files.mutex);
  for (const auto& [file_id, path] : files.ids_and_paths) {
    if (GetFileId(fd) == file_id) return path;
  }
  return std::nullopt;
}

// A deletion would be repeated on the parent's host, so this renames a file over the FIFO.
void HideMergedFifo(int directory_fd, const char* path) {
  if (GetFileType(directory_fd, path) != S_IFIFO) return;
  const UniqueFd fifo(openat(directory_fd, path, O_PATH | O_CLOEXEC));
  const std::string fifo_path = GetDescriptorTarget(fifo.Get());
  const std::string new_path = fifo_path.substr(0, fifo_path.rfind('/')) + "/.flockfork-merged";
  if (mknod(new_path.c_str(), S_IFREG | DEFFILEMODE, 0) == 0)
    rename(new_path.c_str(), fifo_path.c_str());
}

}  // namespace flockfork
