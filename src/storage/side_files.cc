#include "storage/side_files.h"

#include <unistd.h>

#include "output/output_path.h"
#include "storage/destination.h"
#include "storage/url.h"

namespace flockfork {

absl::Status SideFiles::StageContent(const std::string& name, std::string_view content,
                                     const StorageAccess& access) {
  if (IsS3Url(name)) {
    proto::StagedFiles::Upload upload;
    FF_ASSIGN_OR_RETURN(*upload.mutable_destination(), BeginDestination(name, {}, access));
    const auto part = WritePart(upload.destination(), 0, 0, content, access);
    if (!part.ok()) AbortDestination(upload.destination(), access).IgnoreError();
    FF_ASSIGN_OR_RETURN(*upload.mutable_part(), part);
    const absl::MutexLock lock(&mutex_);
    *files_.add_uploads() = std::move(upload);
    return absl::OkStatus();
  }
  FF_ASSIGN_OR_RETURN(OutputFile file, OutputFile::Create(name));
  if (file.IsStream()) return file.Write(content);
  const absl::Status status = file.Write(content);
  const absl::StatusOr<PendingRename> rename = status.ok() ? file.StageCommit() : status;
  rename.ok() ? AddRename(*rename) : file.Discard();
  return rename.status();
}

void SideFiles::AddRename(const PendingRename& rename) {
  const absl::MutexLock lock(&mutex_);
  proto::StagedFiles::Rename& entry = *files_.add_renames();
  entry.set_temporary_path(rename.temporary_path);
  entry.set_path(rename.path);
  entry.mutable_index_paths()->Add(rename.index_paths.begin(), rename.index_paths.end());
}

proto::StagedFiles SideFiles::GetStagedFiles() const {
  const absl::MutexLock lock(&mutex_);
  return files_;
}

absl::Status PublishStagedFiles(const proto::StagedFiles& files, const StorageAccess& access,
                                bool is_repeated) {
  for (const proto::StagedFiles::Rename& file : files.renames()) {
    if (is_repeated && ::access(file.temporary_path().c_str(), F_OK) != 0 && errno == ENOENT) {
      continue;
    }
    FF_RETURN_IF_ERROR(ReplaceFile(file.temporary_path(), file.path(),
                                   {file.index_paths().begin(), file.index_paths().end()}));
  }
  for (const proto::StagedFiles::Upload& upload : files.uploads()) {
    const absl::Status status =
        CommitDestination(upload.destination(), {&upload.part(), 1}, {}, access);
    if (!is_repeated || !absl::IsAborted(status)) FF_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::Status DiscardStagedFiles(const proto::StagedFiles& files, const StorageAccess& access) {
  absl::Status status;
  for (const proto::StagedFiles::Rename& file : files.renames()) {
    if (unlink(file.temporary_path().c_str()) == 0 || errno == ENOENT) continue;
    status.Update(MakeErrnoError("cannot delete the temporary file of %s", file.path()));
  }
  for (const proto::StagedFiles::Upload& upload : files.uploads()) {
    status.Update(AbortDestination(upload.destination(), access));
  }
  return status;
}

}  // namespace flockfork
