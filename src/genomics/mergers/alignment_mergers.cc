#include "genomics/mergers/alignment_mergers.h"

#include <utility>

#include "genomics/alignments/output_decoder.h"
#include "genomics/alignments/task_header.h"

namespace flockfork {
namespace {

constexpr size_t kBlockSizeOffset = 16;  // Of the BSIZE field in a BGZF block.
constexpr size_t kEndMarkerBytes = 28;

// Bytes past the end of `bytes` count as zero.
template <typename Integer>
size_t LoadInteger(const std::string& bytes, size_t offset) {
  Integer value = 0;
  if (offset < bytes.size()) bytes.copy(reinterpret_cast<char*>(&value), sizeof value, offset);
  return value;
}

// Returns more than bam.size() if the uncompressed `bam` ends inside its header.
size_t MeasureHeader(const std::string& bam) {
  constexpr size_t kFieldBytes = sizeof(uint32_t);
  size_t offset = 2 * kFieldBytes + LoadInteger<uint32_t>(bam, kFieldBytes);
  size_t reference_count = LoadInteger<uint32_t>(bam, offset);
  for (offset += kFieldBytes; reference_count > 0 && offset <= bam.size(); --reference_count) {
    offset += 2 * kFieldBytes + LoadInteger<uint32_t>(bam, offset);
  }
  return offset;
}

absl::StatusOr<std::string> ExtractHeaderBlocks(const std::string& content) {
  std::string header;
  for (size_t offset = 0; offset < content.size() && MeasureHeader(header) > header.size();) {
    const size_t block_bytes = LoadInteger<uint16_t>(content, offset + kBlockSizeOffset) + 1;
    header += DecompressOutput(content.substr(offset, block_bytes));
    offset += block_bytes;
    if (MeasureHeader(header) == header.size()) return content.substr(0, offset);
  }
  return absl::FailedPreconditionError("the BAM header does not end at a BGZF block boundary");
}

}  // namespace

absl::StatusOr<std::string> SamMerger::AddContent(std::string content) {
  std::string header(FindHeader(content));
  if (!header_.has_value()) {
    if (!content.empty()) header_ = std::move(header);
    return content;
  }
  FF_RETURN_IF_ERROR(CheckTaskHeader(*header_, header));
  content.erase(0, header.size());
  return content;
}

absl::StatusOr<std::string> BamMerger::AddContent(std::string content) {
  const size_t skipped_bytes = header_blocks_.size();
  if (header_blocks_.empty()) {
    FF_ASSIGN_OR_RETURN(header_blocks_, ExtractHeaderBlocks(content));
  }
  const size_t marker_offset = content.size() - kEndMarkerBytes;
  if (!content.starts_with(header_blocks_) ||
      content.size() < header_blocks_.size() + kEndMarkerBytes ||
      LoadInteger<uint16_t>(content, marker_offset + kBlockSizeOffset) + 1 != kEndMarkerBytes) {
    return absl::FailedPreconditionError("a task's BAM file has another header or no end marker");
  }
  end_marker_ = content.substr(marker_offset);
  return content.substr(skipped_bytes, marker_offset - skipped_bytes);
}

}  // namespace flockfork
