#include "genomics/duplicates/duplicate_finder.h"

namespace flockfork {

bool DuplicateFinder::AddSlice(const RunSlice& slice, std::string_view frames) {
  Signature signature;
  for (std::string block; !frames.empty();) {
    if (!decoder_.TakeBlock(frames, block)) return false;
    for (std::string_view bytes = block; !bytes.empty();) {
      TakeSignature(bytes, signature);
      const SortKey key = signature.key.ComputeSortKey();
      if (key >= slice.end_key) return true;
      if (key < slice.begin_key) continue;
      if (signature.is_end_of_pair) {
        ends_of_pairs_.emplace_back(signature.key.first_end, signature.key.library_index);
        continue;
      }
      signature.best_member.template_id = MakeTemplateId(slice, signature.best_member.template_id);
      AddSignature(signature);
    }
  }
  return true;
}

void DuplicateFinder::AddSignature(const Signature& signature) {
  const bool is_pair = signature.key.IsPair();
  const auto [entry, is_new] =
      (is_pair ? pair_sets_ : single_read_sets_).try_emplace(signature.key);
  Set& set = entry->second;
  if (is_pair && (!is_new || !signature.other_clusters.empty())) {
    if (!is_new && set.cluster_lists == nullptr) AddCluster(set.best_member.cluster, set);
    AddCluster(signature.best_member.cluster, set);
    for (const Cluster& cluster : signature.other_clusters) AddCluster(cluster, set);
  }
  if (!is_new && !signature.best_member.IsBetterThan(set.best_member)) {
    return on_duplicate_(signature.best_member.template_id, signature.record_keys);
  }
  if (!is_new) ReportBestMember(set);
  set.best_member = signature.best_member;
  set.key_offset = record_keys_.size();
  set.key_count = signature.record_keys.size();
  record_keys_.insert(record_keys_.end(), signature.record_keys.begin(),
                      signature.record_keys.end());
}

void DuplicateFinder::AddCluster(const Cluster& cluster, Set& set) {
  if (set.cluster_lists == nullptr) {
    set.cluster_lists = std::make_unique<std::array<ClusterList, 2>>();
  }
  ClusterList& list = (*set.cluster_lists)[cluster.is_first_read_reverse];
  if (++list.count <= kMaxOpticalSetSize) list.clusters.push_back(cluster);
}

void DuplicateFinder::ReportBestMember(const Set& set) const {
  on_duplicate_(set.best_member.template_id,
                std::span(record_keys_).subspan(set.key_offset, set.key_count));
}

proto::DuplicateCounts DuplicateFinder::FinishSets(uint32_t optical_distance) {
  for (const auto& [end, library_index] : ends_of_pairs_) {
    const auto entry = single_read_sets_.extract(SetKey{end, SetKey::kNoEnd, library_index});
    if (!entry.empty()) ReportBestMember(entry.mapped());
  }
  proto::DuplicateCounts counts;
  for (const auto& [key, set] : pair_sets_) {
    uint64_t pair_count = set.cluster_lists == nullptr ? 1 : 0;
    uint64_t optical_count = 0;
    if (set.cluster_lists != nullptr) {
      for (ClusterList& list : *set.cluster_lists) {
        pair_count += list.count;
        if (list.count < 2 || list.count > kMaxOpticalSetSize) continue;
        optical_count += CountOpticalDuplicates(list.clusters, optical_distance);
      }
    }
    ++(*counts.mutable_all_sets())[pair_count];
    ++(*counts.mutable_non_optical_sets())[pair_count - optical_count];
    if (optical_count == 0) continue;
    ++(*counts.mutable_optical_sets())[optical_count + 1];
    (*counts.mutable_optical_duplicates())[key.library_index] += optical_count;
  }
  return counts;
}

}  // namespace flockfork
