#include "results/chunk_pipeline.h"

#include <algorithm>

#include "base/machine.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr uint32_t kMaxThreadCount = 8;

}  // namespace

ChunkPipeline::ChunkPipeline(Consumer consume)
    : consume_(std::move(consume)),
      max_pending_count_(std::min(GetUsableCoreCount(), kMaxThreadCount)) {}

std::span<std::byte> ChunkPipeline::GetBuffer() {
  if (free_slot_ == nullptr) free_slot_ = std::make_unique<Slot>();
  return free_slot_->buffer.GetBytes();
}

absl::Status ChunkPipeline::SubmitBuffer(size_t size_bytes) {
  if (size_bytes == 0) return absl::OkStatus();
  const std::span<const std::byte> bytes = GetBuffer().first(size_bytes);
  return StartSlot(size_bytes, [bytes](Slot& slot) {
    return HashedChunk{slot.encoder.Encode(bytes), bytes, ComputeChunkHash(bytes)};
  });
}

absl::Status ChunkPipeline::SubmitEncodedChunk(EncodedChunk chunk) {
  if (chunk.data.size() > kChunkBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a chunk of %d bytes exceeds %d bytes", chunk.data.size(), kChunkBytes));
  }
  FF_ASSIGN_OR_RETURN(const size_t decoded_bytes, GetDecodedSize(chunk));
  const std::span<std::byte> copy = GetBuffer().first(chunk.data.size());
  std::ranges::copy(chunk.data, copy.begin());
  chunk.data = copy;
  return StartSlot(decoded_bytes, [chunk](Slot& slot) { return HashChunk(chunk, slot.decoder); });
}

absl::Status ChunkPipeline::StartSlot(
    size_t decoded_bytes, const std::function<absl::StatusOr<HashedChunk>(Slot&)>& process) {
  Slot& slot = *pending_slots_.emplace_back(std::move(free_slot_));
  // A short chunk is the last, and often the only one.
  slot.chunk = std::async(decoded_bytes < kChunkBytes ? std::launch::deferred : std::launch::async,
                          process, std::ref(slot));
  return pending_slots_.size() > max_pending_count_ ? ConsumeOldestChunk() : absl::OkStatus();
}

absl::Status ChunkPipeline::FlushChunks() {
  while (!pending_slots_.empty()) FF_RETURN_IF_ERROR(ConsumeOldestChunk());
  return absl::OkStatus();
}

absl::Status ChunkPipeline::ConsumeOldestChunk() {
  free_slot_ = std::move(pending_slots_.front());
  pending_slots_.pop_front();
  FF_ASSIGN_OR_RETURN(const HashedChunk chunk, free_slot_->chunk.get());
  return consume_(chunk);
}

}  // namespace flockfork
