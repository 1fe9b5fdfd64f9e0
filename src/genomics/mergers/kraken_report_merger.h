#pragma once

#include <cstdint>
#include <filesystem>
#include <unordered_map>

#include "genomics/mergers/file_merger.h"
#include "proto/map.pb.h"

namespace flockfork {

// `path` is a database's taxo.k2d.
absl::Status ReadTaxonomy(const std::filesystem::path& path, proto::MergePlan::Taxonomy& taxonomy);

// Merges the six-column reports of kraken2.
class KrakenReportMerger : public FileMerger {
 public:
  explicit KrakenReportMerger(proto::MergePlan::Taxonomy taxonomy)
      : taxonomy_(std::move(taxonomy)) {}

  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Row {
    uint64_t clade_count = 0;
    uint64_t taxon_count = 0;
    std::string description;  // The last three columns. Empty if no task has reported the taxon.
  };

  const Row& GetRow(int node_index) const;
  void AppendClade(int node_index, std::string& text) const;

  proto::MergePlan::Taxonomy taxonomy_;
  std::unordered_map<uint64_t, Row> rows_;  // By taxon ID.
};

}  // namespace flockfork
