#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "map/input/input_file.h"
#include "map/input/line_reader.h"

namespace flockfork {

inline constexpr size_t kMaxInputCount = 2;

// The consecutive records of one input file that one clone gets. Trivially copyable, because it
// travels in a message.
struct Slice {
  FileVersion file_version;
  InputPosition start;
  uint64_t first_record_index = 0;
  uint64_t record_count = 0;
  uint64_t end_decoded_offset = 0;
  uint64_t end_raw_offset = 0;  // Reading the slice needs the stored bytes up to here.
};

// Receives whole records, and the number of records in all calls so far.
using SliceTextConsumer = std::function<absl::Status(std::string_view text, uint64_t record_count)>;

// Passes the normalized text of `slice` to `consume`. The last call follows a check that the
// records ended where the planner saw them end. `path` is used in errors.
// The last call of `consume` gets only the last record.
absl::Status ReadSlice(const std::string& path, const RawReader& read_raw, const Slice& slice,
                       const SliceTextConsumer& consume);

}  // namespace flockfork
