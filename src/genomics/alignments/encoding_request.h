// What the command asks the program flockfork-encode to do with the output of one task.
#pragma once

#include <optional>
#include <string_view>

#include "proto/map_task.pb.h"

namespace flockfork {

// The encoder reads the serialized request from this descriptor.
inline constexpr int kEncodingRequestFd = 3;
// It writes the files of read_extraction to this one, in the form of map/task_output.h.
inline constexpr int kExtractedFilesFd = 4;
// It reads the result of TakeTaggedReads from this one.
inline constexpr int kTaggedReadsFd = 5;
// It writes the EncodingSummary to this one.
inline constexpr int kSummaryFd = 6;
// In the sort step WRITE_RUNS, it appends the runs to this one.
inline constexpr int kRunFileFd = 7;
// In the step WRITE_CONTAINERS, the files of the reference's spans start at this one.
inline constexpr int kFirstReferenceFd = 8;

// The empty block that ends a BGZF file.
inline constexpr std::string_view kBgzfEndMarker(
    "\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0", 28);

// The empty container that ends a CRAM 3 file.
inline constexpr std::string_view kCramEndMarker(
    "\x0f\0\0\0\xff\xff\xff\xff\x0f\xe0\x45\x4f\x46\0\0\0\0\1\0"
    "\5\xbd\xd9\x4f\0\1\0\6\6\1\0\1\0\1\0\xee\x63\1\x4b",
    38);

using proto::EncodingRequest;
using OutputFormat = EncodingRequest::Format;
using SortStep = EncodingRequest::SortStep;
using MateSelection = EncodingRequest::MateSelection;

inline std::optional<uint64_t> GetHeaderLineCount(const EncodingRequest& request) {
  return request.has_header_line_count() ? std::optional(request.header_line_count())
                                         : std::nullopt;
}

// Returns whether the records are converted to the structure of htslib.
inline bool ParsesRecords(const EncodingRequest& request) {
  return request.format() == EncodingRequest::BAM || request.counts_flags();
}

// Returns whether the text is parsed as SAM.
inline bool IsSamRequest(const EncodingRequest& request) {
  return ParsesRecords(request) || !request.read_group_lines().empty();
}

}  // namespace flockfork
