#pragma once

#include <cstdint>
#include <map>
#include <tuple>

#include "genomics/mergers/file_merger.h"
#include "proto/map.pb.h"

namespace flockfork {

// Sums unfiltered SJ.out.tab files, and applies the filter to the totals.
class JunctionMerger : public FileMerger {
 public:
  // The plan's chromosome_names define the order of the lines. Other names follow as they appear.
  explicit JunctionMerger(const proto::MergePlan& plan);

  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Junction {
    int GetMotifClass() const { return static_cast<int>(motif + 1) / 2; }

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

  proto::MergePlan::JunctionFilter filter_;
  std::vector<std::string> chromosome_names_;
  std::map<std::string, size_t> chromosome_indexes_;
  std::map<std::tuple<uint64_t, uint64_t, uint64_t>, Junction> junctions_;
};

}  // namespace flockfork
