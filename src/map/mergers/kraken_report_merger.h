#pragma once

#include <cstdint>
#include <filesystem>
#include <unordered_map>

#include "map/mergers/file_merger.h"

namespace flockfork {

// Merges the six-column reports of kraken2.
class KrakenReportMerger : public FileMerger {
 public:
  // `taxonomy_path` is the database's taxo.k2d.
  explicit KrakenReportMerger(std::filesystem::path taxonomy_path)
      : taxonomy_path_(std::move(taxonomy_path)) {}

  absl::StatusOr<std::string> AddContent(std::string content) override;
  absl::StatusOr<std::string> FinishFile() override;

 private:
  struct Row {
    uint64_t clade_count = 0;
    uint64_t taxon_count = 0;
    std::string description;  // The last three columns. Empty if no task has reported the taxon.
  };

  // A record of taxo.k2d.
  struct Node {
    uint64_t parent_index;
    uint64_t first_child_index;
    uint64_t child_count;
    uint64_t name_offset;
    uint64_t rank_offset;
    uint64_t taxon_id;
    uint64_t reserved;
  };

  absl::Status LoadTaxonomy();
  const Row& GetRow(size_t node_index) const;
  void AppendClade(size_t node_index, std::string& text) const;

  std::filesystem::path taxonomy_path_;
  std::vector<Node> nodes_;
  std::unordered_map<uint64_t, Row> rows_;  // By taxon ID.
};

}  // namespace flockfork
