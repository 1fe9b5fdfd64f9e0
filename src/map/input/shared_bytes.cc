#include "map/input/shared_bytes.h"

#include <absl/synchronization/mutex.h>

#include <vector>

namespace flockfork {
namespace {

class BufferPool {
 public:
  BlockBuffer* AcquireBuffer() {
    const absl::MutexLock lock(&mutex_);
    if (free_buffers_.empty()) return new BlockBuffer;
    BlockBuffer* const buffer = free_buffers_.back().release();
    free_buffers_.pop_back();
    return buffer;
  }

  void ReleaseBuffer(std::unique_ptr<BlockBuffer> buffer) {
    const absl::MutexLock lock(&mutex_);
    if (free_buffers_.size() < kMaxFreeBufferCount) free_buffers_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kMaxFreeBufferCount = 256;

  absl::Mutex mutex_;
  std::vector<std::unique_ptr<BlockBuffer>> free_buffers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<BlockBuffer> AllocateBlockBuffer() {
  static auto* const pool = new BufferPool;
  return {pool->AcquireBuffer(),
          [](BlockBuffer* buffer) { pool->ReleaseBuffer(std::unique_ptr<BlockBuffer>(buffer)); }};
}

}  // namespace flockfork
