#pragma once

#include <deque>
#include <thread>

#include "base/condition_variable.h"
#include "genomics/lanes/lane_file.h"
#include "genomics/reads/lane_decoder.h"

namespace flockfork {

// Decodes the lanes of one input on a thread of its own, a bounded distance ahead of the consumer.
// Further threads compress the blocks of lanes that are not gzip.
class BlockPrefetcher {
 public:
  explicit BlockPrefetcher(const LaneFiles& lanes);

  // Returns the blocks of each lane in order, with gzip_parts, and one without text after each
  // lane.
  absl::StatusOr<TextBlock> TakeBlock(const std::stop_token& stop_token);

 private:
  void DecodeLanes(const LaneFiles& lanes, const std::stop_token& stop_token);
  bool IsHalfFull();
  bool AppendBlock(absl::StatusOr<TextBlock> block, size_t max_block_count,
                   const std::stop_token& stop_token);
  void CompressBlocks(const std::stop_token& stop_token);

  absl::Mutex mutex_;
  std::deque<absl::StatusOr<TextBlock>> blocks_ ABSL_GUARDED_BY(mutex_);
  std::deque<TextBlock*> uncompressed_blocks_ ABSL_GUARDED_BY(mutex_);  // Elements of blocks_.
  size_t max_block_count_ ABSL_GUARDED_BY(mutex_) = 0;
  ConditionVariable space_available_;
  ConditionVariable compression_needed_;
  ConditionVariable block_ready_;
  std::vector<std::jthread> threads_;
};

}  // namespace flockfork
