#include "cluster/coordinator/occupancy_publisher.h"

#include <utility>

namespace flockfork {
namespace {

constexpr Duration kCheckInterval = 1s;

std::vector<std::string> ListOccupiedHosts(const ForkState& state) {
  std::vector<std::string> host_names;
  for (const proto::MemberRecord& clone : std::span(state.members).subspan(1)) {
    if (clone.has_host() && !clone.has_exited()) host_names.push_back(clone.host().name());
  }
  return host_names;
}

}  // namespace

void OccupancyPublisher::PublishChanges(const ForkState& state, TimePoint now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  if (std::exchange(record_revision_, state.record_revision) != state.record_revision) {
    published_host_names_ = ListOccupiedHosts(MakeInitialState(state.record, record_revision_));
  }
  const std::vector<std::string> host_names = ListOccupiedHosts(state);
  const bool is_outdated = host_names != published_host_names_;
  if (!std::exchange(was_outdated_, is_outdated) || !is_outdated) return;
  next_check_time_ = TimePoint::max();
  io_.WriteOccupiedHosts(state, host_names,
                         [this, host_names](const absl::Status& status, TimePoint finish_time) {
                           if (status.ok()) published_host_names_ = host_names;
                           next_check_time_ = finish_time + kCheckInterval;
                         });
}

}  // namespace flockfork
