#include "results/chunk_codec.h"

#include <algorithm>

#include "base/status.h"

namespace flockfork {
namespace {

// Level 3 saves 4 to 8% of the bytes of SAM, but compresses bases more slowly than a link of
// 1 Gbit/s carries them. See journal/map-merge.md.
constexpr int kCompressionLevel = 1;
constexpr size_t kMinCompressedChunkBytes = 32 << 10;
constexpr int kRawChunksAfterFailure = 32;

}  // namespace

absl::StatusOr<size_t> GetDecodedSize(EncodedChunk chunk) {
  if (!chunk.is_compressed) return chunk.data.size();
  const uint64_t size = ZSTD_getFrameContentSize(chunk.data.data(), chunk.data.size());
  if (size <= kChunkBytes) return size;  // zstd's error values are larger.
  return absl::DataLossError(
      absl::StrFormat("corrupt chunk: its size is unknown or exceeds %d bytes", kChunkBytes));
}

ChunkConsumer CreateDecodingConsumer(ByteConsumer consume) {
  return [consume = std::move(consume),
          decoder = std::make_shared<ChunkDecoder>()](EncodedChunk chunk) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const auto bytes, decoder->Decode(chunk));
    return consume(bytes);
  };
}

EncodedChunk ChunkEncoder::Encode(std::span<const std::byte> bytes) {
  if (bytes.size() < kMinCompressedChunkBytes) return {bytes};
  if (raw_chunk_count_ > 0) {
    --raw_chunk_count_;
    return {bytes};
  }
  if (context_ == nullptr) context_.reset(ZSTD_createCCtx());
  // A frame that saves less does not fit, and fails.
  const std::span<std::byte> frame = buffer_.GetBytes().first(bytes.size() * 7 / 8);
  const size_t frame_bytes = ZSTD_compressCCtx(context_.get(), frame.data(), frame.size(),
                                               bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_isError(frame_bytes) == 0) return {frame.first(frame_bytes), /*is_compressed=*/true};
  raw_chunk_count_ = kRawChunksAfterFailure;
  return {bytes};
}

absl::StatusOr<std::span<const std::byte>> ChunkDecoder::Decode(EncodedChunk chunk) {
  return Decode(chunk, [this](size_t size_bytes) { return buffer_.GetBytes().first(size_bytes); });
}

absl::StatusOr<std::span<const std::byte>> ChunkDecoder::Decode(EncodedChunk chunk,
                                                                const BufferAllocator& allocate) {
  if (!chunk.is_compressed) return chunk.data;
  FF_ASSIGN_OR_RETURN(const size_t size, GetDecodedSize(chunk));
  if (context_ == nullptr) context_.reset(ZSTD_createDCtx());
  const std::span<std::byte> bytes = allocate(size);
  const size_t result = ZSTD_decompressDCtx(context_.get(), bytes.data(), bytes.size(),
                                            chunk.data.data(), chunk.data.size());
  if (ZSTD_isError(result) == 0) return bytes;
  return absl::DataLossError(absl::StrCat("corrupt chunk: ", ZSTD_getErrorName(result)));
}

absl::StatusOr<size_t> ChunkDecoder::DecodeInto(EncodedChunk chunk,
                                                std::span<std::byte> destination) {
  FF_ASSIGN_OR_RETURN(const auto bytes, Decode(chunk, [&](size_t size_bytes) {
                        return destination.first(size_bytes);
                      }));
  if (!chunk.is_compressed) std::ranges::copy(bytes, destination.begin());
  return bytes.size();
}

}  // namespace flockfork
