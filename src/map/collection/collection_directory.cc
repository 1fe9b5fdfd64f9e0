#include "map/collection/collection_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/file_io.h"
#include "base/unique_fd.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"

namespace flockfork {

absl::Status CollectionDirectory::CreateDirectory(const std::filesystem::path& path) {
  std::error_code error;
  is_new_ = create_directories(path, error);
  if (is_new_) GrantOwnerAccess(path);
  if (error || !is_empty(path, error)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--collect-directory %s must be a new or empty directory: %s",
                        path.native(), error ? error.message() : "it is not empty"));
  }
  // The name is fixed, so that only one of two concurrent jobs gets the directory.
  const std::filesystem::path staging_path = path / kCollectionStagingName;
  if (mkdir(staging_path.c_str(), ACCESSPERMS) != 0) {
    return MakeErrnoError("cannot write to --collect-directory %s", path.native());
  }
  GrantOwnerAccess(staging_path);
  ScheduleCleanup(staging_path);
  path_ = path;
  staging_path_ = staging_path;
  staging_identity_ = ReadFileIdentity(staging_path);
  staging_fd_.Reset(open(staging_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (staging_fd_.IsValid()) return absl::OkStatus();
  return MakeErrnoError("cannot open %s", staging_path.native());
}

absl::Status CollectionDirectory::WriteFile(uint64_t task_index, const TaskFile& file) {
  FF_ASSIGN_OR_RETURN(const std::string content, DecompressFile(file));
  const std::filesystem::path directory = staging_path_ / absl::StrFormat("%06d", task_index);
  const std::string relative_path =
      directory.filename() / std::filesystem::path(file.path).filename();
  const std::string path = directory / std::filesystem::path(file.path).filename();
  absl::ReleasableMutexLock lock(&mutex_);  // DiscardFiles must not miss a new entry.
  if (task_directory_names_.insert(directory.filename()).second) {
    if (mkdirat(staging_fd_.Get(), directory.filename().c_str(), ACCESSPERMS) != 0) {
      return MakeErrnoError("cannot create %s", directory.native());
    }
    GrantOwnerAccess(directory);
  }
  const UniqueFd fd(openat(staging_fd_.Get(), relative_path.c_str(),
                           O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE));
  if (!fd.IsValid() && errno == EEXIST) {
    return absl::FailedPreconditionError(
        absl::StrCat(file.path,
                     " and another file of its task have the same base name, so "
                     "--collect-directory cannot hold both"));
  }
  if (!fd.IsValid()) return MakeErrnoError("cannot create %s", path);
  lock.Release();
  FF_RETURN_IF_ERROR(AddContext(WriteFully(fd.Get(), std::as_bytes(std::span(content))), path));
  if (fsync(fd.Get()) == 0 && SynchronizeDirectory(directory)) return absl::OkStatus();
  return MakeErrnoError("cannot synchronize %s", path);
}

absl::Status CollectionDirectory::ClearFiles() {
  const absl::MutexLock lock(&mutex_);
  if (!path_.empty() && ReadFileIdentity(staging_path_) != staging_identity_) {
    return absl::OkStatus();  // The next write fails.
  }
  for (const std::string& name : std::exchange(task_directory_names_, {})) {
    std::error_code error;
    remove_all(staging_path_ / name, error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot clear " + path_.native());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::filesystem::path> CollectionDirectory::StageFiles() {
  if (path_.empty()) return path_;
  const absl::MutexLock lock(&mutex_);
  // A later job in this directory has the fixed name too.
  std::error_code error;
  const std::filesystem::path staged_path = canonical(path_, error) / GenerateHiddenName();
  if (error || ReadFileIdentity(staging_path_) != staging_identity_) {
    return absl::FailedPreconditionError(
        absl::StrCat(staging_path_.native(), " has been deleted while the job was running"));
  }
  if (!SynchronizeDirectory(staging_path_) ||
      std::rename(staging_path_.c_str(), staged_path.c_str()) != 0) {
    return MakeErrnoError("cannot save the files in %s", staging_path_.native());
  }
  ScheduleCleanup(staged_path);
  CancelCleanup(staging_path_);
  return staged_path;
}

void CollectionDirectory::DiscardFiles() {
  if (path_.empty()) return;
  const absl::MutexLock lock(&mutex_);
  CancelCleanup(staging_path_);
  std::error_code error;
  if (ReadFileIdentity(staging_path_) == staging_identity_) remove_all(staging_path_, error);
  if (is_new_) rmdir(path_.c_str());
}

}  // namespace flockfork
