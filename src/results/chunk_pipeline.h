#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <span>

#include "results/replica_format.h"

namespace flockfork {

// Encodes or decodes consecutive chunks and hashes them on several threads, because one does that
// more slowly than a disk or a fast link takes the bytes. Not thread-safe.
class ChunkPipeline {
 public:
  // Receives each chunk, in order and on the caller's thread.
  using Consumer = std::function<absl::Status(const HashedChunk&)>;

  explicit ChunkPipeline(Consumer consume);

  // Returns the memory for the next chunk.
  std::span<std::byte> GetBuffer();
  // Starts to encode the first `size_bytes` of that memory. If all threads are then in use, it also
  // consumes the oldest chunk. A size of 0 does nothing.
  absl::Status SubmitBuffer(size_t size_bytes);
  // The same for a chunk that is encoded already, which it copies.
  absl::Status SubmitEncodedChunk(EncodedChunk chunk);
  // Consumes the remaining chunks.
  absl::Status FlushChunks();

 private:
  struct Slot {
    ChunkBuffer buffer;
    ChunkEncoder encoder;
    ChunkDecoder decoder;
    // Last, so that its destructor waits for the thread first.
    std::future<absl::StatusOr<HashedChunk>> chunk;
  };

  absl::Status StartSlot(size_t decoded_bytes,
                         const std::function<absl::StatusOr<HashedChunk>(Slot&)>& process);
  absl::Status ConsumeOldestChunk();

  Consumer consume_;
  size_t max_pending_count_;
  std::unique_ptr<Slot> free_slot_;
  std::deque<std::unique_ptr<Slot>> pending_slots_;
};

}  // namespace flockfork
