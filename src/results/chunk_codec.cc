#include "results/chunk_codec.h"

#include "base/status.h"

namespace flockfork {
namespace {

constexpr int kCompressionLevel = 1;
constexpr size_t kMinCompressedChunkBytes = 32 << 10;
constexpr int kRawChunksAfterFailure = 32;
// The processor time that gRPC and TLS need for a byte. Only the excess is a wait for the link.
constexpr Duration kSendTimePerByte = 2ns;
// Compression overlaps with the transmission of buffered data, so a short wait justifies more.
constexpr int kBudgetPerWait = 4;

}  // namespace

void ChunkEncoder::Encode(std::span<const std::byte> bytes, proto::Chunk& chunk) {
  chunk.set_is_compressed(TryCompress(bytes, *chunk.mutable_data()));
  if (!chunk.is_compressed()) {
    chunk.mutable_data()->assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
}

bool ChunkEncoder::TryCompress(std::span<const std::byte> bytes, std::string& frame) {
  if (bytes.size() < kMinCompressedChunkBytes || compression_budget_ <= 0s) return false;
  if (raw_chunk_count_ > 0) {
    --raw_chunk_count_;
    return false;
  }
  const TimePoint start_time = Clock::now();
  if (context_ == nullptr) context_.reset(ZSTD_createCCtx());
  frame.resize(bytes.size() * 7 / 8);  // A frame that saves less does not fit, and fails.
  const size_t frame_bytes = ZSTD_compressCCtx(context_.get(), frame.data(), frame.size(),
                                               bytes.data(), bytes.size(), kCompressionLevel);
  compression_budget_ -= Clock::now() - start_time;
  if (ZSTD_isError(frame_bytes) != 0) {
    raw_chunk_count_ = kRawChunksAfterFailure;
    return false;
  }
  frame.resize(frame_bytes);
  return true;
}

void ChunkEncoder::RecordSend(const proto::Chunk& chunk, Duration duration) {
  const Duration wait = duration - static_cast<int64_t>(chunk.data().size()) * kSendTimePerByte;
  if (wait <= 0s) return;
  compression_budget_ =
      std::min(kMaxCompressionBudget, compression_budget_ + kBudgetPerWait * wait);
}

absl::StatusOr<std::span<const std::byte>> ChunkDecoder::Decode(const proto::Chunk& chunk) {
  const std::span<const std::byte> data = std::as_bytes(std::span(chunk.data()));
  if (data.size() > kChunkBytes) {
    return absl::DataLossError(absl::StrCat("a chunk of ", data.size(), " bytes is too large"));
  }
  if (!chunk.is_compressed()) return data;
  const std::span<std::byte> bytes = buffer_.GetBytes();
  const size_t size = ZSTD_decompress(bytes.data(), bytes.size(), data.data(), data.size());
  if (ZSTD_isError(size) != 0) {
    return absl::DataLossError(absl::StrCat("corrupt chunk: ", ZSTD_getErrorName(size)));
  }
  return bytes.first(size);
}

}  // namespace flockfork
