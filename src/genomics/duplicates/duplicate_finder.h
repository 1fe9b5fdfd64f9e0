#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <functional>

#include "genomics/alignments/run_codec.h"
#include "genomics/duplicates/signature.h"

namespace flockfork {

// Selects the best member of each set in one range of signatures, which can arrive in any order.
class DuplicateFinder {
 public:
  // Gets each duplicate that its own run has not marked, with the keys of its records.
  using DuplicateHandler = std::function<void(TemplateId, std::span<const SortKey>)>;

  // In a set with more pairs of one orientation, Picard counts none of those as optical duplicates.
  static constexpr size_t kMaxOpticalSetSize = 300'000;

  explicit DuplicateFinder(DuplicateHandler on_duplicate)
      : on_duplicate_(std::move(on_duplicate)) {}

  // Returns false if `frames` are corrupt.
  bool AddSlice(const RunSlice& slice, std::string_view frames);
  // Reports the remaining duplicates. Returns the optical duplicates and the sizes of the sets.
  proto::DuplicateCounts FinishSets(uint32_t optical_distance);

 private:
  // The pairs of a set with one value of Cluster::is_first_read_reverse.
  struct ClusterList {
    uint64_t count = 0;
    std::vector<Cluster> clusters;  // At most kMaxOpticalSetSize.
  };
  struct Set {
    SetMember best_member;
    uint32_t key_offset = 0;  // In record_keys_.
    uint32_t key_count = 0;
    std::unique_ptr<std::array<ClusterList, 2>> cluster_lists;  // If it has several pairs.
  };

  void AddSignature(const Signature& signature);
  static void AddCluster(const Cluster& cluster, Set& set);
  void ReportBestMember(const Set& set) const;

  const DuplicateHandler on_duplicate_;
  BlockDecoder decoder_;
  absl::flat_hash_map<SetKey, Set> pair_sets_;
  absl::flat_hash_map<SetKey, Set> single_read_sets_;
  std::deque<std::pair<uint64_t, uint32_t>> ends_of_pairs_;  // With their libraries' indexes.
  std::vector<SortKey> record_keys_;
};

}  // namespace flockfork
