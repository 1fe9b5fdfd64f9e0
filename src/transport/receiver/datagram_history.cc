#include "transport/receiver/datagram_history.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

constexpr size_t kMaxRepairCount = 128;

}  // namespace

void DatagramHistory::AddDatagram(Sequence sequence, std::span<const std::byte> datagram) {
  if (sequence >= kMaxWindowDatagramCount)
    DiscardDatagramsBefore(sequence - kMaxWindowDatagramCount);
  if (sequence < first_sequence_) return;
  if (chunks_.empty() || chunks_.back().bytes.GetSpareBytes().size() < datagram.size()) AddChunk();
  Chunk& chunk = chunks_.back();
  const size_t index = sequence - first_sequence_;
  if (index >= locations_.size()) locations_.resize(index + 1);
  locations_[index] = {
      .chunk_number = static_cast<uint32_t>(first_chunk_number_ + chunks_.size() - 1),
      .offset = static_cast<uint32_t>(chunk.bytes.size()),
      .size = static_cast<uint32_t>(datagram.size())};
  chunk.bytes.Append(datagram);
  chunk.max_sequence = std::max(chunk.max_sequence, sequence);
}

void DatagramHistory::DiscardDatagramsBefore(Sequence sequence) {
  if (sequence <= first_sequence_) return;
  const size_t count = std::min<size_t>(sequence - first_sequence_, locations_.size());
  locations_.erase(locations_.begin(), locations_.begin() + static_cast<ptrdiff_t>(count));
  first_sequence_ = sequence;
  while (!chunks_.empty() && chunks_.front().max_sequence < sequence) DiscardOldestChunk();
}

std::vector<SealedDatagram> DatagramHistory::FindDatagrams(const proto::RepairRequest& request) {
  std::vector<SealedDatagram> datagrams;
  for (const proto::SequenceRange& range : request.ranges()) {
    const uint64_t end =
        std::min(uint64_t{range.first()} + range.count(), first_sequence_ + locations_.size());
    for (uint64_t sequence = std::max(range.first(), first_sequence_);
         sequence < end && datagrams.size() < kMaxRepairCount; ++sequence) {
      const Location& location = locations_[sequence - first_sequence_];
      if (location.size == 0 || location.chunk_number < first_chunk_number_) continue;
      Chunk& chunk = chunks_[location.chunk_number - first_chunk_number_];
      datagrams.push_back(std::span(chunk.bytes).subspan(location.offset, location.size));
    }
  }
  return datagrams;
}

void DatagramHistory::AddChunk() {
  if (chunks_.size() == kMaxBytes / kChunkBytes) DiscardOldestChunk();
  chunks_.push_back({spare_buffer_ ? *std::move(spare_buffer_) : ByteBuffer(kChunkBytes)});
  chunks_.back().bytes.Resize(0);
  spare_buffer_.reset();
}

void DatagramHistory::DiscardOldestChunk() {
  spare_buffer_ = std::move(chunks_.front().bytes);
  chunks_.pop_front();
  ++first_chunk_number_;
}

}  // namespace flockfork
