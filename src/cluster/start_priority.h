// A start takes little CPU time and has a deadline, so it runs ahead of other sessions on the
// machine: parents, and the page delivery of other daemons. See journal/pool-scale.md.
#pragma once

#include "base/session_priority.h"

namespace flockfork {

// The coordinator does serially for all clones what each host does for one.
inline constexpr int kCoordinatorNiceValue = -20;
inline constexpr int kCloneHostNiceValue = -10;

// Raises the daemon's priority for whenever no RunningCloneScope exists. The TLS handshake of a
// start precedes any call that could raise it.
void RaisePriorityWhileIdle();

// Marks a clone whose pages the daemon is fetching. Instances may exist on any thread.
class RunningCloneScope {
 public:
  RunningCloneScope();
  RunningCloneScope(const RunningCloneScope&) = delete;
  RunningCloneScope& operator=(const RunningCloneScope&) = delete;
  ~RunningCloneScope();
};

}  // namespace flockfork
