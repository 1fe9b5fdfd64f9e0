#include "genomics/sort/partition_detector.h"

#include <algorithm>

namespace flockfork {

void PartitionDetector::AddFailure(uint64_t reporter_id, uint64_t holder_id) {
  if (reporter_id == holder_id) return;
  holder_ids_.insert(holder_id);
  if (!earlier_holder_ids_.contains(holder_id)) return;
  unreachable_ids_[reporter_id].insert(holder_id);
  unreachable_ids_[holder_id].insert(reporter_id);
}

std::set<uint64_t> PartitionDetector::FinishRound() {
  // A tie selects a holder, which unlike a reporter can be dead by now.
  const auto rank_worker = [this](const auto& entry) {
    return std::pair(entry.second.size(), holder_ids_.contains(entry.first));
  };
  std::set<uint64_t> excluded_ids;
  while (!unreachable_ids_.empty()) {
    const auto worker =
        unreachable_ids_.extract(std::ranges::max_element(unreachable_ids_, {}, rank_worker));
    if (!worker.mapped().empty()) excluded_ids.insert(worker.key());
    for (const uint64_t other_id : worker.mapped())
      unreachable_ids_.at(other_id).erase(worker.key());
  }
  earlier_holder_ids_.merge(holder_ids_);
  holder_ids_.clear();
  return excluded_ids;
}

}  // namespace flockfork
