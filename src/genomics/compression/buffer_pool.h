#pragma once

#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <memory>
#include <vector>

namespace flockfork {

// Reuses released buffers, whose pages malloc would return to the kernel. Thread-safe.
template <typename Buffer>
class BufferPool {
 public:
  // The buffer is not initialized.
  static std::shared_ptr<Buffer> AllocateBuffer() {
    static auto* const pool = new BufferPool;
    return {pool->AcquireBuffer(),
            [](Buffer* buffer) { pool->ReleaseBuffer(std::unique_ptr<Buffer>(buffer)); }};
  }

 private:
  static constexpr size_t kMaxFreeBufferCount = std::max<size_t>((64 << 20) / sizeof(Buffer), 4);

  Buffer* AcquireBuffer() {
    const absl::MutexLock lock(&mutex_);
    if (free_buffers_.empty()) return new Buffer;
    Buffer* const buffer = free_buffers_.back().release();
    free_buffers_.pop_back();
    return buffer;
  }

  void ReleaseBuffer(std::unique_ptr<Buffer> buffer) {
    const absl::MutexLock lock(&mutex_);
    if (free_buffers_.size() < kMaxFreeBufferCount) free_buffers_.push_back(std::move(buffer));
  }

  absl::Mutex mutex_;
  std::vector<std::unique_ptr<Buffer>> free_buffers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
