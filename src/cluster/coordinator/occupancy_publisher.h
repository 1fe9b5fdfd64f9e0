// Keeps a fork's entry in the index of active forks current, by which placement ranks the hosts.
#pragma once

#include "cluster/coordinator/coordinator_io.h"

namespace flockfork {

// A write of the fork record lists the first host of every clone there. This class rewrites the
// entry once exits or restarts have outdated it for a second, so a fork whose clones exit together
// causes no write. Not thread-safe.
class OccupancyPublisher {
 public:
  explicit OccupancyPublisher(CoordinatorIo& io) : io_(io) {}

  void PublishChanges(const ForkState& state, TimePoint now);

 private:
  CoordinatorIo& io_;
  int64_t record_revision_ = 0;
  std::vector<std::string> published_host_names_;  // At record_revision_.
  bool was_outdated_ = false;
  TimePoint next_check_time_;
};

}  // namespace flockfork
