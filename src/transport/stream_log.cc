#include "transport/stream_log.h"

#include <algorithm>
#include <limits>

#include "base/status.h"

namespace flockfork {

SentBlock& StreamLog::Append(std::span<const std::byte> block, uint64_t backlog_bytes,
                             size_t max_datagram_bytes, TimePoint now) {
  constexpr size_t kOverheadBytes = kDatagramOverheadBytes + FragmentHeader::kSize;
  FragmentHeader fragment{.count = static_cast<uint32_t>(
                              DivideRoundingUp(block.size(), max_datagram_bytes - kOverheadBytes)),
                          .block_bytes = static_cast<uint32_t>(block.size())};
  FF_CHECK(fragment.count <= std::numeric_limits<Sequence>::max() - end_sequence_);
  SentBlock& sent = blocks_.emplace_back(
      SentBlock{.first_sequence = end_sequence_, .offset = end_offset_, .send_time = now});
  sent.datagrams.reserve(fragment.count);

  const auto buffer = std::make_shared<Bytes>(block.size() + fragment.count * kOverheadBytes);
  for (std::span<std::byte> space = *buffer; fragment.index < fragment.count; ++fragment.index) {
    const auto datagram = space.first(kOverheadBytes + fragment.GetLength());
    const auto payload = DatagramCipher::GetPayload(datagram);
    fragment.Write(payload);
    std::memcpy(&payload[FragmentHeader::kSize], &block[fragment.GetOffset()],
                fragment.GetLength());
    cipher_.Seal(end_sequence_++, datagram);
    sent.datagrams.push_back({buffer, datagram});
    space = space.subspan(datagram.size());
  }
  end_offset_.wire_bytes += buffer->size();
  end_offset_.backlog_bytes += backlog_bytes;
  return sent;
}

void StreamLog::Trim(Sequence sequence) {
  while (!blocks_.empty() && blocks_.front().GetEndSequence() <= sequence) blocks_.pop_front();
}

const SentBlock* StreamLog::FindBlock(Sequence sequence) const {
  if (sequence < GetBeginSequence() || sequence >= end_sequence_) return nullptr;
  return &*std::prev(std::ranges::upper_bound(blocks_, sequence, {}, &SentBlock::first_sequence));
}

StreamOffset StreamLog::GetOffset(Sequence sequence) const {
  const SentBlock* block = FindBlock(std::max(sequence, GetBeginSequence()));
  return block != nullptr ? block->offset : end_offset_;
}

Sequence StreamLog::GetBeginSequence() const {
  return blocks_.empty() ? end_sequence_ : blocks_.front().first_sequence;
}

}  // namespace flockfork
