#include "transport/wire/block.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

namespace flockfork {
namespace {

constexpr size_t kTrailerBytes = 4;
constexpr size_t kRunBytes = 6;
constexpr int kZstdLevel = 1;

// Returns the compressed size, or 0 if the result does not fit in `output`.
size_t Compress(Encoding encoding, std::span<const std::byte> input, std::span<std::byte> output) {
  if (encoding == Encoding::kLz4) {
    return LZ4_compress_default(reinterpret_cast<const char*>(input.data()),
                                reinterpret_cast<char*>(output.data()),
                                static_cast<int>(input.size()), static_cast<int>(output.size()));
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t size = ZSTD_compressCCtx(context.get(), output.data(), output.size(), input.data(),
                                        input.size(), kZstdLevel);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

// Returns whether `input` decompresses to exactly the size of `output`.
bool Decompress(Encoding encoding, std::span<const std::byte> input, std::span<std::byte> output) {
  if (encoding == Encoding::kLz4) {
    const int output_size = static_cast<int>(output.size());
    return LZ4_decompress_safe(reinterpret_cast<const char*>(input.data()),
                               reinterpret_cast<char*>(output.data()),
                               static_cast<int>(input.size()), output_size) == output_size;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(),
                             input.size()) == output.size();
}

bool ParseRuns(std::span<const std::byte> runs, uint64_t image_page_count, Block& block) {
  const size_t max_page_count =
      block.encoding == Encoding::kOffer ? kMaxOfferPageCount : kMaxDataBlockPageCount;
  block.pages.reserve(max_page_count);
  for (; !runs.empty(); runs = runs.subspan(kRunBytes)) {
    const PageRange run{LoadInteger(runs.first(4)), LoadInteger(runs.subspan(4, 2))};
    if (run.GetEnd() > image_page_count || block.pages.size() + run.page_count > max_page_count ||
        (!block.pages.empty() && run.first_page <= block.pages.back())) {
      return false;
    }
    for (PageIndex page = run.first_page; page < run.GetEnd(); ++page) block.pages.push_back(page);
  }
  return !block.pages.empty();
}

// Removes and returns the last `size` of `bytes`, which has that many.
std::span<const std::byte> TakeSuffix(std::span<const std::byte>& bytes, size_t size) {
  const auto suffix = bytes.last(size);
  bytes = bytes.first(bytes.size() - size);
  return suffix;
}

}  // namespace

ByteBuffer AllocateBlockBuffer(Encoding encoding, size_t page_count) {
  const size_t payload_bytes = encoding == Encoding::kOffer ? 0 : kPageSize;
  return ByteBuffer(page_count * (payload_bytes + sizeof(PageDigest) + kRunBytes) + kTrailerBytes);
}

ByteBuffer EncodeBlock(const Block& block, ByteBuffer buffer) {
  Encoding encoding = block.encoding;
  const std::span<std::byte> payload = buffer.Extend(block.payload.size());
  if (encoding == Encoding::kLz4 || encoding == Encoding::kZstd) {
    const size_t size = Compress(encoding, block.payload, payload);
    if (size == 0) {
      encoding = Encoding::kRaw;
    } else {
      buffer.Resize(size);
    }
  }
  if (encoding == Encoding::kRaw && block.payload.data() != payload.data()) {
    std::ranges::copy(block.payload, payload.begin());
  }
  buffer.Append(std::as_bytes(std::span(block.digests)));
  size_t run_count = 0;
  ForEachRun(block.pages, [&](PageRange run, size_t /*list_index*/) {
    StoreInteger(buffer.Extend(4), run.first_page);
    StoreInteger(buffer.Extend(2), run.page_count);
    ++run_count;
  });
  StoreInteger(buffer.Extend(2), run_count);
  StoreInteger(buffer.Extend(1), block.is_shared ? 1 : 0);
  StoreInteger(buffer.Extend(1), static_cast<uint8_t>(encoding));
  return buffer;
}

std::optional<Block> ParseBlock(std::span<const std::byte> encoded, uint64_t image_page_count) {
  if (encoded.size() < kTrailerBytes) return std::nullopt;
  const auto trailer = TakeSuffix(encoded, kTrailerBytes);
  Block block{.encoding = static_cast<Encoding>(trailer[3]),
              .is_shared = trailer[2] != std::byte{0}};
  const size_t runs_size = LoadInteger(trailer.first(2)) * kRunBytes;
  if (block.encoding > Encoding::kOffer || encoded.size() < runs_size ||
      !ParseRuns(TakeSuffix(encoded, runs_size), image_page_count, block)) {
    return std::nullopt;
  }
  const size_t digests_size = block.pages.size() * sizeof(PageDigest);
  if (encoded.size() < digests_size) return std::nullopt;
  block.digests.resize(block.pages.size());
  std::memcpy(block.digests.data(), TakeSuffix(encoded, digests_size).data(), digests_size);
  block.payload = encoded;
  if (block.encoding == Encoding::kRaw && block.payload.size() != block.pages.size() * kPageSize) {
    return std::nullopt;
  }
  return block;
}

std::optional<std::span<const std::byte>> DecodePages(const Block& block, Bytes& buffer) {
  if (block.encoding == Encoding::kRaw) return block.payload;
  buffer.resize(kMaxDataBlockPageCount * kPageSize);
  const auto pages = std::span(buffer).first(block.pages.size() * kPageSize);
  if (!Decompress(block.encoding, block.payload, pages)) return std::nullopt;
  return pages;
}

}  // namespace flockfork
