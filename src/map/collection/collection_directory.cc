#include "map/collection/collection_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/file_io.h"
#include "base/unique_fd.h"
#include "output/cleanup_process.h"

namespace flockfork {
namespace {

absl::Status SynchronizeDirectory(const std::filesystem::path& path) {
  const UniqueFd directory(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (directory.IsValid() && fsync(directory.Get()) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot synchronize %s", path.native());
}

}  // namespace

absl::Status CollectionDirectory::CreateDirectory(const std::filesystem::path& path) {
  std::error_code error;
  is_new_ = create_directories(path, error);
  if (error || !is_empty(path, error)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--collect-directory %s must be a new or empty directory: %s",
                        path.native(), error ? error.message() : "it is not empty"));
  }
  // The name is fixed, so that only one of two concurrent jobs gets the directory.
  const std::filesystem::path staging_path = path / ".flockfork-map-files";
  if (mkdir(staging_path.c_str(), ACCESSPERMS) != 0) {
    return MakeErrnoError("cannot write to --collect-directory %s", path.native());
  }
  ScheduleCleanup(staging_path);
  path_ = path;
  staging_path_ = staging_path;
  return absl::OkStatus();
}

absl::Status CollectionDirectory::WriteFile(uint64_t task_index, const TaskFile& file) {
  FF_ASSIGN_OR_RETURN(const std::string content, DecompressFile(file));
  const std::filesystem::path directory = staging_path_ / absl::StrFormat("%06d", task_index);
  const std::string path = directory / std::filesystem::path(file.path).filename();
  absl::ReleasableMutexLock lock(&mutex_);  // DiscardFiles must not miss a new entry.
  if (task_directory_names_.insert(directory.filename()).second &&
      mkdir(directory.c_str(), ACCESSPERMS) != 0) {
    return MakeErrnoError("cannot create %s", directory.native());
  }
  const UniqueFd fd(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE));
  if (!fd.IsValid() && errno == EEXIST) {
    return absl::FailedPreconditionError(
        absl::StrCat(file.path,
                     " and another file of its task have the same base name, so "
                     "--collect-directory cannot hold both"));
  }
  if (!fd.IsValid()) return MakeErrnoError("cannot create %s", path);
  lock.Release();
  FF_RETURN_IF_ERROR(AddContext(WriteFully(fd.Get(), std::as_bytes(std::span(content))), path));
  if (fsync(fd.Get()) != 0) return MakeErrnoError("cannot synchronize %s", path);
  return SynchronizeDirectory(directory);
}

absl::Status CollectionDirectory::CommitFiles() {
  if (path_.empty()) return absl::OkStatus();
  const absl::MutexLock lock(&mutex_);
  for (const std::string& name : task_directory_names_) {
    if (std::rename((staging_path_ / name).c_str(), (path_ / name).c_str()) != 0) {
      return MakeErrnoError("cannot create %s", (path_ / name).native());
    }
  }
  CancelCleanup(staging_path_);
  rmdir(staging_path_.c_str());
  return SynchronizeDirectory(path_);
}

void CollectionDirectory::DiscardFiles() {
  if (path_.empty()) return;
  const absl::MutexLock lock(&mutex_);
  std::error_code error;
  for (const std::string& name : task_directory_names_) remove_all(path_ / name, error);
  CancelCleanup(staging_path_);
  remove_all(staging_path_, error);
  if (is_new_) rmdir(path_.c_str());
}

}  // namespace flockfork
