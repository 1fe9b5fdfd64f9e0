#pragma once

#include <cstdint>
#include <map>
#include <tuple>

#include "map/mergers/file_merger.h"

namespace flockfork {

// STAR's --outSJfilter options, with its defaults. The first four have one value for each motif
// class: non-canonical, GT/AG, GC/AG and AT/AC.
struct JunctionFilter {
  static constexpr size_t kMotifClassCount = 4;

  std::vector<uint64_t> min_unique_counts{3, 1, 1, 1};
  std::vector<uint64_t> min_total_counts{3, 1, 1, 1};
  std::vector<uint64_t> min_overhangs{30, 12, 12, 12};
  std::vector<uint64_t> min_distances{10, 0, 5, 10};
  std::vector<uint64_t> max_intron_lengths{50'000, 100'000, 200'000};  // For 1, 2, ... reads.
};

// Sums unfiltered SJ.out.tab files, and applies the filter to the totals.
class JunctionMerger : public FileMerger {
 public:
  // `chromosome_names` defines the order of the lines. Other names follow as they appear.
  JunctionMerger(JunctionFilter filter, const std::vector<std::string>& chromosome_names);

  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Junction {
    size_t GetMotifClass() const { return (motif + 1) / 2; }

    uint64_t chromosome_index = 0;
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t strand = 0;
    uint64_t motif = 0;
    uint64_t annotation = 0;  // 0 for a novel junction.
    uint64_t unique_count = 0;
    uint64_t multimapper_count = 0;
    uint64_t overhang = 0;
    bool has_close_neighbor = false;
  };

  size_t InternChromosome(const std::string& name);
  bool HasEnoughSupport(const Junction& junction) const;
  void MarkCloseNeighbors(std::vector<Junction*> junctions, uint64_t Junction::*position) const;

  JunctionFilter filter_;
  std::vector<std::string> chromosome_names_;
  std::map<std::string, size_t> chromosome_indexes_;
  std::map<std::tuple<uint64_t, uint64_t, uint64_t>, Junction> junctions_;
};

}  // namespace flockfork
