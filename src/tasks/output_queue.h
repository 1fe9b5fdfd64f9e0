#pragma once

#include <deque>
#include <map>

#include "protocol/task_protocol.h"
#include "tasks/payload_store.h"
#include "tasks/task_scheduler.h"

namespace flockfork {

// Outputs in the format of task_protocol::Operation::kReceiveOutputs: `prefix`, then `payload`.
struct OutputBatch {
  uint64_t output_count = 0;
  std::string prefix;
  std::shared_ptr<const Payload> payload;  // Can be null.

  uint64_t GetSize() const { return prefix.size() + (payload ? payload->GetSize() : 0); }
};

// The outputs that the consumer has not received. Small ones are merged into batches, so they cost
// no round trip each, and no memory once they are on disk. Not thread-safe.
class OutputQueue {
 public:
  static constexpr uint64_t kMaxSmallOutputBytes = 64 << 10;

  OutputQueue(std::shared_ptr<PayloadStore> store, bool is_ordered)
      : store_(std::move(store)), is_ordered_(is_ordered) {}

  // Fails if the disk cannot be read. `first_unfinished_id` already accounts for this output.
  absl::Status AddOutput(const task_protocol::OutputHeader& header,
                         std::shared_ptr<const Payload> payload, uint64_t first_unfinished_id);
  // Requires ready bytes. The newest output has a batch of its own, so the consumer has received
  // all others when it takes the last.
  OutputBatch TakeBatch();

  // Storage counts as full until `size_bytes` fit, or the queue is empty.
  void RecordStorageFull(uint64_t size_bytes) { missing_bytes_ = size_bytes; }
  void RecheckStorage();

  OutputBacklog GetBacklog() const {
    return {ready_bytes_, blocked_bytes_, missing_bytes_.has_value()};
  }

 private:
  absl::Status AppendReadyBatch(OutputBatch batch);
  absl::Status MergeNewestBatch();
  void StoreMergedBatch(OutputBatch& batch);

  const std::shared_ptr<PayloadStore> store_;
  const bool is_ordered_;
  std::deque<OutputBatch> ready_batches_;
  std::map<uint64_t, OutputBatch> blocked_batches_;  // By task ID.
  uint64_t ready_bytes_ = 0;
  uint64_t blocked_bytes_ = 0;
  std::optional<uint64_t> missing_bytes_;
};

}  // namespace flockfork
