// Compression of the fields of messages. Empty bytes have an empty frame.
#pragma once

#include <zstd.h>

#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

inline std::string CompressZstdFrame(std::string_view bytes) {
  if (bytes.empty()) return "";
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t frame_bytes =
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), /*compressionLevel=*/1);
  FF_CHECK(ZSTD_isError(frame_bytes) == 0);
  return frame.substr(0, frame_bytes);
}

inline absl::StatusOr<std::string> DecompressZstdFrame(std::string_view frame, size_t max_bytes) {
  if (frame.empty()) return "";
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes <= max_bytes) {
    std::string bytes(size_bytes, '\0');
    if (ZSTD_decompress(bytes.data(), size_bytes, frame.data(), frame.size()) == size_bytes) {
      return bytes;
    }
  }
  return absl::InternalError("a message about the input has a corrupt zstd frame");
}

}  // namespace flockfork
