#include "transport/block.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>

namespace flockfork {
namespace {

constexpr size_t kBlockHeaderBytes = 4;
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

}  // namespace

Bytes EncodeBlock(const Block& block) {
  Bytes encoded(kBlockHeaderBytes);
  encoded.reserve(kBlockHeaderBytes + block.pages.size() * (kRunBytes + sizeof(PageDigest)) +
                  block.payload.size());
  ForEachRun(block.pages, [&](PageRange run, size_t /*list_index*/) {
    AppendInteger(encoded, run.first_page, 4);
    AppendInteger(encoded, run.page_count, 2);
  });
  StoreInteger(std::span(encoded).subspan(2, 2), (encoded.size() - kBlockHeaderBytes) / kRunBytes);
  AppendBytes(encoded, std::as_bytes(std::span(block.digests)));

  Encoding encoding = block.encoding;
  if (encoding == Encoding::kLz4 || encoding == Encoding::kZstd) {
    const size_t prefix_size = encoded.size();
    encoded.resize(prefix_size + block.payload.size());
    const size_t size = Compress(encoding, block.payload, std::span(encoded).subspan(prefix_size));
    encoded.resize(prefix_size + size);
    if (size == 0) encoding = Encoding::kRaw;
  }
  if (encoding == Encoding::kRaw) AppendBytes(encoded, block.payload);
  encoded[0] = static_cast<std::byte>(encoding);
  encoded[1] = static_cast<std::byte>(block.is_shared);
  return encoded;
}

std::optional<Block> ParseBlock(std::span<const std::byte> encoded, uint64_t image_page_count) {
  if (encoded.size() < kBlockHeaderBytes) return std::nullopt;
  Block block{.encoding = static_cast<Encoding>(encoded[0]),
              .is_shared = encoded[1] != std::byte{0}};
  const size_t runs_size = LoadInteger(encoded.subspan(2, 2)) * kRunBytes;
  encoded = encoded.subspan(kBlockHeaderBytes);
  if (block.encoding > Encoding::kOffer || encoded.size() < runs_size ||
      !ParseRuns(encoded.first(runs_size), image_page_count, block)) {
    return std::nullopt;
  }
  const size_t digests_size = block.pages.size() * sizeof(PageDigest);
  if (encoded.size() < runs_size + digests_size) return std::nullopt;
  block.digests.resize(block.pages.size());
  std::memcpy(block.digests.data(), &encoded[runs_size], digests_size);
  block.payload = encoded.subspan(runs_size + digests_size);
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

std::optional<FragmentHeader> FragmentHeader::Parse(std::span<const std::byte> plaintext) {
  if (plaintext.size() < kSize) return std::nullopt;
  const FragmentHeader header{
      .index = static_cast<uint32_t>(plaintext[0]),
      .count = static_cast<uint32_t>(plaintext[1]),
      .block_bytes = static_cast<uint32_t>(LoadInteger(plaintext.subspan(2, 3)))};
  if (header.index >= header.count || header.block_bytes > kMaxBlockBytes ||
      header.GetOffset() >= header.block_bytes || header.GetLength() != plaintext.size() - kSize) {
    return std::nullopt;
  }
  return header;
}

void FragmentHeader::Write(std::span<std::byte> plaintext) const {
  plaintext[0] = static_cast<std::byte>(index);
  plaintext[1] = static_cast<std::byte>(count);
  StoreInteger(plaintext.subspan(2, 3), block_bytes);
}

}  // namespace flockfork
