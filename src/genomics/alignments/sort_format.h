// The structures that the command, the workers and flockfork-encode exchange during a sort. All of
// them belong to one installation, so the structures are copied in their memory layout.
#pragma once

#include <isa-l.h>

#include <algorithm>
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

// A run has one key sample for this many uncompressed bytes.
inline constexpr uint64_t kSampleIntervalBytes = 256 << 10;

// The start of a run file.
struct RunFileHeader {
  uint64_t file_id = 0;  // Random.
  uint64_t min_free_disk_bytes = 0;
};

inline constexpr char kCloneSpoolError[] =
    "--sort cannot write to TMPDIR or /var/tmp on a clone's host";

// A run is a sorted part of one task's records. In a run file, it is an array of RunBlock followed
// by one zstd frame for each block.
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

struct RunLocation {
  uint64_t file_id = 0;
  uint64_t offset = 0;
  uint64_t block_count = 0;
};

// The records of a run with begin_key <= key < end_key.
struct RunSlice {
  uint32_t clone_id = 0;
  uint32_t run_index = 0;  // Orders records with equal keys.
  RunLocation location;
  SortKey begin_key = 0;
  SortKey end_key = 0;
};

// In the input of a merge, it precedes the frames of the blocks that overlap `slice`.
struct SliceHeader {
  RunSlice slice;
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

// In the following structures, VisitFields lists the fields in their serialized order.

// Follows the BGZF data in the output of an alignment task.
struct RunSummary {
  std::vector<RunLocation> runs;
  std::vector<SortKey> samples;
  uint64_t checksum = 0;  // Of the records' names, flags and keys, in any order.

  void VisitFields(auto visit) { visit(runs), visit(samples), visit(checksum); }
};

// Follows the encoding request in the input of a range task.
struct RangeRequest {
  std::vector<RunSlice> slices;
  uint64_t timeout_ms = 0;
  uint64_t round_index = 0;  // Each recovery of lost runs starts a round.

  void VisitFields(auto visit) { visit(slices), visit(timeout_ms), visit(round_index); }
};

// Follows the BGZF data in the output of a range task.
struct RangeSummary {
  std::vector<IndexEntry> index_entries;  // With offsets from the start of the range.
  std::vector<uint64_t> lost_file_ids;    // If there are any, the range has not been merged.
  uint64_t checksum = 0;  // As in RunSummary. The sums over all ranges and all tasks are equal.
  uint64_t reporter_file_id =
      0;  // That of the task's worker, if it could not fetch the lost files.

  void VisitFields(auto visit) {
    visit(index_entries), visit(lost_file_ids), visit(checksum), visit(reporter_file_id);
  }
};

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

// A trailer has the size and the bytes of each field, and then the total size of these.
std::string SerializeTrailer(auto trailer) {
  std::string bytes;
  trailer.VisitFields([&bytes](const auto& field) {
    bytes.append(ViewBytes(ViewBytes(field).size())).append(ViewBytes(field));
  });
  bytes += ViewBytes(bytes.size());
  return bytes;
}

// Removes the trailer from the end of `bytes`.
template <typename Trailer>
absl::StatusOr<Trailer> TakeTrailer(std::string_view& bytes) {
  const size_t end_offset = bytes.size() - std::min(bytes.size(), sizeof(size_t));
  size_t field_bytes = SIZE_MAX;
  CopyBytes(bytes.substr(end_offset), field_bytes);
  if (field_bytes > end_offset) {
    return absl::DataLossError(
        absl::StrCat("a sort message of ", bytes.size(), " bytes has no valid trailer"));
  }
  std::string_view fields = bytes.substr(end_offset - field_bytes, field_bytes);
  bytes = bytes.substr(0, end_offset - field_bytes);
  Trailer trailer;
  trailer.VisitFields(
      [&fields](auto& field) { CopyBytes(TakePrefix(fields, TakeValue<size_t>(fields)), field); });
  return trailer;
}

}  // namespace flockfork
