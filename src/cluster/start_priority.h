// A start takes little CPU time and has a deadline, so it runs ahead of other sessions on the
// machine: parents, and the page delivery of other daemons. See journal/pool-scale.md.
#pragma once

#include "base/session_priority.h"

namespace flockfork {

// The coordinator does serially for all clones what each host does for one.
inline constexpr int kCoordinatorNiceValue = -20;
inline constexpr int kCloneHostNiceValue = -10;

}  // namespace flockfork
