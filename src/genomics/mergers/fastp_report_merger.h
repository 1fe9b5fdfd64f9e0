#pragma once

#include <memory>

#include "genomics/mergers/file_merger.h"

namespace flockfork {

// Adds the counts of fastp's JSON reports, and derives the rates from the sums. The curves are
// means, weighted by the tasks' reads. Omits the duplication rate, which needs all reads at once.
class FastpReportMerger : public FileMerger {
 public:
  FastpReportMerger();
  ~FastpReportMerger() override;

  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

}  // namespace flockfork
