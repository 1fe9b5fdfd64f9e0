// The unit in which results and logs travel and results are stored, and its compression.
#pragma once

#include <absl/status/statusor.h>
#include <zstd.h>

#include <array>
#include <functional>
#include <memory>
#include <span>

namespace flockfork {

inline constexpr size_t kChunkBytes = size_t{1} << 20;

// Up to kChunkBytes of a result or log. A result is compressed once, where it is produced, and
// stays encoded on disk and on every hop to its reader.
struct EncodedChunk {
  std::span<const std::byte> data;
  bool is_compressed = false;  // `data` is one zstd frame that states its content size.
};

using ByteConsumer = std::function<absl::Status(std::span<const std::byte>)>;
using BufferAllocator = std::function<std::span<std::byte>(size_t size_bytes)>;
using ChunkConsumer = std::function<absl::Status(EncodedChunk)>;

// Returns DataLoss if a frame states no size, or more than kChunkBytes.
absl::StatusOr<size_t> GetDecodedSize(EncodedChunk chunk);

// Returns a consumer that decodes each chunk and passes its bytes to `consume`.
ChunkConsumer CreateDecodingConsumer(ByteConsumer consume);

// Holds one chunk. Left uninitialized, so that a short result makes few pages resident.
class ChunkBuffer {
 public:
  std::span<std::byte> GetBytes() { return *bytes_; }

 private:
  using Bytes = std::array<std::byte, kChunkBytes>;
  std::unique_ptr<Bytes> bytes_ = std::make_unique_for_overwrite<Bytes>();
};

// Encodes the chunks of one stream. It compresses those that shrink by at least an eighth.
class ChunkEncoder {
 public:
  // The result is valid until the next call, and while `bytes` is unchanged.
  EncodedChunk Encode(std::span<const std::byte> bytes);

 private:
  std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context_{nullptr, ZSTD_freeCCtx};
  ChunkBuffer buffer_;
  int raw_chunk_count_ = 0;  // Chunks to pass through before the next try.
};

class ChunkDecoder {
 public:
  // The result is valid until the next call, and while the data of `chunk` is unchanged.
  absl::StatusOr<std::span<const std::byte>> Decode(EncodedChunk chunk);
  // Like Decode, but decompresses into the memory that `allocate` returns for the decoded size.
  absl::StatusOr<std::span<const std::byte>> Decode(EncodedChunk chunk,
                                                    const BufferAllocator& allocate);
  // Writes the decoded bytes to the start of `destination`, which has room. Returns their number.
  absl::StatusOr<size_t> DecodeInto(EncodedChunk chunk, std::span<std::byte> destination);

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{nullptr, ZSTD_freeDCtx};
  ChunkBuffer buffer_;
};

}  // namespace flockfork
