// Publishes or discards the staged files that are S3 objects. A request can arrive after a later
// job has replaced the output, so each is conditional on the object that was inspected for it. See
// journal/bugs/late_s3_index_lands_on_later_output.md.
#pragma once

#include <map>

#include "storage/uploads/s3_object.h"

namespace flockfork {

using UploadContents = std::map<std::string, std::string>;  // By object ID.
using ObjectEtags = std::map<std::string, std::string>;     // By URL.

inline const std::string& GetObjectId(const proto::StagedFiles::Upload& upload) {
  return upload.destination().s3_upload().object_id();
}

class StagedObjects {
 public:
  // `contents` is null in a process other than the one that has staged `files`.
  StagedObjects(const proto::StagedFiles& files, const UploadContents* contents,
                const StorageAccess& access)
      : files_(files), contents_(contents), access_(access) {}

  bool HasOutput() const { return files_.has_output(); }
  // Returns false, and stops, at an old index that no longer has its entry of `etags`, or whose
  // placeholder needs a new upload.
  absl::StatusOr<bool> PublishPlaceholders(const ObjectEtags& etags) const;
  // Reverts PublishPlaceholders, and aborts the uploads of the old indexes.
  absl::Status RestoreOldIndexes() const;

  // These three require that the output is published.
  absl::StatusOr<bool> IsOutputReplaced() const;
  // Also deletes the indexes of other outputs.
  absl::Status PublishIndex() const;
  absl::Status PublishUploads() const;

  // Requires that the output will never be published.
  absl::Status DiscardObjects() const;

 private:
  using Upload = proto::StagedFiles::Upload;
  using OldIndex = proto::StagedFiles::OldIndex;

  bool HasContent(const Upload& upload) const {
    return contents_ != nullptr && contents_->contains(GetObjectId(upload));
  }
  absl::Status RenewUpload(Upload& upload) const;
  absl::Status CompleteSameUploadIf(const Upload& upload,
                                    const S3ObjectPredicate& may_replace) const;
  absl::Status CompleteUpload(const Upload& upload, const std::string& condition) const;
  absl::Status CompleteUploadIf(const Upload& upload, const S3ObjectPredicate& may_replace) const;
  absl::Status DeleteIndexIf(const std::string& url, const S3ObjectPredicate& may_delete) const;
  absl::Status WaitForDeletionExpiry() const;
  // Returns whether it has seen an object at the URL of the index.
  absl::StatusOr<bool> ReplaceIndexes() const;
  absl::Status RepairDeletedIndex() const;
  // Whether a later job has replaced the output, and may be about to publish its index at `url`. It
  // replaces or deletes whatever this job has left there.
  absl::StatusOr<bool> IsIndexOfLaterJob(const std::string& url) const;
  absl::Status RemoveOldIndex(const OldIndex& index) const;
  absl::Status RemoveConcurrentIndex(const std::string& url) const;
  absl::Status RestoreOldIndex(const OldIndex& index) const;

  const proto::StagedFiles& files_;
  const UploadContents* const contents_;
  const StorageAccess& access_;
};

}  // namespace flockfork
