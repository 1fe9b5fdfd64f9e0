// Implements --un, --al and --no-unal instead of the wrapper script of bowtie2 or hisat2, which
// cannot read the output of the tasks.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

inline constexpr uint32_t kUnalignedFlag = 0x4;

// Fields of proto::MergePlan, for the clones, which link no protobuf.
struct ReadExtraction {
  struct File {
    std::string path;
    uint32_t flag_mask = 0;
    uint32_t flags = 0;
    bool is_compressed = false;
  };

  bool IsEnabled() const { return !files.empty() || omits_unaligned_records; }

  std::vector<File> files;
  bool omits_unaligned_records = false;
};

struct ExtractedReads {
  std::string sam;
  std::map<std::string, std::string> contents_by_path;
};

// In `task_output`, the original read follows each SAM record, as with --passthrough.
absl::StatusOr<ExtractedReads> ExtractReads(const ReadExtraction& extraction,
                                            absl::string_view task_output);

}  // namespace flockfork
