#include "results/replica_combination.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/status.h"
#include "results/replica_format.h"

namespace flockfork {
namespace {

std::span<const std::byte> ViewBytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

// Returns 0 unless `data` starts with a whole zstd frame that decodes to `decoded_bytes`.
size_t FindFrameSize(const std::string& data, size_t decoded_bytes) {
  const size_t frame_bytes = ZSTD_findFrameCompressedSize(data.data(), data.size());
  const bool is_frame = ZSTD_isError(frame_bytes) == 0 &&
                        ZSTD_getFrameContentSize(data.data(), data.size()) == decoded_bytes;
  return is_frame ? frame_bytes : 0;
}

// Appends the block at the start of `stored` to `data`, which has the chunk's earlier blocks.
// Returns false if that block is damaged.
bool AppendIntactBlock(std::string_view stored, uint64_t chunk_index, size_t decoded_bytes,
                       std::string& data) {
  const auto append_block = [&](size_t block_bytes) {
    uint64_t checksum = 0;
    if (stored.size() < block_bytes + sizeof checksum) return false;
    std::memcpy(&checksum, &stored[block_bytes], sizeof checksum);
    const std::string_view block = stored.substr(0, block_bytes);
    if (checksum !=
        ComputeBlockChecksum(chunk_index, data.size() / kReplicaBlockBytes, ViewBytes(block))) {
      return false;
    }
    data.append(block);
    return true;
  };
  const size_t max_block_bytes = std::min(kReplicaBlockBytes, decoded_bytes - data.size());
  if (append_block(max_block_bytes)) return true;
  // Only the frame tells the size of a compressed chunk's last block.
  const size_t frame_bytes =
      FindFrameSize(std::string(data).append(stored.substr(0, max_block_bytes)), decoded_bytes);
  return frame_bytes > data.size() && append_block(frame_bytes - data.size());
}

}  // namespace

absl::Status CombineReplicaFiles(const proto::ResultRecord& record,
                                 const std::vector<FileBytesReader>& files,
                                 const ChunkConsumer& consume) {
  uint64_t file_offset = sizeof(ReplicaHeader);
  for (uint64_t offset = 0; offset < record.size_bytes(); offset += kChunkBytes) {
    const size_t decoded_bytes = std::min(kChunkBytes, record.size_bytes() - offset);
    std::vector<std::string> candidates;
    for (const FileBytesReader& read : files) {
      FF_ASSIGN_OR_RETURN(candidates.emplace_back(),
                          read(file_offset, GetSizeWithChecksums(decoded_bytes)));
    }
    std::string data;
    while (data.size() < decoded_bytes &&
           (data.empty() || FindFrameSize(data, decoded_bytes) != data.size())) {
      const size_t block_offset = GetSizeWithChecksums(data.size());
      const auto append_block = [&](std::string_view stored) {
        return AppendIntactBlock(stored.substr(std::min(block_offset, stored.size())),
                                 offset / kChunkBytes, decoded_bytes, data);
      };
      if (std::ranges::none_of(candidates, append_block)) {
        return absl::DataLossError(absl::StrCat("no replica has an intact block at file offset ",
                                                file_offset + block_offset));
      }
    }
    FF_RETURN_IF_ERROR(consume({ViewBytes(data), /*is_compressed=*/data.size() < decoded_bytes}));
    file_offset += GetSizeWithChecksums(data.size());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
