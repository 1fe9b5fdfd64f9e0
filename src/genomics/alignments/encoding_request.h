// What the command asks the program flockfork-encode to do with the output of one task.
#pragma once

#include "proto/map_task.pb.h"

namespace flockfork {

// The encoder reads the serialized request from this descriptor.
inline constexpr int kEncodingRequestFd = 3;
// It writes the files of read_extraction to this one, in the form of map/task_output.h.
inline constexpr int kExtractedFilesFd = 4;
// It reads the result of TakeTaggedReads from this one.
inline constexpr int kTaggedReadsFd = 5;
// In the sort step WRITE_RUNS, it appends the runs to this one.
inline constexpr int kRunFileFd = 6;

using proto::EncodingRequest;
using OutputFormat = EncodingRequest::Format;
using SortStep = EncodingRequest::SortStep;
using MateSelection = EncodingRequest::MateSelection;

// Returns whether the text is parsed as SAM.
inline bool IsSamRequest(const EncodingRequest& request) {
  return request.format() == EncodingRequest::BAM || !request.read_group_lines().empty();
}

}  // namespace flockfork
