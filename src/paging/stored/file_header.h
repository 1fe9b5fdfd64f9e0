// A protobuf message at the start of a file, with a format version and a digest.
#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "transport/page_digest.h"

namespace flockfork {

// Reads like pread(2), but is short only at the end of the file. Must be thread-safe.
using ReadAtFunction = std::function<absl::StatusOr<size_t>(uint64_t, std::span<std::byte>)>;

struct FileFormat {
  std::array<char, 8> magic{};
  uint64_t version = 0;
};

struct HeaderExtent {
  uint64_t size_bytes = 0;  // A multiple of kPageSize.
  PageDigest digest{};      // SHA-256 of the serialized message.
};

struct EncodedHeader {
  std::vector<std::byte> bytes;
  HeaderExtent extent;
};

EncodedHeader EncodeFileHeader(FileFormat format, const google::protobuf::MessageLite& message);

// Returns DataLoss if the header is damaged, and FailedPrecondition for another version.
absl::StatusOr<HeaderExtent> ReadFileHeader(FileFormat format, const ReadAtFunction& read_at,
                                            google::protobuf::MessageLite& message);

// Returns DataLoss if the file ends before `destination` is full.
absl::Status ReadExactly(const ReadAtFunction& read_at, uint64_t offset,
                         std::span<std::byte> destination);

}  // namespace flockfork
