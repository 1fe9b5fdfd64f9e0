#include "transport/congestion/stream_log.h"

#include <algorithm>
#include <limits>

#include "base/status.h"

namespace flockfork {
namespace {

// Holds the datagrams of any frame. Only a fast link has frames of more than half of that.
constexpr size_t kLargeBufferBytes = kMaxFrameBytes * 17 / 16;

}  // namespace

SentFrame& StreamLog::Append(std::span<const std::byte> frame, uint64_t backlog_bytes,
                             size_t max_datagram_bytes, TimePoint now) {
  const size_t count = DivideRoundingUp(frame.size(), max_datagram_bytes - kFragmentOverheadBytes);
  FF_CHECK(count <= std::numeric_limits<Sequence>::max() - end_sequence_);
  FragmentHeader fragment{.count = static_cast<uint32_t>(count),
                          .frame_bytes = static_cast<uint32_t>(frame.size()),
                          .unacknowledged_count = end_sequence_ - GetBeginSequence()};
  SentFrame& sent = frames_.emplace_back(
      SentFrame{.first_sequence = end_sequence_,
                .buffer = AllocateBuffer(frame.size() + count * kFragmentOverheadBytes),
                .offset = end_offset_,
                .send_time = now});
  sent.datagrams.reserve(count);
  for (; fragment.index < count; ++fragment.index) {
    const auto plaintext = frame.subspan(fragment.GetOffset(), fragment.GetLength());
    const SealedDatagram datagram = sent.buffer.Extend(kFragmentOverheadBytes + plaintext.size());
    fragment.Write(DatagramCipher::GetPayload(datagram));
    cipher_.SealDatagram(end_sequence_++, plaintext, datagram);
    sent.datagrams.push_back(datagram);
  }
  end_offset_.wire_bytes += sent.buffer.size();
  end_offset_.backlog_bytes += backlog_bytes;
  return sent;
}

void StreamLog::DiscardDatagramsBefore(Sequence sequence) {
  for (; !frames_.empty() && frames_.front().GetEndSequence() <= sequence; frames_.pop_front()) {
    ByteBuffer& buffer = frames_.front().buffer;
    if (buffer.GetCapacity() == kLargeBufferBytes) spare_buffers_.push_back(std::move(buffer));
  }
  if (frames_.empty()) spare_buffers_.clear();
}

ByteBuffer StreamLog::AllocateBuffer(size_t size_bytes) {
  if (size_bytes <= kLargeBufferBytes / 2) return ByteBuffer(size_bytes);
  if (spare_buffers_.empty()) return ByteBuffer(kLargeBufferBytes);
  ByteBuffer buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  buffer.Resize(0);
  return buffer;
}

const SentFrame* StreamLog::FindFrame(Sequence sequence) const {
  if (sequence < GetBeginSequence() || sequence >= end_sequence_) return nullptr;
  return &*std::prev(std::ranges::upper_bound(frames_, sequence, {}, &SentFrame::first_sequence));
}

StreamOffset StreamLog::GetOffset(Sequence sequence) const {
  const SentFrame* frame = FindFrame(std::max(sequence, GetBeginSequence()));
  return frame != nullptr ? frame->offset : end_offset_;
}

Sequence StreamLog::GetBeginSequence() const {
  return frames_.empty() ? end_sequence_ : frames_.front().first_sequence;
}

}  // namespace flockfork
