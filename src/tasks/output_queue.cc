#include "tasks/output_queue.h"

#include "base/status.h"

namespace flockfork {

absl::Status OutputQueue::AddOutput(const task_protocol::OutputHeader& header,
                                    std::shared_ptr<const Payload> payload,
                                    uint64_t first_unfinished_id) {
  OutputBatch batch{.output_count = 1, .payload = std::move(payload)};
  AppendStructure(header, batch.prefix);
  if (is_ordered_ && header.is_cancelled == 0) {
    blocked_bytes_ += batch.GetSize();
    blocked_batches_.emplace(header.task_id, std::move(batch));
  } else {
    FF_RETURN_IF_ERROR(AppendReadyBatch(std::move(batch)));
  }
  while (!blocked_batches_.empty() && blocked_batches_.begin()->first < first_unfinished_id) {
    auto entry = blocked_batches_.extract(blocked_batches_.begin());
    blocked_bytes_ -= entry.mapped().GetSize();
    FF_RETURN_IF_ERROR(AppendReadyBatch(std::move(entry.mapped())));
  }
  return absl::OkStatus();
}

absl::Status OutputQueue::AppendReadyBatch(OutputBatch batch) {
  if (!ready_batches_.empty() && ready_batches_.back().payload->GetSize() <= kMaxSmallOutputBytes) {
    FF_RETURN_IF_ERROR(MergeNewestBatch());
    OutputBatch& merged = ready_batches_.back();
    if (merged.GetSize() >= Payload::kBlockBytes ||
        batch.payload->GetSize() > kMaxSmallOutputBytes) {
      StoreMergedBatch(merged);
    }
  }
  ready_bytes_ += batch.GetSize();
  ready_batches_.push_back(std::move(batch));
  return absl::OkStatus();
}

// Small outputs accumulate in the prefix of a batch without a payload, which is the second newest.
absl::Status OutputQueue::MergeNewestBatch() {
  const OutputBatch newest = std::move(ready_batches_.back());
  ready_batches_.pop_back();
  if (ready_batches_.empty() || ready_batches_.back().payload != nullptr) {
    ready_batches_.emplace_back();
  }
  OutputBatch& merged = ready_batches_.back();
  ++merged.output_count;
  merged.prefix += newest.prefix;
  return newest.payload->AppendTo(merged.prefix);
}

void OutputQueue::StoreMergedBatch(OutputBatch& batch) {
  std::shared_ptr<Payload> payload = store_->CopyPayload(batch.prefix, /*is_required=*/false);
  if (!payload->IsStored()) return RecordStorageFull(payload->GetSize());
  batch.payload = std::move(payload);
  std::string().swap(batch.prefix);
}

OutputBatch OutputQueue::TakeBatch() {
  OutputBatch batch = std::move(ready_batches_.front());
  ready_batches_.pop_front();
  ready_bytes_ -= batch.GetSize();
  if (ready_bytes_ + blocked_bytes_ == 0) missing_bytes_.reset();
  return batch;
}

void OutputQueue::RecheckStorage() {
  if (missing_bytes_ && store_->HasSpace(*missing_bytes_)) missing_bytes_.reset();
}

}  // namespace flockfork
