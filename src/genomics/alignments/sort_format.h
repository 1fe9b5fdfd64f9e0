// The binary layouts of sorted runs, and of the input of the index builder. proto/map_output.proto
// has the messages of a sort.
#pragma once

#include <isa-l.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_io.h"

namespace flockfork {

// The reference, position and strand of a record, in the order of `samtools sort`. It is less than
// UINT64_MAX.
using SortKey = uint64_t;

// Returns the key in (low_key, high_key] with the most trailing zeros. Blocks and large ranges end
// at such keys, so that few blocks overlap two ranges. See journal/sort-shuffle.md.
inline SortKey FindAlignedKey(SortKey low_key, SortKey high_key) {
  return high_key & -std::bit_floor(low_key ^ high_key);
}

// A run has one key sample for this many uncompressed bytes.
inline constexpr uint64_t kSampleIntervalBytes = 256 << 10;

inline constexpr char kSortFileError[] =
    "--sort cannot write to the data_directory of a clone's host";

// Turns the failure to write a file of the sort into Unavailable: another host can have space.
inline absl::Status CheckSortFile(const absl::Status& status) {
  return status.ok() ? status
                     : absl::UnavailableError(AddContext(status, kSortFileError).message());
}

// A run is a sorted part of one task's records. In the task's job file, it is an array of RunBlock
// followed by one zstd frame for each block.
struct RunBlock {
  SortKey first_key = 0;
  SortKey last_key = 0;
  uint64_t begin_offset = 0;  // Of the frame, from the end of the array.
  uint64_t end_offset = 0;
  uint64_t checksum = 0;  // Of the other fields. The frame has its own.

  uint64_t ComputeChecksum() const {
    return crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(this),
                           sizeof *this - sizeof checksum);
  }
};

// The records of a run with begin_key <= key < end_key.
struct RunSlice {
  uint64_t rank = 0;  // Orders records with equal keys.
  SortKey begin_key = 0;
  SortKey end_key = 0;
  // The frames of the blocks that overlap those keys.
  uint64_t file_id = 0;
  uint64_t offset = 0;
  uint64_t frame_bytes = 0;
};

// Consecutive records that begin in one index window and end in one, and so are equal for an index.
struct IndexEntry {
  int64_t reference_id = 0;
  int64_t begin_position = 0;
  int64_t end_position = 0;
  uint64_t end_offset = 0;  // The BGZF virtual offset after the last record.
  uint32_t mapped_count = 0;
  uint32_t unmapped_count = 0;
};

inline constexpr int kVirtualOffsetShift = 16;

template <typename Value>
std::string_view ViewBytes(const Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <typename Value>
std::string_view ViewBytes(const std::vector<Value>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)};
}

// The inverses of ViewBytes. They copy no more than `bytes` has.
template <typename Value>
void CopyBytes(std::string_view bytes, Value& value) {
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
}

template <typename Value>
void CopyBytes(std::string_view bytes, std::vector<Value>& values) {
  values.resize(bytes.size() / sizeof(Value));
  bytes.copy(reinterpret_cast<char*>(values.data()), values.size() * sizeof(Value));
}

// Removes up to `size` bytes from the start of `bytes` and returns them.
inline std::string_view TakePrefix(std::string_view& bytes, size_t size) {
  const std::string_view prefix = bytes.substr(0, size);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

template <typename Value>
Value TakeValue(std::string_view& bytes) {
  Value value{};
  CopyBytes(TakePrefix(bytes, sizeof value), value);
  return value;
}

template <typename Value>
absl::StatusOr<Value> ReadValueAt(int fd, uint64_t offset) {
  Value value{};
  FF_ASSIGN_OR_RETURN(const size_t byte_count,
                      ReadFullyAt(fd, offset, std::as_writable_bytes(std::span(&value, 1))));
  if (byte_count == sizeof value) return value;
  return absl::DataLossError(absl::StrCat("a file of --sort is truncated at offset ", offset));
}

}  // namespace flockfork
