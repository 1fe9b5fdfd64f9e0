#include "map/job/output_sink.h"

#include "job_output/part_planner.h"

namespace flockfork {
namespace {

constexpr size_t kMaxConcurrentWriteCount = 4;
constexpr size_t kCopyBytes = 1 << 20;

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

absl::Status OutputSink::ReplaceDestination() {
  FF_RETURN_IF_ERROR(AbortDestination(GetDestination(), GetAccess()));
  FF_ASSIGN_OR_RETURN(const proto::Destination destination,
                      BeginDestination(name_, options_, GetAccess()));
  if (on_begin_) on_begin_(destination);
  absl::ReleasableMutexLock lock(&mutex_);
  destination_ = destination;
  if (!is_discarded_) return absl::OkStatus();
  lock.Release();
  DiscardOutput();
  return absl::CancelledError();
}

void OutputSink::SetWrittenParts(std::vector<proto::PartReceipt> receipts) {
  writes_.clear();
  receipts_ = std::move(receipts);
  last_part_.clear();
  last_receipt_.Clear();
  last_part_offset_ = 0;
  for (const proto::PartReceipt& receipt : receipts_) last_part_offset_ += receipt.size_bytes();
}

absl::Status OutputSink::WriteBytes(std::string_view bytes) {
  if (stream_.has_value()) return stream_->Write(bytes);
  const proto::Destination destination = GetDestination();
  const PartLimits limits = PartLimits::FromDestination(destination);
  for (size_t offset = 0; offset < bytes.size(); offset += kCopyBytes) {
    last_part_ += bytes.substr(offset, kCopyBytes);
    const uint32_t part_index = receipts_.size() + writes_.size();
    const uint64_t part_bytes = limits.SelectPartBytes(part_index, last_part_.size());
    if (part_bytes == 0) continue;
    FF_RETURN_IF_ERROR(WaitForWrites(kMaxConcurrentWriteCount - 1));
    std::string part = std::exchange(last_part_, last_part_.substr(part_bytes));
    part.resize(part_bytes);
    writes_.push_back(std::async(std::launch::async, WritePart, destination, part_index,
                                 last_part_offset_, std::move(part), GetAccess()));
    last_part_offset_ += part_bytes;
    last_receipt_.Clear();
  }
  return absl::OkStatus();
}

absl::Status OutputSink::WaitForWrites(size_t max_unfinished_count) {
  for (; writes_.size() > max_unfinished_count; writes_.pop_front()) {
    FF_ASSIGN_OR_RETURN(receipts_.emplace_back(), writes_.front().get());
  }
  return absl::OkStatus();
}

absl::Status OutputSink::RestartOutput() {
  if (stream_.has_value()) return stream_->TruncateFile();
  SetWrittenParts({});
  return ReplaceDestination();
}

absl::Status OutputSink::PrepareCommit() {
  FF_RETURN_IF_ERROR(WaitForWrites(0));
  if (last_receipt_.size_bytes() == last_part_.size()) return absl::OkStatus();
  // Only this process writes the last part, so it can extend it later.
  FF_ASSIGN_OR_RETURN(last_receipt_, WritePart(GetDestination(), receipts_.size(),
                                               last_part_offset_, last_part_, GetAccess()));
  return absl::OkStatus();
}

absl::Status OutputSink::CommitOutput(const OutputIndex& index) {
  if (!last_part_.empty()) receipts_.push_back(last_receipt_);
  if (!stream_.has_value())
    return CommitDestination(GetDestination(), receipts_, index, GetAccess());
  if (index.suffix.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(OutputFile file, OutputFile::CreateNew(name_ + index.suffix));
  return file.CommitContent(index.content);
}

void OutputSink::DiscardOutput() {
  {
    const absl::MutexLock lock(&mutex_);
    is_discarded_ = true;
  }
  AbortDestination(GetDestination(), GetAccess()).IgnoreError();
}

}  // namespace flockfork
