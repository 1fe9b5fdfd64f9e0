#pragma once

#include <cstdint>
#include <map>

#include "genomics/mergers/file_merger.h"

namespace flockfork {

// Merges the alignment summaries of bowtie2 and hisat2, also those of --new-summary. Text before
// and after a summary is ignored.
class SummaryMerger : public FileMerger {
 public:
  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Line {
    std::string text;  // With placeholders for the numbers.
    uint64_t count = 0;
  };

  // By section and index in the section. A task can lack the section on pairs or on unpaired reads.
  std::map<std::pair<int, size_t>, Line> lines_;
};

}  // namespace flockfork
