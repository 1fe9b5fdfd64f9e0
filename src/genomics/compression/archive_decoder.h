#pragma once

#include <cstdint>
#include <span>

#include "genomics/compression/shared_bytes.h"

struct archive;

namespace flockfork {

inline constexpr size_t kArchiveSignatureBytes = 4;

// Returns whether a file that starts with `prefix` may be compressed for ArchiveDecoder.
bool HasArchiveSignature(std::string_view prefix);

// Decompresses zstd, bzip2 and xz with libarchive, which passes other bytes through unchanged.
class ArchiveDecoder {
 public:
  explicit ArchiveDecoder(ChunkReader read_chunk);
  ArchiveDecoder(const ArchiveDecoder&) = delete;
  ArchiveDecoder& operator=(const ArchiveDecoder&) = delete;
  ~ArchiveDecoder();

  // Fills `buffer`, and returns the text in it, which is empty at the end of the file. Returns all
  // the text that precedes a corrupt or truncated part before it returns the error.
  absl::StatusOr<std::string_view> ReadText(std::span<char> buffer);
  uint64_t GetStoredOffset() const;

  bool IsCompressed() const;

 private:
  ssize_t ReadChunk(const void** data);
  absl::Status OpenArchive();
  absl::Status FillText();
  absl::Status MakeDecodingError() const;

  ChunkReader read_chunk_;
  archive* archive_;
  SharedBytes chunk_;
  uint64_t read_byte_count_ = 0;
  absl::Status read_status_;
  absl::Status deferred_error_;
  std::string_view unread_text_;
  bool has_ended_ = false;
};

}  // namespace flockfork
