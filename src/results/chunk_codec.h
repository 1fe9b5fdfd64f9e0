// The unit in which results and logs travel, and its compression.
#pragma once

#include <absl/status/statusor.h>
#include <zstd.h>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "proto/results.pb.h"

namespace flockfork {

inline constexpr size_t kChunkBytes = size_t{1} << 20;

using ByteConsumer = std::function<absl::Status(std::span<const std::byte>)>;

// Room for one chunk. Left uninitialized, so that a short result makes few pages resident.
class ChunkBuffer {
 public:
  std::span<std::byte> GetBytes() { return *bytes_; }

 private:
  using Bytes = std::array<std::byte, kChunkBytes>;
  std::unique_ptr<Bytes> bytes_ = std::make_unique_for_overwrite<Bytes>();
};

// Encodes the chunks of one stream. It compresses only while the link is slower than the
// compressor and the data shrinks.
class ChunkEncoder {
 public:
  void Encode(std::span<const std::byte> bytes, proto::Chunk& chunk);
  // Reports that sending `chunk` blocked for `duration`.
  void RecordSend(const proto::Chunk& chunk, Duration duration);

 private:
  static constexpr Duration kMaxCompressionBudget = 40ms;

  bool TryCompress(std::span<const std::byte> bytes, std::string& frame);

  std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context_{nullptr, ZSTD_freeCCtx};
  Duration compression_budget_ = kMaxCompressionBudget;
  int raw_chunk_count_ = 0;  // Chunks to send as they are before the next try.
};

class ChunkDecoder {
 public:
  // The result is valid until the next call, and while `chunk` is unchanged.
  absl::StatusOr<std::span<const std::byte>> Decode(const proto::Chunk& chunk);

 private:
  ChunkBuffer buffer_;
};

}  // namespace flockfork
