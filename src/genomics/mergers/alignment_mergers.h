// Mergers for unsorted alignments. They keep the header of the first task.
#pragma once

#include <optional>

#include "genomics/mergers/file_merger.h"

namespace flockfork {

class SamMerger : public FileMerger {
 public:
  absl::StatusOr<std::string> AddContent(std::string content) override;

 private:
  std::optional<std::string> header_;
};

// Joins BGZF blocks without recompression, so the header must end at a block boundary.
class BamMerger : public FileMerger {
 public:
  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override { return end_marker_; }

 private:
  std::string header_blocks_;
  std::string end_marker_;
};

}  // namespace flockfork
