#include "map/output/output_sink.h"

#include <absl/cleanup/cleanup.h>

#include "job_output/part_planner.h"
#include "map/recovery/recovery_plan.h"
#include "storage/s3_output.h"
#include "storage/uploads/s3_object.h"

namespace flockfork {
namespace {

constexpr size_t kMaxConcurrentWriteCount = 4;
constexpr size_t kCopyBytes = 1 << 20;
constexpr int kMaxRenewalCount = 3;

}  // namespace

absl::Status OutputSink::OpenOutput() {
  if (!IsStreamOutput(name_)) return ReplaceDestination();
  FF_ASSIGN_OR_RETURN(stream_, OutputFile::CreateUnchecked(name_));
  return absl::OkStatus();
}

proto::Destination OutputSink::GetDestination() const {
  const absl::MutexLock lock(&mutex_);
  return destination_;
}

bool OutputSink::IsCurrentUpload(const proto::Destination& destination) const {
  return destination.has_s3_upload() &&
         destination.s3_upload().object_id() == destination_.s3_upload().object_id();
}

void OutputSink::KeepPartRequest(const proto::WriteRequest& request, const JobFileClient& client) {
  const absl::MutexLock lock(&mutex_);
  if (IsCurrentUpload(request.destination())) part_sources_.AddRequest(request, client);
}

void OutputSink::KeepPartBytes(const proto::WriteRequest& request, std::string_view bytes) {
  const absl::MutexLock lock(&mutex_);
  if (IsCurrentUpload(request.destination())) part_sources_.AddBytes(request.part_index(), bytes);
}

absl::StatusOr<std::string> OutputSink::LoadPart(uint32_t part_index) const {
  if (last_receipt_.size_bytes() > 0 && part_index == last_receipt_.part_index()) return last_part_;
  return part_sources_.LoadPart(part_index);
}

absl::Status OutputSink::RequestRetry(const absl::Status& error) const {
  return recorder_.IsDetached() ? absl::UnavailableError(error.message()) : error;
}

absl::Status OutputSink::ReplaceDestination() {
  FF_RETURN_IF_ERROR(AbortDestination(GetDestination(), GetAccess()));
  // A successor may have ended the upload. This controller then exits before it begins another.
  if (recorder_.IsDetached() && GetDestination().has_s3_upload()) recorder_.RecordDestination({});
  FF_ASSIGN_OR_RETURN(const proto::Destination destination,
                      BeginDestination(name_, options_, GetAccess()));
  recorder_.RecordDestination(destination);
  absl::ReleasableMutexLock lock(&mutex_);
  destination_ = destination;
  if (!is_discarded_) return absl::OkStatus();
  lock.Release();
  FF_RETURN_IF_ERROR(DiscardOutput());
  return absl::CancelledError();
}

absl::StatusOr<proto::PartReceipt> OutputSink::WriteOwnPart(const proto::Destination& destination,
                                                            uint32_t part_index, uint64_t offset,
                                                            std::string_view bytes) {
  const int added_count = destination.has_s3_upload() ? 1 : 0;
  {
    const absl::MutexLock lock(&mutex_);
    if (is_discarded_) return absl::CancelledError();
    running_upload_count_ += added_count;
  }
  auto receipt = WritePart(destination, part_index, offset, bytes, GetAccess());
  const absl::MutexLock lock(&mutex_);
  running_upload_count_ -= added_count;
  write_finished_.NotifyAll();
  return receipt;
}

absl::Status OutputSink::SetWrittenParts(std::vector<proto::PartReceipt> receipts) {
  writes_.clear();
  receipts_ = std::move(receipts);
  last_part_.clear();
  last_receipt_.Clear();
  last_part_offset_ = 0;
  for (const proto::PartReceipt& receipt : receipts_) last_part_offset_ += receipt.size_bytes();
  // At the commit, no task can compute a part again.
  return RepairParts(GetDestination(), receipts_, std::bind_front(&OutputSink::LoadPart, this),
                     GetAccess());
}

absl::Status OutputSink::WriteBytes(std::string_view bytes) {
  if (stream_.has_value()) return stream_->Write(bytes);
  const PartLimits limits = PartLimits::FromDestination(GetDestination());
  for (size_t offset = 0; offset < bytes.size(); offset += kCopyBytes) {
    last_part_ += bytes.substr(offset, kCopyBytes);
    const uint32_t part_index = receipts_.size() + writes_.size();
    const uint64_t part_bytes = limits.SelectPartBytes(part_index, last_part_.size());
    if (part_bytes == 0) continue;
    FF_RETURN_IF_ERROR(WaitForWrites(kMaxConcurrentWriteCount - 1));
    std::string part = std::exchange(last_part_, last_part_.substr(part_bytes));
    part.resize(part_bytes);
    const proto::Destination destination = GetDestination();
    if (destination.has_s3_upload()) part_sources_.AddBytes(part_index, part);
    writes_.push_back(std::async(std::launch::async, &OutputSink::WriteOwnPart, this, destination,
                                 part_index, last_part_offset_, std::move(part)));
    last_part_offset_ += part_bytes;
    last_receipt_.Clear();
  }
  return absl::OkStatus();
}

absl::Status OutputSink::WaitForWrites(size_t max_unfinished_count) {
  while (writes_.size() > max_unfinished_count) {
    const absl::StatusOr<proto::PartReceipt> receipt = writes_.front().get();
    if (!receipt.ok()) return RenewUpload(receipt.status());
    receipts_.push_back(*receipt);
    writes_.pop_front();
  }
  return absl::OkStatus();
}

// Copies all parts but the last into a new upload if `error` says that the server has ended this
// one, as MinIO does after a day.
absl::Status OutputSink::RenewUpload(const absl::Status& error) {
  const auto can_renew = [this] {
    const absl::MutexLock lock(&mutex_);
    return destination_.has_s3_upload() && !is_discarded_ && ++renewal_count_ <= kMaxRenewalCount;
  };
  if (!absl::IsAborted(error) || !can_renew()) return error;
  const size_t part_count = receipts_.size() + writes_.size();
  writes_.clear();
  receipts_.clear();
  FF_RETURN_IF_ERROR(ReplaceDestination());
  while (receipts_.size() < part_count) {
    const absl::StatusOr<std::string> bytes = part_sources_.LoadPart(receipts_.size());
    if (!bytes.ok()) return RequestRetry(error);
    FF_ASSIGN_OR_RETURN(const proto::PartReceipt receipt,
                        WriteOwnPart(GetDestination(), receipts_.size(), 0, *bytes));
    receipts_.push_back(receipt);
  }
  return absl::OkStatus();
}

absl::Status OutputSink::RestartOutput() {
  if (stream_.has_value()) return stream_->TruncateFile();
  FF_RETURN_IF_ERROR(SetWrittenParts({}));
  FF_RETURN_IF_ERROR(ReplaceDestination());
  part_sources_.ClearSources();
  return absl::OkStatus();
}

absl::Status OutputSink::FlushOutput(std::string_view end_marker) {
  FF_RETURN_IF_ERROR(WaitForWrites(0));
  if (GetDestination().has_s3_upload()) {
    flushed_part_count_ = receipts_.size();
    flushed_last_part_ = last_part_ + std::string(end_marker);
    return absl::OkStatus();
  }
  if (stream_.has_value() || end_marker.empty()) return WriteLastPart();
  return WriteOwnPart(GetDestination(), receipts_.size(), last_part_offset_,
                      last_part_ + std::string(end_marker))
      .status();
}

absl::StatusOr<std::string> OutputSink::CopyFlushedUpload() const {
  std::string url;
  for (int number = 1; url.empty(); ++number) {
    const std::string candidate_url = FormatFailedName(name_, number);
    FF_ASSIGN_OR_RETURN(const S3ObjectInfo object, InspectS3Object(candidate_url, GetAccess()));
    if (object.state != S3ObjectInfo::kPresent) url = candidate_url;
  }
  FF_ASSIGN_OR_RETURN(const proto::Destination copy, BeginDestination(url, {}, GetAccess()));
  const absl::Cleanup abort_copy = [&] { AbortDestination(copy, GetAccess()).IgnoreError(); };
  std::vector<proto::PartReceipt> receipts(flushed_part_count_ + !flushed_last_part_.empty());
  for (uint32_t part_index = 0; part_index < receipts.size(); ++part_index) {
    std::string bytes = flushed_last_part_;
    if (part_index < flushed_part_count_) {
      FF_ASSIGN_OR_RETURN(bytes, part_sources_.LoadPart(part_index));
    }
    FF_ASSIGN_OR_RETURN(receipts[part_index], WritePart(copy, part_index, 0, bytes, GetAccess()));
  }
  FF_RETURN_IF_ERROR(CommitDestination(copy, receipts, {}, GetAccess()));
  return url;
}

absl::Status OutputSink::PrepareCommit() {
  FF_RETURN_IF_ERROR(WriteLastPart());
  proto::Destination destination = GetDestination();
  if (!destination.has_shared_file()) return absl::OkStatus();
  FF_RETURN_IF_ERROR(SealDestination(destination));
  recorder_.RecordDestination(destination);
  const absl::MutexLock lock(&mutex_);
  destination_ = destination;
  return absl::OkStatus();
}

absl::Status OutputSink::WriteLastPart() {
  FF_RETURN_IF_ERROR(WaitForWrites(0));
  // Only this process writes the last part of a file, so it can extend it later.
  while (last_receipt_.size_bytes() != last_part_.size()) {
    const absl::StatusOr<proto::PartReceipt> receipt =
        WriteOwnPart(GetDestination(), receipts_.size(), last_part_offset_, last_part_);
    if (receipt.ok()) {
      last_receipt_ = *receipt;
    } else {
      FF_RETURN_IF_ERROR(RenewUpload(receipt.status()));
    }
  }
  return absl::OkStatus();
}

absl::Status OutputSink::StageFile(const std::string& name, const std::string& content) {
  return stager_.StageContent(name, content, GetAccess());
}

void OutputSink::RecordStagedFiles(const proto::StagedFiles& files) {
  if (!recorder_.IsDetached()) ScheduleResolution(GetDestination(), files, GetAccess());
  recorder_.RecordStagedFiles(files);
}

absl::Status OutputSink::StageIndex(OutputIndex index) {
  index_ = std::move(index);
  if (GetDestination().has_s3_upload()) {
    FF_RETURN_IF_ERROR(stager_.StageIndex(GetDestination(), index_, GetAccess()));
  }
  recorder_.RecordStagedFiles(stager_.GetFiles());  // Even none replace those of an earlier epoch.
  return absl::OkStatus();
}

absl::Status OutputSink::CommitParts() {
  if (stream_.has_value()) {
    if (index_.suffix.empty()) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(OutputFile file, OutputFile::CreateNew(name_ + index_.suffix));
    return file.CommitContent(index_.content);
  }
  std::vector<proto::PartReceipt> receipts = receipts_;
  if (!last_part_.empty()) receipts.push_back(last_receipt_);
  const PartLoader load_part = std::bind_front(&OutputSink::LoadPart, this);
  // A part that the server does not list can be hidden only, so the completion decides.
  const absl::Status status = RepairParts(GetDestination(), receipts, load_part, GetAccess());
  if (!absl::IsDataLoss(status)) FF_RETURN_IF_ERROR(status);
  FF_RETURN_IF_ERROR(stager_.InvalidateOldIndexes(GetAccess()));
  return CommitDestination(GetDestination(), receipts, index_, GetAccess(), load_part);
}

absl::Status OutputSink::CommitOutput() {
  const proto::Destination destination = GetDestination();
  if (!recorder_.IsDetached()) ScheduleResolution(destination, stager_.GetFiles(), GetAccess());
  may_be_published_ = true;
  if (const absl::Status status = CommitParts(); !status.ok()) {
    const absl::StatusOr<bool> is_published = FenceDestination(destination, GetAccess());
    if (!is_published.ok()) {
      return RequestRetry(
          {status.code(), absl::StrCat(status.message(), "; the output may be published: ",
                                       is_published.status().message())});
    }
    may_be_published_ = *is_published;
    if (!*is_published && IsUploadConflict(status)) {
      FF_RETURN_IF_ERROR(RenewUpload(status));
      last_receipt_.Clear();
      FF_RETURN_IF_ERROR(WriteLastPart());
      stager_.ReplaceOutputUpload(GetDestination());
      return CommitOutput();
    }
    const bool is_upload_lost =
        destination.has_s3_upload() && (absl::IsDataLoss(status) || absl::IsAborted(status));
    if (!*is_published) return is_upload_lost ? RequestRetry(status) : status;
  }
  recorder_.RecordPublication();
  if (const absl::Status status = stager_.PublishFiles(destination, GetAccess()); !status.ok()) {
    return RequestRetry(AddContext(status, "output " + name_ + " is published"));
  }
  CancelResolution();
  return absl::OkStatus();
}

absl::Status OutputSink::DiscardOutput() {
  {
    const absl::MutexLock lock(&mutex_);
    is_discarded_ = true;
    write_finished_.WaitUntil(
        mutex_, Clock::now() + kPartWriteTimeout,
        [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return running_upload_count_ == 0; });
  }
  // The cleanup process resolves a commit that may have taken effect.
  if (may_be_published_) return absl::OkStatus();
  FF_RETURN_IF_ERROR(AbortDestination(GetDestination(), GetAccess()));
  FF_RETURN_IF_ERROR(stager_.DiscardFiles(GetAccess()));
  CancelResolution();
  return absl::OkStatus();
}

}  // namespace flockfork
