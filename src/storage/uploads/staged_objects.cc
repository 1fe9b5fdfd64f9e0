#include "storage/uploads/staged_objects.h"

#include "base/sleep.h"
#include "storage/destination.h"
#include "storage/s3_output.h"

namespace flockfork {
namespace {

constexpr int kMaxRenewalCount = 8;

}  // namespace

absl::Status StagedObjects::CompleteUpload(const Upload& upload,
                                           const std::string& condition) const {
  const auto load_part = [&](uint32_t /*part_index*/) -> absl::StatusOr<std::string> {
    if (!HasContent(upload)) {
      return absl::DataLossError("its controller has ended");
    }
    return contents_->at(GetObjectId(upload));
  };
  return CommitDestination(upload.destination(), {&upload.part(), 1}, {}, access_, load_part,
                           condition);
}

// No record has the new upload, so nothing can fence it but the condition of its completion.
absl::Status StagedObjects::RenewUpload(Upload& upload) const {
  FF_RETURN_IF_ERROR(BeginS3Output(*upload.mutable_destination(), access_));
  FF_ASSIGN_OR_RETURN(
      *upload.mutable_part(),
      WritePart(upload.destination(), 0, 0, contents_->at(GetObjectId(upload)), access_));
  return absl::OkStatus();
}

// Aborts `upload` unless `may_replace` accepts the object that it would replace.
absl::Status StagedObjects::CompleteUploadIf(const Upload& upload,
                                             const S3ObjectPredicate& may_replace) const {
  absl::Status status = CompleteSameUploadIf(upload, may_replace);
  if (!IsUploadConflict(status) || !HasContent(upload)) return status;
  for (int count = 0; count < kMaxRenewalCount && IsUploadConflict(status); ++count) {
    Upload new_upload = upload;
    status = RenewUpload(new_upload);
    if (status.ok()) status = CompleteSameUploadIf(new_upload, may_replace);
    if (!status.ok() && new_upload.destination().s3_upload().upload_id() !=
                            upload.destination().s3_upload().upload_id()) {
      AbortDestination(new_upload.destination(), access_).IgnoreError();
    }
  }
  // Until now, another process could have tried to complete it.
  return status.ok() ? AbortDestination(upload.destination(), access_) : status;
}

absl::Status StagedObjects::CompleteSameUploadIf(const Upload& upload,
                                                 const S3ObjectPredicate& may_replace) const {
  for (std::string refused_condition;;) {
    FF_ASSIGN_OR_RETURN(const S3ObjectInfo object,
                        InspectS3Object(upload.destination().name(), access_));
    FF_ASSIGN_OR_RETURN(const bool is_replaceable, may_replace(object));
    if (!is_replaceable || object.object_id == GetObjectId(upload)) {
      return AbortDestination(upload.destination(), access_);
    }
    const std::string condition =
        object.etag.empty() ? "If-None-Match: *" : "If-Match: " + object.etag;
    // The server has refused a condition that holds, so it does not implement it.
    if (condition == refused_condition) return CompleteUpload(upload, "");
    const absl::Status status = CompleteUpload(upload, condition);
    if (IsUploadConflict(status) && HasContent(upload)) return status;
    if (!absl::IsAlreadyExists(status) && !absl::IsAborted(status)) return status;
    refused_condition = condition;
  }
}

absl::Status StagedObjects::DeleteIndexIf(const std::string& url,
                                          const S3ObjectPredicate& may_delete) const {
  const absl::StatusOr<bool> has_deleted = DeleteS3ObjectIf(url, may_delete, access_);
  FF_RETURN_IF_ERROR(AddContext(has_deleted.status(), "cannot delete the old index " + url));
  // The same request of the previous controller must expire before the job ends.
  return *has_deleted && contents_ == nullptr ? WaitForDeletionExpiry() : absl::OkStatus();
}

absl::Status StagedObjects::WaitForDeletionExpiry() const {
  return SleepUnlessStopped(kDeletionLifetime, access_.stop_token) ? absl::OkStatus()
                                                                   : absl::CancelledError();
}

absl::StatusOr<bool> StagedObjects::IsOutputReplaced() const {
  if (!files_.has_output()) return false;
  FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(files_.output().url(), access_));
  return object.state == S3ObjectInfo::kPresent && object.object_id != files_.output().object_id();
}

