#include "transport/wire/frame.h"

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
size_t CompressPages(Encoding encoding, std::span<const std::byte> input,
                     std::span<std::byte> output) {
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
bool DecompressPages(Encoding encoding, std::span<const std::byte> input,
                     std::span<std::byte> output) {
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

bool ParseRuns(std::span<const std::byte> runs, uint64_t image_page_count, Frame& frame) {
  const size_t max_page_count =
      frame.encoding == Encoding::kOffer ? kMaxOfferPageCount : kMaxDataFramePageCount;
  frame.pages.reserve(max_page_count);
  for (; !runs.empty(); runs = runs.subspan(kRunBytes)) {
    const PageRange run{ReadLittleEndian(runs.first(4)), ReadLittleEndian(runs.subspan(4, 2))};
    if (run.GetEnd() > image_page_count || frame.pages.size() + run.page_count > max_page_count ||
        (!frame.pages.empty() && run.first_page <= frame.pages.back())) {
      return false;
    }
    for (PageIndex page = run.first_page; page < run.GetEnd(); ++page) frame.pages.push_back(page);
  }
  return !frame.pages.empty();
}

// Removes and returns the last `size` of `bytes`, which has that many.
std::span<const std::byte> TakeSuffix(std::span<const std::byte>& bytes, size_t size) {
  const auto suffix = bytes.last(size);
  bytes = bytes.first(bytes.size() - size);
  return suffix;
}

}  // namespace

ByteBuffer AllocateFrameBuffer(Encoding encoding, size_t page_count) {
  const size_t payload_bytes = encoding == Encoding::kOffer ? 0 : kPageSize;
  return ByteBuffer(page_count * (payload_bytes + sizeof(PageDigest) + kRunBytes) + kTrailerBytes);
}

ByteBuffer EncodeFrame(const Frame& frame, ByteBuffer buffer) {
  Encoding encoding = frame.encoding;
  const std::span<std::byte> payload = buffer.Extend(frame.payload.size());
  if (encoding == Encoding::kLz4 || encoding == Encoding::kZstd) {
    const size_t size = CompressPages(encoding, frame.payload, payload);
    if (size == 0) {
      encoding = Encoding::kRaw;
    } else {
      buffer.Resize(size);
    }
  }
  if (encoding == Encoding::kRaw && frame.payload.data() != payload.data()) {
    std::ranges::copy(frame.payload, payload.begin());
  }
  buffer.Append(std::as_bytes(std::span(frame.digests)));
  size_t run_count = 0;
  ForEachRun(frame.pages, [&](PageRange run, size_t /*list_index*/) {
    WriteLittleEndian(buffer.Extend(4), run.first_page);
    WriteLittleEndian(buffer.Extend(2), run.page_count);
    ++run_count;
  });
  WriteLittleEndian(buffer.Extend(2), run_count);
  WriteLittleEndian(buffer.Extend(1), frame.is_shared ? 1 : 0);
  WriteLittleEndian(buffer.Extend(1), static_cast<uint8_t>(encoding));
  return buffer;
}

std::optional<Frame> ParseFrame(std::span<const std::byte> encoded, uint64_t image_page_count) {
  if (encoded.size() < kTrailerBytes) return std::nullopt;
  const auto trailer = TakeSuffix(encoded, kTrailerBytes);
  Frame frame{.encoding = static_cast<Encoding>(trailer[3]),
              .is_shared = trailer[2] != std::byte{0}};
  const size_t runs_size = ReadLittleEndian(trailer.first(2)) * kRunBytes;
  if (frame.encoding > Encoding::kOffer || encoded.size() < runs_size ||
      !ParseRuns(TakeSuffix(encoded, runs_size), image_page_count, frame)) {
    return std::nullopt;
  }
  const size_t digests_size = frame.pages.size() * sizeof(PageDigest);
  if (encoded.size() < digests_size) return std::nullopt;
  frame.digests.resize(frame.pages.size());
  std::memcpy(frame.digests.data(), TakeSuffix(encoded, digests_size).data(), digests_size);
  frame.payload = encoded;
  if (frame.encoding == Encoding::kRaw && frame.payload.size() != frame.pages.size() * kPageSize) {
    return std::nullopt;
  }
  return frame;
}

std::optional<std::span<const std::byte>> DecodePages(const Frame& frame, Bytes& buffer) {
  if (frame.encoding == Encoding::kRaw) return frame.payload;
  buffer.resize(kMaxDataFramePageCount * kPageSize);
  const auto pages = std::span(buffer).first(frame.pages.size() * kPageSize);
  if (!DecompressPages(frame.encoding, frame.payload, pages)) return std::nullopt;
  return pages;
}

}  // namespace flockfork
