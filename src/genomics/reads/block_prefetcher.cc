#include "genomics/reads/block_prefetcher.h"

#include <pthread.h>

namespace flockfork {
namespace {

// About 25 ms of inflating, which covers the time for which the consumer submits a task.
constexpr size_t kMaxBlockCount = 96;
// A speculative range arrives at once, and at another time than that of the mate.
constexpr size_t kMaxParallelBlockCount = 320;
// Waking a thread for each block would cost 3% of the CPU time. The consumer finds fewer blocks,
// as from a slow stream, after kConsumerPollInterval.
constexpr size_t kBlocksPerWakeup = 16;
constexpr Duration kConsumerPollInterval = 10ms;
constexpr size_t kCompressorThreadCount = 2;

bool NeedsCompression(const absl::StatusOr<TextBlock>& block) {
  return block.ok() && !block->text.bytes.empty() && block->gzip_checkpoint.empty() &&
         block->gzip_parts.empty();
}

}  // namespace

BlockPrefetcher::BlockPrefetcher(const LaneFiles& lanes) {
  threads_.emplace_back(std::bind_front(&BlockPrefetcher::DecodeLanes, this, std::cref(lanes)));
  for (size_t index = 0; index < kCompressorThreadCount; ++index) {
    threads_.emplace_back(std::bind_front(&BlockPrefetcher::CompressBlocks, this));
  }
}

absl::StatusOr<TextBlock> BlockPrefetcher::TakeBlock(const std::stop_token& stop_token) {
  const absl::MutexLock lock(&mutex_);
  const auto is_ready = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !blocks_.empty() && !NeedsCompression(blocks_.front());
  };
  while (!is_ready() && !stop_token.stop_requested()) {
    block_ready_.WaitUntil(mutex_, Clock::now() + kConsumerPollInterval);
  }
  if (stop_token.stop_requested()) return absl::CancelledError("reading was cancelled");
  absl::StatusOr<TextBlock> block = std::move(blocks_.front());
  blocks_.pop_front();
  if (blocks_.size() + kBlocksPerWakeup <= max_block_count_) space_available_.NotifyOne();
  return block;
}

void BlockPrefetcher::DecodeLanes(const LaneFiles& lanes, const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "input-decode");
  for (const std::unique_ptr<LaneFile>& lane : lanes) {
    LaneDecoder decoder(*lane, stop_token);
    for (bool has_text = true; has_text;) {
      absl::StatusOr<TextBlock> block = decoder.ReadBlock(/*may_speculate=*/!IsHalfFull());
      const bool has_failed = !block.ok();
      has_text = block.ok() && !block->text.bytes.empty();
      if (!AppendBlock(std::move(block),
                       decoder.IsParallel() ? kMaxParallelBlockCount : kMaxBlockCount,
                       stop_token) ||
          has_failed)
        return;
    }
  }
}

bool BlockPrefetcher::IsHalfFull() {
  const absl::MutexLock lock(&mutex_);
  return 2 * blocks_.size() > max_block_count_;
}

// Waits until there is space for a further block. Returns false after a stop request.
bool BlockPrefetcher::AppendBlock(absl::StatusOr<TextBlock> block, size_t max_block_count,
                                  const std::stop_token& stop_token) {
  const absl::MutexLock lock(&mutex_);
  max_block_count_ = max_block_count;
  const bool ends_lane = !block.ok() || block->text.bytes.empty();
  blocks_.push_back(std::move(block));
  if (NeedsCompression(blocks_.back())) {
    uncompressed_blocks_.push_back(&*blocks_.back());
    compression_needed_.NotifyOne();
  } else if (ends_lane || blocks_.size() >= kBlocksPerWakeup) {
    block_ready_.NotifyOne();
  }
  const auto has_space = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return blocks_.size() < max_block_count_;
  };
  space_available_.WaitUntil(mutex_, TimePoint::max(), stop_token, has_space);
  return !stop_token.stop_requested();
}

void BlockPrefetcher::CompressBlocks(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "input-compress");
  const auto has_block = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !uncompressed_blocks_.empty();
  };
  while (!stop_token.stop_requested()) {
    TextBlock* block = nullptr;
    {
      const absl::MutexLock lock(&mutex_);
      if (!compression_needed_.WaitUntil(mutex_, TimePoint::max(), stop_token, has_block)) return;
      block = uncompressed_blocks_.front();
      uncompressed_blocks_.pop_front();
    }
    SharedBytes member = ShareString(CompressWithGzip(block->text.bytes));
    const absl::MutexLock lock(&mutex_);
    block->gzip_parts.push_back(std::move(member));
    block_ready_.NotifyOne();
  }
}

}  // namespace flockfork