absl::StatusOr<bool> StagedObjects::IsIndexOfLaterJob(const std::string& url) const {
  const proto::StagedFiles::Output& output = files_.output();
  const auto is_index_suffix = [&](const char* suffix) { return url == output.url() + suffix; };
  if (std::ranges::none_of(kOutputIndexSuffixes, is_index_suffix)) return false;
  FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(output.url(), access_));
  return object.has_index && object.object_id != output.object_id();
}

absl::Status StagedObjects::RemoveOldIndex(const OldIndex& index) const {
  FF_RETURN_IF_ERROR(AbortDestination(index.backup().destination(), access_));
  const auto may_delete = [&](const S3ObjectInfo& object) -> absl::StatusOr<bool> {
    if (object.state == S3ObjectInfo::kAbsent) return false;
    if (object.state == S3ObjectInfo::kPresent && index.has_placeholder()) {
      if (object.object_id != GetObjectId(index.placeholder())) return false;
      FF_ASSIGN_OR_RETURN(const bool is_of_later_job, IsIndexOfLaterJob(index.url()));
      return !is_of_later_job;
    }
    FF_ASSIGN_OR_RETURN(const bool is_replaced, IsOutputReplaced());
    return !is_replaced;
  };
  const absl::Status status = DeleteIndexIf(index.url(), may_delete);
  // A policy that denies both requests can also hide an absent object.
  return index.has_placeholder() || IsHostStorageError(status) ? status : absl::OkStatus();
}

// Of two concurrent jobs, the one that writes no index at `url` can have the later commit.
absl::Status StagedObjects::RemoveConcurrentIndex(const std::string& url) const {
  const bool is_own_url = url == files_.index().destination().name();
  return DeleteIndexIf(url, [&](const S3ObjectInfo& object) -> absl::StatusOr<bool> {
    if (object.object_id.empty() ||
        (is_own_url && object.object_id != GetObjectId(files_.index()))) {
      return false;
    }
    FF_ASSIGN_OR_RETURN(const bool is_replaced, IsOutputReplaced());
    if (!is_own_url || !is_replaced) return !is_own_url && !is_replaced;
    FF_ASSIGN_OR_RETURN(const bool is_of_later_job, IsIndexOfLaterJob(url));
    return !is_of_later_job;
  });
}

absl::StatusOr<bool> StagedObjects::PublishPlaceholders(const ObjectEtags& etags) const {
  for (const OldIndex& index : files_.old_indexes()) {
    if (!index.has_placeholder()) continue;
    const auto etag = etags.find(index.url());
    if (etag != etags.end()) {
      const absl::Status status = CompleteUpload(index.placeholder(), "If-Match: " + etag->second);
      if (status.ok()) continue;
      if (IsUploadConflict(status)) return false;
      if (!absl::IsAlreadyExists(status) && !absl::IsAborted(status)) return status;
      FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(index.url(), access_));
      if (object.etag != etag->second) return false;
      // The server has refused a condition that holds, so it does not implement it.
    }
    FF_RETURN_IF_ERROR(CompleteUpload(index.placeholder(), ""));
  }
  return true;
}

absl::StatusOr<bool> StagedObjects::ReplaceIndexes() const {
  bool has_seen_object = false;
  const auto may_replace = [&](const S3ObjectInfo& object) -> absl::StatusOr<bool> {
    has_seen_object |= object.state == S3ObjectInfo::kPresent;
    FF_ASSIGN_OR_RETURN(const bool is_replaced, IsOutputReplaced());
    return !is_replaced;
  };
  if (files_.has_index()) FF_RETURN_IF_ERROR(CompleteUploadIf(files_.index(), may_replace));
  for (const OldIndex& index : files_.old_indexes()) FF_RETURN_IF_ERROR(RemoveOldIndex(index));
  if (!files_.has_output()) return has_seen_object;
  for (const char* suffix : kOutputIndexSuffixes) {
    FF_RETURN_IF_ERROR(RemoveConcurrentIndex(files_.output().url() + suffix));
  }
  return has_seen_object;
}

