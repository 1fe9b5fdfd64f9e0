#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "transport/wire/datagram.h"
#include "transport/wire/fragment.h"
#include "transport/wire/frame.h"

namespace flockfork {

// A receiver's memory for a frame, in the unit of StreamFeedback.backlog_bytes. Frames wait in
// their encoded form, so the window bridges a longer stall of one host if they are compressed or
// offers.
inline uint64_t ComputeBacklogBytes(Encoding encoding, size_t page_count, size_t encoded_bytes) {
  // Bounds the time that the installation of a whole window takes.
  constexpr size_t kMinBytesPerDataPage = kPageSize / 4;
  constexpr size_t kParsedBytesPerPage = sizeof(PageDigest) + 2 * sizeof(PageIndex);
  if (encoding == Encoding::kOffer) return encoded_bytes + page_count * kParsedBytesPerPage;
  return std::clamp(encoded_bytes, page_count * kMinBytesPerDataPage, page_count * kPageSize);
}

// The totals of all frames before a point in a stream.
struct StreamOffset {
  uint64_t wire_bytes = 0;
  uint64_t backlog_bytes = 0;
};

struct SentFrame {
  Sequence first_sequence = 0;
  ByteBuffer buffer;
  std::vector<SealedDatagram> datagrams;  // In `buffer`.
  StreamOffset offset;
  TimePoint send_time;
  std::optional<Endpoint> relay;

  Sequence GetEndSequence() const { return first_sequence + datagrams.size(); }
};

// Cuts frames into sealed datagrams, and keeps those until every receiver has them.
class StreamLog {
 public:
  explicit StreamLog(DatagramCipher cipher) : cipher_(std::move(cipher)) {}

  // The result is valid until it is trimmed.
  SentFrame& Append(std::span<const std::byte> frame, uint64_t backlog_bytes,
                    size_t max_datagram_bytes, TimePoint now);

  // Discards the frames that end at or before `sequence`.
  void DiscardDatagramsBefore(Sequence sequence);

  // Returns null if `sequence` has been trimmed or has not been sent.
  const SentFrame* FindFrame(Sequence sequence) const;

  // The offset of the frame that has `sequence`, or of the nearest end of the log.
  StreamOffset GetOffset(Sequence sequence) const;

  Sequence GetBeginSequence() const;
  Sequence GetEndSequence() const { return end_sequence_; }
  StreamOffset GetEndOffset() const { return end_offset_; }
  const SenderId& GetStreamId() const { return cipher_.GetSenderId(); }

 private:
  ByteBuffer AllocateBuffer(size_t size_bytes);

  DatagramCipher cipher_;
  std::deque<SentFrame> frames_;
  // Trimmed large buffers. One acknowledgment frees megabytes, which malloc would return to the
  // kernel and fault in again.
  std::vector<ByteBuffer> spare_buffers_;
  Sequence end_sequence_ = 0;
  StreamOffset end_offset_;
};

}  // namespace flockfork
