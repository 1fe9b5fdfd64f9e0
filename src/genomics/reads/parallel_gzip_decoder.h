#pragma once

#include <deque>
#include <future>

#include "genomics/compression/gzip_codec.h"
#include "genomics/compression/marker_inflater.h"
#include "genomics/lanes/file_origin.h"

namespace flockfork {

// Inflates a regular gzip file on two threads. While the caller inflates one range, a second thread
// speculatively inflates the next, from what looks like the start of a member or of a deflate
// block. Its text is used only if the caller's inflater arrives at that start. Otherwise the caller
// inflates that range too, which is also how every error is found. Not thread-safe.
class ParallelGzipDecoder {
 public:
  static constexpr size_t kMaxRangeBytes = size_t{8} << 20;

  ParallelGzipDecoder(RangeReader read_range, uint64_t file_bytes,
                      size_t range_bytes = kMaxRangeBytes);

  // Speculation costs CPU time, so `may_speculate` should be false while the consumer is slower.
  absl::StatusOr<TextBlock> ReadBlock(bool may_speculate);

  // Returns how many stored bytes the second thread has contributed.
  uint64_t GetAdoptedByteCount() const { return adopted_byte_count_; }

 private:
  using StoredBuffer = std::array<char, kMaxRangeBytes>;
  using TextBuffer = std::array<char, 8 * kMaxRangeBytes>;

  // Has member_blocks, or marked_text, or neither if it has failed.
  struct Speculation {
    uint64_t start_offset = 0;  // Of member_blocks, or of `stored`.
    std::deque<TextBlock>
        member_blocks;  // The last one only provides a checkpoint to continue from.
    std::optional<MarkedText> marked_text;
    SharedBytes stored;
    std::shared_ptr<TextBuffer> text;
  };

  // These run on the second thread.
  Speculation InflateRange(uint64_t offset);
  std::deque<TextBlock> InflateMembers(const SharedBytes& stored, uint64_t offset) const;

  absl::StatusOr<SharedBytes> ReadChunk();
  absl::StatusOr<TextBlock> ReadAvailableBlock();
  void StartSpeculation(uint64_t sequential_start_offset);
  absl::Status HandleStop();
  absl::Status AdoptMemberBlocks(Speculation& speculation);
  void AdoptMarkedText(const Speculation& speculation);

  const RangeReader read_range_;
  const uint64_t file_bytes_;
  const size_t range_bytes_;
  uint64_t read_offset_ = 0;
  bool may_speculate_ = false;
  GzipDecoder decoder_;
  std::optional<Speculation> finished_speculation_;
  std::deque<TextBlock> adopted_blocks_;
  uint64_t adopted_byte_count_ = 0;
  size_t consecutive_failure_count_ = 0;

  ByteSet literals_;  // Used only by the running speculation.
  uint64_t running_range_offset_ = GzipDecoder::kNoStopOffset;
  std::future<Speculation> running_speculation_;
};

}  // namespace flockfork
