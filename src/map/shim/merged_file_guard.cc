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

}  // namespace

void SetMergedFilePaths(const std::vector<std::string>& paths) {
  if (!paths.empty()) merged_file_paths = new std::vector<std::string>(paths);
}

bool IsMergedFile(int directory_fd, const char* path) {
  const std::vector<std::string>* const paths = merged_file_paths;
  return paths != nullptr && std::ranges::any_of(*paths, [&](const std::string& merged_path) {
           struct stat merged_status {};
           struct stat status {};
           return stat(merged_path.c_str(), &merged_status) == 0 &&
                  fstatat(directory_fd, path, &status, 0) == 0 &&
                  status.st_dev == merged_status.st_dev && status.st_ino == merged_status.st_ino;
         });
}

absl::StatusOr<UniqueFd> OpenMergedFileInParent(int directory_fd, const char* path, int flags) {
  if ((flags & O_TRUNC) == 0 || GetFileType(directory_fd, path) != S_IFREG) return UniqueFd();
  const UniqueFd existing_file(openat(directory_fd, path, O_PATH | O_CLOEXEC));
  UniqueFd file(memfd_create("flockfork-merged-file", MFD_CLOEXEC));
  const std::optional<FileId> file_id = GetFileId(file.Get());
  if (!existing_file.IsValid() || !file_id.has_value())
    return MakeErrnoError("cannot open %s", path);
  ReplacedFiles& files = GetReplacedFiles();
  const GuestMutexLock lock(&files.mutex);
  files.ids_and_paths.emplace_back(*file_id, GetDescriptorTarget(existing_file.Get()));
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
