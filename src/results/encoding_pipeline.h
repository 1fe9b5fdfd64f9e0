#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <span>

#include "results/chunk_codec.h"

namespace flockfork {

// Encodes consecutive chunks on several threads, because one compresses more slowly than a disk or
// a fast link takes the bytes. Not thread-safe.
class EncodingPipeline {
 public:
  // Receives each chunk, in order and on the caller's thread, with its decoded bytes.
  using Consumer = std::function<absl::Status(EncodedChunk, std::span<const std::byte>)>;

  explicit EncodingPipeline(Consumer consume);

  // Returns the memory for the next chunk.
  std::span<std::byte> GetBuffer();
  // Starts to encode the first `size_bytes` of that memory. If all threads are then in use, it also
  // consumes the oldest chunk. A size of 0 does nothing.
  absl::Status SubmitChunk(size_t size_bytes);
  // Consumes the remaining chunks.
  absl::Status FlushChunks();

 private:
  struct Slot {
    ChunkBuffer buffer;
    ChunkEncoder encoder;
    std::span<const std::byte> bytes;
    std::future<EncodedChunk> chunk;  // Last, so that its destructor waits for the thread first.
  };

  absl::Status ConsumeOldestChunk();

  Consumer consume_;
  size_t max_pending_count_;
  std::unique_ptr<Slot> free_slot_;
  std::deque<std::unique_ptr<Slot>> pending_slots_;
};

}  // namespace flockfork
