// Implements --un, --al and --no-unal instead of the wrapper script of bowtie2 or hisat2, which
// cannot read the output of the tasks.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/map_task.pb.h"

namespace flockfork {

inline constexpr uint32_t kUnalignedFlag = 0x4;

struct ExtractedReads {
  std::string sam;
  std::map<std::string, std::string> contents_by_path;
};

// In `task_output`, the original read follows each SAM record, as with --passthrough.
absl::StatusOr<ExtractedReads> ExtractReads(const proto::ReadExtraction& extraction,
                                            absl::string_view task_output);

}  // namespace flockfork
