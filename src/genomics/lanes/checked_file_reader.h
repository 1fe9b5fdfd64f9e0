#pragma once

#include <absl/base/call_once.h>

#include <span>
#include <vector>

#include "base/status.h"

namespace flockfork {

absl::Status MakeModifiedFileError();

// A write through a mapping sets no timestamp if its page is dirty, or on a file system in memory.
// From its construction on, each such write either sets the modification time, or fails the reads
// of its block. Thread-safe.
class CheckedFileReader {
 public:
  // `fd` is open for reading, is shared with no other process, and outlives this object.
  CheckedFileReader(int fd, uint64_t size_bytes);

  // Works as LaneFile::ReadRange.
  absl::StatusOr<size_t> ReadRange(uint64_t offset, std::span<char> buffer) const;
  // Fails if a read of any block would.
  absl::Status CheckAllBlocks() const;

 private:
  absl::Status StartOnce() const;
  absl::Status Start() const;
  // Resizes `block`, and returns its checksum.
  absl::StatusOr<uint64_t> ReadBlock(size_t block_index, std::vector<char>& block) const;
  absl::Status ReadUnchangedBlock(size_t block_index, std::vector<char>& block) const;

  const int fd_;
  const uint64_t size_bytes_;
  mutable absl::once_flag once_;
  mutable absl::Status start_status_;
  mutable std::vector<uint64_t> checksums_;  // Empty unless the file system is in memory.
};

}  // namespace flockfork
