#include "transport/sender/stream_log.h"

#include <algorithm>
#include <limits>

#include "base/status.h"

namespace flockfork {
namespace {

// Holds the datagrams of any block. Only a fast link has blocks of more than half of that.
constexpr size_t kLargeBufferBytes = kMaxBlockBytes * 17 / 16;

}  // namespace

SentBlock& StreamLog::Append(std::span<const std::byte> block, uint64_t backlog_bytes,
                             size_t max_datagram_bytes, TimePoint now) {
  const size_t count = DivideRoundingUp(block.size(), max_datagram_bytes - kFragmentOverheadBytes);
  FF_CHECK(count <= std::numeric_limits<Sequence>::max() - end_sequence_);
  FragmentHeader fragment{.count = static_cast<uint32_t>(count),
                          .block_bytes = static_cast<uint32_t>(block.size()),
                          .unacknowledged_count = end_sequence_ - GetBeginSequence()};
  SentBlock& sent = blocks_.emplace_back(
      SentBlock{.first_sequence = end_sequence_,
                .buffer = AllocateBuffer(block.size() + count * kFragmentOverheadBytes),
                .offset = end_offset_,
                .send_time = now});
  sent.datagrams.reserve(count);
  for (; fragment.index < count; ++fragment.index) {
    const auto plaintext = block.subspan(fragment.GetOffset(), fragment.GetLength());
    const StoredDatagram datagram = sent.buffer.Extend(kFragmentOverheadBytes + plaintext.size());
    fragment.Write(DatagramCipher::GetPayload(datagram));
    cipher_.Seal(end_sequence_++, plaintext, datagram);
    sent.datagrams.push_back(datagram);
  }
  end_offset_.wire_bytes += sent.buffer.size();
  end_offset_.backlog_bytes += backlog_bytes;
  return sent;
}

void StreamLog::Trim(Sequence sequence) {
  for (; !blocks_.empty() && blocks_.front().GetEndSequence() <= sequence; blocks_.pop_front()) {
    ByteBuffer& buffer = blocks_.front().buffer;
    if (buffer.GetCapacity() == kLargeBufferBytes) spare_buffers_.push_back(std::move(buffer));
  }
  if (blocks_.empty()) spare_buffers_.clear();
}

ByteBuffer StreamLog::AllocateBuffer(size_t size_bytes) {
  if (size_bytes <= kLargeBufferBytes / 2) return ByteBuffer(size_bytes);
  if (spare_buffers_.empty()) return ByteBuffer(kLargeBufferBytes);
  ByteBuffer buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  buffer.Resize(0);
  return buffer;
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
