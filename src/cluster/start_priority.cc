#include "cluster/start_priority.h"

#include <mutex>
#include <optional>

namespace flockfork {
namespace {

void AddRunningClones(int clone_count) {
  struct State {
    std::mutex mutex;
    int running_count = 0;
    std::optional<SessionPriorityBoost> boost;
  };
  static auto* const state = new State;
  const std::lock_guard lock(state->mutex);
  state->running_count += clone_count;
  if (state->running_count > 0) {
    state->boost.reset();
  } else {
    state->boost.emplace(kCloneHostNiceValue);
  }
}

}  // namespace

void RaisePriorityWhileIdle() { AddRunningClones(0); }

RunningCloneScope::RunningCloneScope() { AddRunningClones(1); }

RunningCloneScope::~RunningCloneScope() { AddRunningClones(-1); }

}  // namespace flockfork
