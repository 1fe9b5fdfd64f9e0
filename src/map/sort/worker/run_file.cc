#include "map/sort/worker/run_file.h"

#include "base/random.h"
#include "map/input/spool_file.h"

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

absl::Status RunFile::ReadSlices(std::span<const RunSlice> slices,
                                 const ChunkWriter& write_chunk) const {
  std::vector<std::pair<SliceHeader, uint64_t>> extents;
  uint64_t total_bytes = 0;
  for (const RunSlice& slice : slices) {
    FF_ASSIGN_OR_RETURN(
        const uint64_t begin_offset,
        FindFrameOffset(GetFd(), slice.location, &RunBlock::last_key, slice.begin_key));
    FF_ASSIGN_OR_RETURN(
        const uint64_t end_offset,
        FindFrameOffset(GetFd(), slice.location, &RunBlock::first_key, slice.end_key));
    extents.emplace_back(SliceHeader{slice, end_offset - begin_offset}, begin_offset);
    total_bytes += sizeof(SliceHeader) + end_offset - begin_offset;
  }
  std::string chunk;
  uint64_t chunk_offset = 0;
  const auto reserve_space = [&](size_t byte_count) -> absl::Status {
    if (chunk.size() + byte_count <= kMaxChunkBytes) return absl::OkStatus();
    FF_RETURN_IF_ERROR(write_chunk(total_bytes, chunk_offset, chunk));
    chunk_offset += chunk.size();
    chunk.clear();
    return absl::OkStatus();
  };
  for (auto [header, offset] : extents) {
    FF_RETURN_IF_ERROR(reserve_space(sizeof header));
    chunk += ViewBytes(header);
    for (const uint64_t end_offset = offset + header.frame_bytes; offset < end_offset;) {
      FF_RETURN_IF_ERROR(reserve_space(1));
      const size_t size = std::min(end_offset - offset, kMaxChunkBytes - chunk.size());
      chunk.resize(chunk.size() + size);
      FF_ASSIGN_OR_RETURN(
          const size_t byte_count,
          ReadFullyAt(GetFd(), offset, std::as_writable_bytes(std::span(chunk).last(size))));
      if (byte_count != size) return absl::DataLossError("the file of sorted runs is truncated");
      offset += size;
    }
  }
  return write_chunk(total_bytes, chunk_offset, chunk);
}

}  // namespace flockfork
