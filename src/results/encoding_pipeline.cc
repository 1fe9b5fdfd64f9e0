#include "results/encoding_pipeline.h"

#include <algorithm>

#include "base/machine.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr uint32_t kMaxThreadCount = 4;

}  // namespace

EncodingPipeline::EncodingPipeline(Consumer consume)
    : consume_(std::move(consume)),
      max_pending_count_(std::min(GetUsableCoreCount(), kMaxThreadCount)) {}

std::span<std::byte> EncodingPipeline::GetBuffer() {
  if (free_slot_ == nullptr) free_slot_ = std::make_unique<Slot>();
  return free_slot_->buffer.GetBytes();
}

absl::Status EncodingPipeline::SubmitChunk(size_t size_bytes) {
  if (size_bytes == 0) return absl::OkStatus();
  Slot& slot = *pending_slots_.emplace_back(std::move(free_slot_));
  slot.bytes = slot.buffer.GetBytes().first(size_bytes);
  // A short chunk is the last, and often the only one.
  slot.chunk = std::async(size_bytes < kChunkBytes ? std::launch::deferred : std::launch::async,
                          &ChunkEncoder::Encode, &slot.encoder, slot.bytes);
  return pending_slots_.size() > max_pending_count_ ? ConsumeOldestChunk() : absl::OkStatus();
}

absl::Status EncodingPipeline::FlushChunks() {
  while (!pending_slots_.empty()) FF_RETURN_IF_ERROR(ConsumeOldestChunk());
  return absl::OkStatus();
}

absl::Status EncodingPipeline::ConsumeOldestChunk() {
  free_slot_ = std::move(pending_slots_.front());
  pending_slots_.pop_front();
  return consume_(free_slot_->chunk.get(), free_slot_->bytes);
}

}  // namespace flockfork