absl::Status StagedObjects::RepairDeletedIndex() const {
  const std::string& url = files_.index().destination().name();
  FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(url, access_));
  if (object.state == S3ObjectInfo::kPresent) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const S3ObjectInfo output, InspectS3Object(files_.output().url(), access_));
  if (output.object_id != files_.output().object_id()) return absl::OkStatus();
  const std::string& content = contents_->at(GetObjectId(files_.index()));
  proto::StagedFiles files;
  *files.mutable_output() = files_.output();
  Upload& upload = *files.mutable_index();
  FF_ASSIGN_OR_RETURN(*upload.mutable_destination(), BeginDestination(url, {}, access_));
  FF_ASSIGN_OR_RETURN(*upload.mutable_part(),
                      WritePart(upload.destination(), 0, 0, content, access_));
  const UploadContents contents = {{GetObjectId(upload), content}};
  return StagedObjects(files, &contents, access_).ReplaceIndexes().status();
}

// Another job's deletion of an earlier object at the index's URL can still be in flight.
absl::Status StagedObjects::PublishIndex() const {
  if (!files_.has_index() || !MayIgnoreDeletionCondition(access_)) return ReplaceIndexes().status();
  const bool has_earlier_object =
      !files_.output().earlier_etag().empty() || !files_.old_indexes().empty();
  if (contents_ == nullptr) {  // This process could not write the index again.
    if (has_earlier_object) FF_RETURN_IF_ERROR(WaitForDeletionExpiry());
    return ReplaceIndexes().status();
  }
  FF_ASSIGN_OR_RETURN(const bool has_seen_object, ReplaceIndexes());
  if (!has_earlier_object && !has_seen_object) return absl::OkStatus();
  FF_RETURN_IF_ERROR(WaitForDeletionExpiry());
  return RepairDeletedIndex();
}

absl::Status StagedObjects::PublishUploads() const {
  for (const Upload& upload : files_.uploads()) {
    // A later job can have the same output and another report.
    const auto may_replace = [&](const S3ObjectInfo& object) -> absl::StatusOr<bool> {
      if (object.etag == upload.earlier_etag()) return true;
      FF_ASSIGN_OR_RETURN(const bool is_replaced, IsOutputReplaced());
      return !is_replaced;
    };
    FF_RETURN_IF_ERROR(CompleteUploadIf(upload, may_replace));
  }
  return absl::OkStatus();
}

absl::Status StagedObjects::RestoreOldIndex(const OldIndex& index) const {
  FF_ASSIGN_OR_RETURN(const bool is_invalidated,
                      FenceDestination(index.placeholder().destination(), access_));
  if (!is_invalidated || !index.backup().has_part()) {
    return AbortDestination(index.backup().destination(), access_);
  }
  const auto is_placeholder = [&](const S3ObjectInfo& object) {
    return object.object_id == GetObjectId(index.placeholder());
  };
  bool is_outdated = false;  // Another job has replaced the object that the backup describes.
  const auto may_replace = [&](const S3ObjectInfo& object) -> absl::StatusOr<bool> {
    if (!files_.has_output()) return is_placeholder(object);
    FF_ASSIGN_OR_RETURN(const S3ObjectInfo output, InspectS3Object(files_.output().url(), access_));
    is_outdated = output.etag != files_.output().earlier_etag();
    return is_placeholder(object) && !is_outdated;
  };
  const absl::Status status = CompleteUploadIf(index.backup(), may_replace);
  if (status.ok() && is_outdated) return DeleteIndexIf(index.url(), is_placeholder);
  // If the server has lost the copy, the placeholder stays, and no later attempt can help.
  if (!absl::IsDataLoss(status) && !absl::IsAborted(status)) return status;
  return AbortDestination(index.backup().destination(), access_);
}

absl::Status StagedObjects::RestoreOldIndexes() const {
  for (const OldIndex& index : files_.old_indexes()) FF_RETURN_IF_ERROR(RestoreOldIndex(index));
  return absl::OkStatus();
}

absl::Status StagedObjects::DiscardObjects() const {
  FF_RETURN_IF_ERROR(RestoreOldIndexes());
  FF_RETURN_IF_ERROR(AbortDestination(files_.index().destination(), access_));
  for (const Upload& upload : files_.uploads()) {
    FF_RETURN_IF_ERROR(AbortDestination(upload.destination(), access_));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
