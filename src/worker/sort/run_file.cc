#include "worker/sort/run_file.h"

#include "base/random.h"
#include "base/spool_file.h"

namespace flockfork {
namespace {

// Returns the file offset after the frames of the blocks whose `field` is less than `key`.
absl::StatusOr<uint64_t> FindFrameOffset(int fd, const RunLocation& run, SortKey RunBlock::*field,
                                         SortKey key) {
  uint64_t frame_offset = 0;
  for (uint64_t low = 0, high = run.block_count; low < high;) {
    const uint64_t middle = (low + high) / 2;
    FF_ASSIGN_OR_RETURN(const RunBlock block,
                        ReadValueAt<RunBlock>(fd, run.offset + middle * sizeof(RunBlock)));
    if (block.checksum != block.ComputeChecksum()) {
      return absl::DataLossError("the file of sorted runs is corrupt");
    }
    if (block.*field < key) {
      low = middle + 1;
      frame_offset = block.end_offset;
    } else {
      high = middle;
    }
  }
  return run.offset + run.block_count * sizeof(RunBlock) + frame_offset;
}

}  // namespace

absl::StatusOr<RunFile> RunFile::Create(uint64_t min_free_disk_bytes) {
  FF_ASSIGN_OR_RETURN(UniqueFd fd, CreateSpoolFile());
  const RunFileHeader header{GenerateRandom<uint64_t>(), min_free_disk_bytes};
  FF_RETURN_IF_ERROR(WriteFully(fd.Get(), std::as_bytes(std::span(&header, 1))));
  return RunFile(std::move(fd), header.file_id);
}

absl::Status SliceReader::LocateSlices() {
  for (const RunSlice& slice : std::exchange(slices_, {})) {
    FF_ASSIGN_OR_RETURN(const uint64_t begin_offset,
                        FindFrameOffset(fd_, slice.location, &RunBlock::last_key, slice.begin_key));
    FF_ASSIGN_OR_RETURN(const uint64_t end_offset,
                        FindFrameOffset(fd_, slice.location, &RunBlock::first_key, slice.end_key));
    const SliceHeader header{slice, end_offset - begin_offset};
    extents_.push_back({std::string(ViewBytes(header)), begin_offset, end_offset});
    total_bytes_ += sizeof header + header.frame_bytes;
  }
  return absl::OkStatus();
}

absl::StatusOr<SliceReader::Chunk> SliceReader::ReadChunk() {
  FF_RETURN_IF_ERROR(LocateSlices());
  std::string bytes;
  while (!extents_.empty() &&
         bytes.size() + extents_.front().header.size() < RunFile::kMaxChunkBytes) {
    Extent& extent = extents_.front();
    bytes += std::exchange(extent.header, {});
    const size_t size =
        std::min(extent.end_offset - extent.offset, RunFile::kMaxChunkBytes - bytes.size());
    bytes.resize(bytes.size() + size);
    FF_ASSIGN_OR_RETURN(
        const size_t byte_count,
        ReadFullyAt(fd_, extent.offset, std::as_writable_bytes(std::span(bytes).last(size))));
    if (byte_count != size) return absl::DataLossError("the file of sorted runs is truncated");
    extent.offset += size;
    if (extent.offset == extent.end_offset) extents_.pop_front();
  }
  const uint64_t offset = std::exchange(stream_offset_, stream_offset_ + bytes.size());
  return Chunk{total_bytes_, offset, std::move(bytes)};
}

}  // namespace flockfork
