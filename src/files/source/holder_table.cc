#include "files/source/holder_table.h"

namespace flockfork {

std::optional<proto::HostReference> HolderTable::AssignHolder(const std::string& digest,
                                                              const proto::HostReference& requester,
                                                              TimePoint now) {
  constexpr size_t kMaxAssignmentCount = size_t{1} << 22;
  if (++assignment_count_ % kMaxAssignmentCount == 0) host_indexes_by_digest_.clear();
  const auto [entry, is_new] =
      host_indexes_by_incarnation_.try_emplace(requester.incarnation(), hosts_.size());
  if (is_new) hosts_.push_back({requester});
  const uint32_t requester_index = entry->second;
  std::optional<TimePoint>& exclusion_time = hosts_[requester_index].exclusion_time;
  if (exclusion_time.has_value() && now >= *exclusion_time + kExclusionDuration) {
    exclusion_time.reset();
  }

  std::vector<uint32_t>& indexes = host_indexes_by_digest_[digest];
  std::erase_if(indexes, [&](uint32_t index) { return hosts_[index].exclusion_time.has_value(); });
  // A host keeps its position, so that it never waits for one that waits for it.
  const size_t position = std::ranges::find(indexes, requester_index) - indexes.begin();
  if (position == indexes.size()) indexes.push_back(requester_index);
  if (position == 0) return std::nullopt;
  return hosts_[indexes[(position - 1) / 2]].reference;
}

void HolderTable::ExcludeHost(const std::string& name, TimePoint now) {
  for (Host& host : hosts_) {
    if (host.reference.name() == name) host.exclusion_time = now;
  }
}

}  // namespace flockfork
