#include "storage/staged_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "output/cleanup_process.h"
#include "output/file_backup.h"
#include "output/index_publication.h"
#include "output/output_path.h"
#include "output/path_lock.h"
#include "storage/uploads/staged_objects.h"
#include "storage/url.h"

namespace flockfork {
namespace {

using proto::StagedFiles;

// The cleanup process runs its actions in the order of their keys. This one precedes all paths and
// object IDs, whose actions delete what it has left.
constexpr char kResolutionKey[] = "!resolution";
// Concurrent jobs could otherwise refuse each other's placeholders forever.
constexpr int kMaxConditionalInvalidationCount = 8;
constexpr int kMaxUploadAttemptCount = 4;

// Returns whether another file has replaced the published `output`, which must be a file.
bool IsOutputFileReplaced(const proto::Destination::SharedFile& output) {
  const std::filesystem::path path = output.real_path();
  if (MayRenameCopyFiles(path.parent_path())) return false;  // The identity proves nothing there.
  const absl::StatusOr<struct statx> status = ReadCurrentStatus(path);
  return status.ok() &&
         GetFileIdentity(*status) != FileIdentity(output.inode(), output.birth_time_ns());
}

absl::Status RenameStagedFile(const StagedFiles::Rename& file, const proto::Destination& output,
                              const StagedObjects& objects) {
  // Unlike access(2), open(2) makes an NFS client revalidate its cache.
  const auto is_consumed = [&file] {
    return !UniqueFd(open(file.temporary_path().c_str(), O_RDONLY | O_CLOEXEC)).IsValid() &&
           errno == ENOENT;
  };
  const PendingRename rename{
      file.temporary_path(), file.path(), {file.index_paths().begin(), file.index_paths().end()}};
  if (!file.transit_directory().empty()) {
    return RenameKeepingEarlierFile(rename, file.inode(), file.transit_directory());
  }
  if (is_consumed()) return absl::OkStatus();
  if (ReadPathVersion(rename.path) != file.earlier_version()) {
    bool is_of_later_job = output.has_shared_file() && IsOutputFileReplaced(output.shared_file());
    if (objects.HasOutput()) {
      FF_ASSIGN_OR_RETURN(is_of_later_job, objects.IsOutputReplaced());
    }
    if (is_of_later_job) return DeleteBackup(rename.temporary_path);
  }
  const absl::Status status = ReplaceFile(rename.temporary_path, rename.path, rename.index_paths);
  return absl::IsNotFound(status) && is_consumed() ? absl::OkStatus() : status;
}

// The report is the last file, so that it announces all others.
absl::Status PublishInOrder(const proto::Destination& output, const StagedFiles& files,
                            const UploadContents* contents, const StorageAccess& access) {
  const StagedObjects objects(files, contents, access);
  FF_RETURN_IF_ERROR(objects.PublishIndex());
  for (const StagedFiles::EarlyFile& file : files.early_files()) {
    DeleteBackup(file.backup_path()).IgnoreError();  // The job has succeeded all the same.
  }
  if (!files.collection_path().empty()) {
    FF_RETURN_IF_ERROR(MoveEntriesToParent(files.collection_path()));
  }
  for (const StagedFiles::Rename& file : files.renames()) {
    FF_RETURN_IF_ERROR(RenameStagedFile(file, output, objects));
  }
  return objects.PublishUploads();
}

absl::Status DiscardAllFiles(const StagedFiles& files, const UploadContents* contents,
                             const StorageAccess& access) {
  absl::Status status;
  for (const StagedFiles::Rename& file : files.renames()) {
    rmdir(file.transit_directory().c_str());
    if (unlink(file.temporary_path().c_str()) == 0 || errno == ENOENT) continue;
    status.Update(MakeErrnoError("cannot delete the temporary file of %s", file.path()));
  }
  // Directly after a wrapper's failure, another file at the path is probably the wrapper's.
  for (const StagedFiles::EarlyFile& file : files.early_files()) {
    status.Update(RestoreBackup(file.path(), file.backup_path(),
                                {file.inode(), file.birth_time_ns()},
                                /*keeps_replaced_backup=*/contents != nullptr));
  }
  if (std::error_code error; !files.collection_path().empty()) {
    std::filesystem::remove_all(files.collection_path(), error);
    status.Update(absl::ErrnoToStatus(error.value(), "cannot delete " + files.collection_path()));
  }
  FF_RETURN_IF_ERROR(StagedObjects(files, contents, access).DiscardObjects());
  return status;
}

void ResolveAbandonedPublication(const std::string& serialized_upload) {
  proto::AbandonedUpload upload;
  if (!upload.ParseFromString(serialized_upload)) return;
  ResolvePublication(upload.destination(), upload.staged_files(), GetCleanupAccess(upload))
      .IgnoreError();
}

}  // namespace

void FileStager::UpdateFiles(const std::function<void(StagedFiles&)>& change) {
  const absl::MutexLock lock(&mutex_);
  change(files_);
  on_change_(files_);
}

StagedFiles FileStager::GetFiles() const {
  const absl::MutexLock lock(&mutex_);
  return files_;
}

UploadContents FileStager::GetContents() const {
  const absl::MutexLock lock(&mutex_);
  return contents_;
}

absl::Status FileStager::StageContent(const std::string& name, const std::string& content,
                                      const StorageAccess& access) {
  if (IsS3Url(name)) {
    FF_ASSIGN_OR_RETURN(const S3ObjectInfo earlier, InspectS3Object(name, access));
    const auto add_upload = [&earlier](StagedFiles& files) {
      StagedFiles::Upload* const upload = files.add_uploads();
      upload->set_earlier_etag(earlier.etag);
      return upload;
    };
    return StageUpload(name, content, add_upload, access);
  }
  FF_ASSIGN_OR_RETURN(OutputFile file, OutputFile::Create(name));
  absl::Status status = file.Write(content);
  if (status.ok() && !file.IsStream()) status = StageFile(file);
  if (!status.ok()) file.Discard();
  return status;
}

absl::Status FileStager::StageFile(OutputFile& file, bool keeps_earlier_file) {
  FF_ASSIGN_OR_RETURN(const PendingRename rename, file.StageCommit());
  const std::string transit_directory = rename.path.parent_path() / GenerateHiddenName();
  if (keeps_earlier_file) {
    if (!CreatePrivateDirectory(transit_directory)) {
      return MakeErrnoError("cannot create %s", transit_directory);
    }
    ScheduleCleanup(transit_directory);
    if (!SynchronizeDirectory(rename.path.parent_path())) {
      return MakeErrnoError("cannot synchronize %s", transit_directory);
    }
  }
  UpdateFiles([&](StagedFiles& files) {
    StagedFiles::Rename& entry = *files.add_renames();
    entry.set_temporary_path(rename.temporary_path);
    entry.set_path(rename.path);
    entry.mutable_index_paths()->Add(rename.index_paths.begin(), rename.index_paths.end());
    entry.set_earlier_version(ReadPathVersion(rename.path));
    if (!keeps_earlier_file) return;
    entry.set_transit_directory(transit_directory);
    entry.set_inode(ReadFileIdentity(rename.temporary_path).first);
  });
  CancelCleanup(transit_directory);  // It will hold the earlier file.
  return absl::OkStatus();
}

absl::Status FileStager::PublishEarlyFile(OutputFile& file,
                                          const std::filesystem::path& backup_directory) {
  FF_ASSIGN_OR_RETURN(const PendingRename rename, file.StageCommit());
  // STAR creates its files before the fork point.
  const absl::StatusOr<struct statx> earlier = ReadCurrentStatus(rename.path);
  const bool is_new = earlier.ok() ? earlier->stx_size == 0 : absl::IsNotFound(earlier.status());
  const FileIdentity identity = ReadFileIdentity(rename.temporary_path);
  const auto record_backup = [&](const std::filesystem::path& backup_path) {
    UpdateFiles([&](StagedFiles& files) {
      StagedFiles::EarlyFile& entry = *files.add_early_files();
      entry.set_path(rename.path);
      entry.set_backup_path(backup_path);
      entry.set_inode(identity.first);
      entry.set_birth_time_ns(identity.second);
    });
  };
  if (is_new) {
    record_backup("");
  } else {
    FF_RETURN_IF_ERROR(CreateBackup(rename.path, backup_directory, record_backup));
  }
  return ReplaceFile(rename.temporary_path, rename.path, rename.index_paths);
}

void FileStager::StageCollection(const std::string& path) {
  UpdateFiles([&path](StagedFiles& files) { files.set_collection_path(path); });
}

absl::Status FileStager::StageUpload(const std::string& url, const std::string& content,
                                     const UploadSelector& select_upload,
                                     const StorageAccess& access) {
  StagedFiles::Upload* upload = nullptr;
  for (int attempt_count = 1;; ++attempt_count) {
    FF_ASSIGN_OR_RETURN(const proto::Destination destination, BeginDestination(url, {}, access));
    UpdateFiles([&](StagedFiles& files) {
      if (upload == nullptr) upload = select_upload(files);
      *upload->mutable_destination() = destination;
    });
    const absl::StatusOr<proto::PartReceipt> part = WritePart(destination, 0, 0, content, access);
    // The successor of another job's controller aborts the empty uploads to its keys.
    if (absl::IsAborted(part.status()) && attempt_count < kMaxUploadAttemptCount) {
      // If this job's own successor has aborted it, this controller exits here.
      UpdateFiles([&](StagedFiles& /*files*/) { upload->clear_destination(); });
      continue;
    }
    FF_RETURN_IF_ERROR(part.status());
    UpdateFiles([&](StagedFiles& /*files*/) { *upload->mutable_part() = *part; });
    const absl::MutexLock lock(&mutex_);
    contents_[destination.s3_upload().object_id()] = content;
    return absl::OkStatus();
  }
}

absl::Status FileStager::StageOldIndex(const std::string& url, bool is_readable,
                                       const StorageAccess& access) {
  StagedFiles::OldIndex* index = nullptr;
  UpdateFiles([&](StagedFiles& files) { (index = files.add_old_indexes())->set_url(url); });
  if (!is_readable) return absl::OkStatus();
  // An archived object cannot be read, and needs no backup to be replaced.
  const absl::StatusOr<std::string> content = ReadS3Object(url, access);
  if (IsHostStorageError(content.status())) return content.status();
  if (content.ok()) {
    const auto select_backup = [index](StagedFiles&) { return index->mutable_backup(); };
    FF_RETURN_IF_ERROR(StageUpload(url, *content, select_backup, access));
  }
  // No program takes this text for an index, and no other object has its ETag.
  const std::string text = absl::StrFormat(
      "flockfork is replacing the file of this index (%016x)\n", GenerateRandom<uint64_t>());
  const auto select_placeholder = [index](StagedFiles&) { return index->mutable_placeholder(); };
  return StageUpload(url, text, select_placeholder, access);
}

absl::Status FileStager::StageIndex(const proto::Destination& destination, const OutputIndex& index,
                                    const StorageAccess& access) {
  const std::string& url = destination.name();
  const std::string index_url = index.suffix.empty() ? "" : url + index.suffix;
  FF_RETURN_IF_ERROR(StageOldIndexes(url, destination.s3_upload().object_id(), index_url, access));
  if (index_url.empty()) return absl::OkStatus();
  return StageUpload(index_url, index.content, &StagedFiles::mutable_index, access);
}

absl::Status FileStager::StageOldIndexes(const std::string& url, const std::string& object_id,
                                         const std::string& index_url,
                                         const StorageAccess& access) {
  std::map<std::string, S3ObjectInfo::State> states;
  bool can_list_bucket = false;
  for (const std::string& old_url : ListIndexPaths(url)) {
    const absl::StatusOr<S3ObjectInfo> object = InspectS3Object(old_url, access);
    FF_RETURN_IF_ERROR(AddContext(object.status(), "cannot inspect the old index " + old_url));
    states[old_url] = object->state;
    can_list_bucket |= object->state == S3ObjectInfo::kAbsent;
    const absl::MutexLock lock(&mutex_);
    old_index_etags_[old_url] = object->etag;
  }
  // In this order, an index that keeps its ETag is not newer than the inspected output.
  const absl::StatusOr<S3ObjectInfo> earlier = InspectS3Object(url, access);
  FF_RETURN_IF_ERROR(AddContext(earlier.status(), "cannot inspect output " + url));
  UpdateFiles([&](StagedFiles& files) {
    files.clear_old_indexes();
    StagedFiles::Output& output = *files.mutable_output();
    output.set_url(url);
    output.set_object_id(object_id);
    output.set_earlier_etag(earlier->etag);
    for (StagedFiles::Rename& file : *files.mutable_renames()) {
      file.set_earlier_version(ReadPathVersion(file.path()));
    }
  });
  for (const auto& [old_url, state] : states) {
    const bool is_readable = state == S3ObjectInfo::kPresent;
    const bool is_removed = old_url != index_url;
    if (is_readable && is_removed) {  // A missing permission must fail the job before its commit.
      FF_RETURN_IF_ERROR(AddContext(DeleteS3Object(old_url + ".flockfork-probe", access),
                                    "cannot delete the old index " + old_url));
    }
    if (is_readable || (state == S3ObjectInfo::kDenied && can_list_bucket && is_removed)) {
      FF_RETURN_IF_ERROR(StageOldIndex(old_url, is_readable, access));
    }
  }
  return absl::OkStatus();
}

void FileStager::ReplaceOutputUpload(const proto::Destination& destination) {
  UpdateFiles([&](StagedFiles& files) {
    files.mutable_output()->set_object_id(destination.s3_upload().object_id());
  });
}

// A placeholder must not replace another job's index, of which there is no backup.
absl::Status FileStager::InvalidateOldIndexes(const StorageAccess& access) {
  for (int attempt_count = 1;; ++attempt_count) {
    absl::ReleasableMutexLock lock(&mutex_);
    const StagedFiles files = files_;
    const UploadContents contents = contents_;
    const ObjectEtags etags =
        attempt_count <= kMaxConditionalInvalidationCount ? old_index_etags_ : ObjectEtags();
    lock.Release();
    const StagedObjects objects(files, &contents, access);
    FF_ASSIGN_OR_RETURN(const bool is_invalidated, objects.PublishPlaceholders(etags));
    if (is_invalidated) return absl::OkStatus();
    FF_RETURN_IF_ERROR(objects.RestoreOldIndexes());
    FF_RETURN_IF_ERROR(StageOldIndexes(files.output().url(), files.output().object_id(),
                                       files.index().destination().name(), access));
  }
}

absl::Status FileStager::PublishFiles(const proto::Destination& output,
                                      const StorageAccess& access) const {
  const UploadContents contents = GetContents();
  return PublishInOrder(output, GetFiles(), &contents, access);
}

absl::Status PublishStagedFiles(const proto::Destination& output, const StagedFiles& files,
                                const StorageAccess& access) {
  return PublishInOrder(output, files, /*contents=*/nullptr, access);
}

absl::Status FileStager::DiscardFiles(const StorageAccess& access) const {
  const UploadContents contents = GetContents();
  return DiscardAllFiles(GetFiles(), &contents, access);
}

absl::Status DiscardStagedFiles(const StagedFiles& files, const StorageAccess& access) {
  return DiscardAllFiles(files, /*contents=*/nullptr, access);
}

absl::StatusOr<bool> ResolvePublication(const proto::Destination& destination,
                                        const StagedFiles& files, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const bool is_published, FenceDestination(destination, access));
  FF_RETURN_IF_ERROR(is_published ? AddContext(PublishStagedFiles(destination, files, access),
                                               "output " + destination.name() + " is published")
                                  : DiscardStagedFiles(files, access));
  return is_published;
}

void ScheduleResolution(const proto::Destination& destination, const StagedFiles& files,
                        const StorageAccess& access) {
  proto::AbandonedUpload upload;
  *upload.mutable_destination() = destination;
  *upload.mutable_credentials() = access.credentials;
  *upload.mutable_staged_files() = files;
  ScheduleCleanupCall(kResolutionKey, ResolveAbandonedPublication, upload.SerializeAsString());
}

void CancelResolution() { CancelCleanup(kResolutionKey); }

void CancelStagedFileCleanup(const StagedFiles& files) {
  for (const StagedFiles::Rename& file : files.renames()) CancelCleanup(file.temporary_path());
  for (const StagedFiles::Upload& upload : files.uploads()) CancelCleanup(GetObjectId(upload));
  CancelCleanup(GetObjectId(files.index()));
  for (const StagedFiles::OldIndex& index : files.old_indexes()) {
    CancelCleanup(GetObjectId(index.placeholder()));
    CancelCleanup(GetObjectId(index.backup()));
  }
}

}  // namespace flockfork
