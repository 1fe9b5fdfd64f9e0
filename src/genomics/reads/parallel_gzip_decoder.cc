#include "genomics/reads/parallel_gzip_decoder.h"

#include <utility>

namespace flockfork {
namespace {

constexpr std::string_view kMemberStartBytes = "\x1f\x8b\x08";
constexpr size_t kMaxBackoffShift = 6;

uint64_t RoundUpToBytes(uint64_t bit_count) { return (bit_count + 7) / 8; }

}  // namespace

ParallelGzipDecoder::ParallelGzipDecoder(RangeReader read_range, uint64_t file_bytes,
                                         size_t range_bytes)
    : read_range_(std::move(read_range)),
      file_bytes_(file_bytes),
      range_bytes_(range_bytes),
      decoder_([this] { return ReadChunk(); }) {
  decoder_.SetStopOffset(ISAL_DEF_HIST_SIZE);  // StartSpeculation needs a sample of the text.
}

absl::StatusOr<TextBlock> ParallelGzipDecoder::ReadBlock(bool may_speculate) {
  may_speculate_ = may_speculate;
  FF_ASSIGN_OR_RETURN(TextBlock block, ReadAvailableBlock());
  // A block without text can still have stored bytes, such as a trailer, which a worker needs.
  while (block.text.bytes.empty() && decoder_.HasReachedStopOffset()) {
    FF_RETURN_IF_ERROR(HandleStop());
    FF_ASSIGN_OR_RETURN(TextBlock next_block, ReadAvailableBlock());
    next_block.gzip_checkpoint = std::move(block.gzip_checkpoint);
    next_block.gzip_parts.insert(next_block.gzip_parts.begin(), block.gzip_parts.begin(),
                                 block.gzip_parts.end());
    block = std::move(next_block);
  }
  return block;
}

ParallelGzipDecoder::Speculation ParallelGzipDecoder::InflateRange(uint64_t offset) {
  const auto buffer = BufferPool<StoredBuffer>::AllocateBuffer();
  const size_t byte_count = read_range_(offset, std::span(*buffer).first(range_bytes_)).value_or(0);
  const std::string_view bytes(buffer->data(), byte_count);
  const SharedBytes stored = AttachFileOrigin({{bytes, buffer}, read_range_, offset});

  const size_t member_index = bytes.substr(0, range_bytes_ / 4).find(kMemberStartBytes);
  if (member_index != std::string_view::npos) {
    auto blocks = InflateMembers({bytes.substr(member_index), stored.owner}, offset + member_index);
    if (blocks.size() > 1) return {offset + member_index, std::move(blocks)};
  }
  const auto text = BufferPool<TextBuffer>::AllocateBuffer();
  return {.start_offset = offset,
          .marked_text = InflateWithMarkers(bytes, *text, literals_),
          .stored = stored,
          .text = text};
}

std::deque<TextBlock> ParallelGzipDecoder::InflateMembers(const SharedBytes& stored,
                                                          uint64_t offset) const {
  GzipDecoder decoder([chunk = stored]() mutable { return std::exchange(chunk, {}); }, offset);
  std::deque<TextBlock> blocks;
  while (blocks.size() < sizeof(TextBuffer) / kInputBlockBytes) {
    absl::StatusOr<TextBlock> block = decoder.ReadBlock();
    if (!block.ok() || block->text.bytes.empty()) break;
    blocks.push_back(*std::move(block));
  }
  return blocks;
}

absl::StatusOr<SharedBytes> ParallelGzipDecoder::ReadChunk() {
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  FF_ASSIGN_OR_RETURN(const size_t byte_count, read_range_(read_offset_, *buffer));
  const uint64_t offset = std::exchange(read_offset_, read_offset_ + byte_count);
  return AttachFileOrigin({{{buffer->data(), byte_count}, buffer}, read_range_, offset});
}

absl::StatusOr<TextBlock> ParallelGzipDecoder::ReadAvailableBlock() {
  if (adopted_blocks_.empty()) return decoder_.ReadBlock();
  TextBlock block = std::move(adopted_blocks_.front());
  adopted_blocks_.pop_front();
  return block;
}

// The caller's range is shorter, because it also translates markers. It doubles with each failure.
void ParallelGzipDecoder::StartSpeculation(uint64_t sequential_start_offset) {
  const uint64_t offset =
      sequential_start_offset +
      ((range_bytes_ / 4 * 3) << std::min(consecutive_failure_count_, kMaxBackoffShift));
  running_range_offset_ = GzipDecoder::kNoStopOffset;
  if (offset + range_bytes_ / 4 > file_bytes_) return;
  running_range_offset_ = offset;
  if (!may_speculate_) return;
  // A byte such as '+' is almost always copied, but is a literal too often to serve as a marker.
  for (const char byte : decoder_.GetWindow()) literals_.set(static_cast<uint8_t>(byte));
  running_speculation_ = std::async(&ParallelGzipDecoder::InflateRange, this, offset);
}

// The decoder stops twice for each range: at its start, to wait for the speculation, and where the
// speculation's text starts. Without a speculation it stops to decide on the next one.
absl::Status ParallelGzipDecoder::HandleStop() {
  if (!finished_speculation_.has_value() && !running_speculation_.valid()) {
    StartSpeculation(decoder_.GetStoredOffset());
    decoder_.SetStopOffset(running_range_offset_);
    return absl::OkStatus();
  }
  if (!finished_speculation_.has_value()) {
    const Speculation& speculation = finished_speculation_.emplace(running_speculation_.get());
    StartSpeculation(running_range_offset_ + range_bytes_);
    const uint64_t bit_offset =
        speculation.marked_text.has_value() ? speculation.marked_text->boundaries[0].bit_offset : 0;
    decoder_.SetStopOffset(speculation.start_offset + RoundUpToBytes(bit_offset));
    return absl::OkStatus();
  }

  Speculation speculation = *std::exchange(finished_speculation_, std::nullopt);
  const uint64_t stop_offset = decoder_.GetStoredOffset();
  if (speculation.marked_text.has_value()) AdoptMarkedText(speculation);
  if (!speculation.member_blocks.empty()) FF_RETURN_IF_ERROR(AdoptMemberBlocks(speculation));
  if (!adopted_blocks_.empty()) read_offset_ = decoder_.GetStoredOffset();
  const uint64_t adopted_bytes = decoder_.GetStoredOffset() - stop_offset;
  adopted_byte_count_ += adopted_bytes;
  consecutive_failure_count_ =
      adopted_bytes < range_bytes_ / 8 ? consecutive_failure_count_ + 1 : 0;
  decoder_.SetStopOffset(running_range_offset_);
  return absl::OkStatus();
}

absl::Status ParallelGzipDecoder::AdoptMemberBlocks(Speculation& speculation) {
  if (!decoder_.IsAtMemberStart(speculation.start_offset)) return absl::OkStatus();
  FF_RETURN_IF_ERROR(decoder_.RestoreCheckpoint(speculation.member_blocks.back().gzip_checkpoint));
  speculation.member_blocks.pop_back();
  adopted_blocks_ = std::move(speculation.member_blocks);
  return absl::OkStatus();
}

void ParallelGzipDecoder::AdoptMarkedText(const Speculation& speculation) {
  const std::vector<DeflateBoundary>& boundaries = speculation.marked_text->boundaries;
  const uint64_t range_bit_offset = 8 * speculation.start_offset;
  if (!decoder_.IsAtBlockStart(range_bit_offset + boundaries[0].bit_offset)) return;
  const auto table = ResolveMarkers(*speculation.marked_text, decoder_.GetWindow());
  if (!table.has_value()) return;

  for (size_t index = 1; index < boundaries.size(); ++index) {
    const DeflateBoundary& start = boundaries[index - 1];
    const DeflateBoundary& end = boundaries[index];
    const auto text =
        std::span(*speculation.text).first(end.text_offset).subspan(start.text_offset);
    TranslateText(*table, text);
    const std::string_view bytes =
        speculation.stored.bytes.substr(0, RoundUpToBytes(end.bit_offset))
            .substr(RoundUpToBytes(start.bit_offset));
    TextBlock block{.text = {{text.data(), text.size()}, speculation.text},
                    .gzip_parts = {{bytes, speculation.stored.owner}},
                    .gzip_checkpoint = decoder_.SaveCheckpoint()};
    decoder_.SkipBlocks(block.text.bytes, range_bit_offset + end.bit_offset, bytes.back());
    block.stored_end_offset = decoder_.GetStoredOffset();
    adopted_blocks_.push_back(std::move(block));
  }
}

}  // namespace flockfork
