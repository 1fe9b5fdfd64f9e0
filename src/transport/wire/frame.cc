#include "transport/wire/frame.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "transport/wire/byte_planes.h"

namespace flockfork {
namespace {

constexpr size_t kTrailerBytes = 4;
constexpr size_t kRunBytes = 6;
constexpr int kZstdLevel = 1;

using ZstdCompressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

std::span<std::byte> GetPlaneBuffer(size_t size_bytes) {
  thread_local ByteBuffer buffer(kMaxDataFramePageCount * kPageSize);
  return buffer.GetSpareBytes().first(size_bytes);
}

// Planes have few matches other than runs, so the search for them is minimal.
ZstdCompressor CreatePlaneCompressor() {
  ZstdCompressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kZstdLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 8);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  return context;
}

// Each plane is a zstd block of its own, and so has its own Huffman table.
size_t CompressBytePlanes(std::span<const std::byte> input, std::span<std::byte> output) {
  thread_local const ZstdCompressor context = CreatePlaneCompressor();
  const std::span<std::byte> planes = GetPlaneBuffer(input.size());
  SplitBytePlanes(input, planes);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), planes.size());
  ZSTD_outBuffer destination{output.data(), output.size(), 0};
  for (ZSTD_inBuffer source{planes.data(), 0, 0}; source.size < planes.size();) {
    source.size += planes.size() / kBytePlaneCount;
    const ZSTD_EndDirective directive = source.size < planes.size() ? ZSTD_e_flush : ZSTD_e_end;
    if (ZSTD_compressStream2(context.get(), &destination, &source, directive) != 0) return 0;
  }
  return destination.pos;
}

// Returns the compressed size, or 0 if the result does not fit in `output`.
size_t CompressPages(Encoding encoding, std::span<const std::byte> input,
                     std::span<std::byte> output) {
  if (encoding == Encoding::kLz4) {
    return LZ4_compress_default(reinterpret_cast<const char*>(input.data()),
                                reinterpret_cast<char*>(output.data()),
                                static_cast<int>(input.size()), static_cast<int>(output.size()));
  }
  if (encoding == Encoding::kZstdPlanes) return CompressBytePlanes(input, output);
  thread_local const ZstdCompressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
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
  const bool has_planes = encoding == Encoding::kZstdPlanes;
  const std::span<std::byte> destination = has_planes ? GetPlaneBuffer(output.size()) : output;
  if (ZSTD_decompressDCtx(context.get(), destination.data(), destination.size(), input.data(),
                          input.size()) != output.size()) {
    return false;
  }
  if (has_planes) MergeBytePlanes(destination, output);
  return true;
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
    if (encoding == Encoding::kZstd && IsWordArray(frame.payload)) encoding = Encoding::kZstdPlanes;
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
  if (frame.encoding > Encoding::kZstdPlanes || encoded.size() < runs_size ||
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
