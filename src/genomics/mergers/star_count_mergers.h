#pragma once

#include <array>
#include <map>

#include "base/time.h"
#include "genomics/mergers/file_merger.h"

namespace flockfork {

// Sums the columns of STAR's ReadsPerGene.out.tab.
class GeneCountMerger : public FileMerger {
 public:
  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Row {
    std::string name;
    std::array<uint64_t, 3> counts{};
  };

  std::vector<Row> rows_;
};

// Merges STAR's Log.final.out. Counts and percentages of reads are exact. STAR prints no numerator
// for average lengths and rates per base, so these are weighted means of its rounded values.
class StarLogMerger : public FileMerger {
 public:
  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Statistic {
    double sum = 0;
    double weight = 0;
  };

  std::string FormatValue(const std::string& label, double previous_sum) const;

  std::string first_content_;
  TimePoint first_content_time_;
  double read_count_ = 0;
  std::map<std::string, Statistic> statistics_;  // By label.
};

}  // namespace flockfork
