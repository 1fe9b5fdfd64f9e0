#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "maintenance/host_context.h"
#include "store/fork_state.h"

namespace flockfork {

// Ends the forks that have lost their coordinator and that no participant takes over.
class ForkReaper {
 public:
  // After this time without a coordinator, a fork ends unless one of its hosts still runs.
  static constexpr Duration kAbandonedTimeout = 10s;
  // After this time it ends in any case.
  static constexpr Duration kTakeoverTimeout = 60s;

  explicit ForkReaper(const HostContext& context) : context_(context) {}

  // Call periodically: the timeouts count from the first pass that saw no coordinator.
  absl::Status RunPass(TimePoint now);

 private:
  struct Vacancy {
    int64_t record_revision = 0;
    TimePoint start_time;
  };

  absl::StatusOr<bool> HasLiveParticipant(const ForkState& fork);
  absl::Status EndFork(const ForkState& fork);

  const HostContext& context_;
  absl::flat_hash_map<std::string, Vacancy> vacancies_;  // Keyed by fork ID.
};

}  // namespace flockfork
