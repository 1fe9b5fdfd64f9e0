#pragma once

#include <span>

#include "genomics/compression/shared_bytes.h"

namespace flockfork {

// Works as LaneFile::ReadRange.
using RangeReader = std::function<absl::StatusOr<size_t>(uint64_t offset, std::span<char> buffer)>;

// The range of a regular file of which a buffer is a copy. It is the deleter of the buffer's owner,
// so that every part of the buffer refers to it.
struct FileOrigin {
  SharedBytes buffer;
  RangeReader read_range;
  uint64_t offset = 0;

  void operator()(const void* /*data*/) const {}
  uint64_t GetFileOffset(std::string_view part) const {
    return offset + (part.data() - buffer.bytes.data());
  }
};

// Returns origin.buffer with an owner for which FindFileOrigin succeeds.
inline SharedBytes AttachFileOrigin(FileOrigin origin) {
  const std::string_view bytes = origin.buffer.bytes;
  return {bytes, std::shared_ptr<const void>(bytes.data(), std::move(origin))};
}

// Returns null if the bytes of `owner` cannot be read again.
inline const FileOrigin* FindFileOrigin(const std::shared_ptr<const void>& owner) {
  return std::get_deleter<FileOrigin>(owner);
}

}  // namespace flockfork
