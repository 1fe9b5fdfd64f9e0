#pragma once

#include <sys/types.h>

#include <ctime>
#include <set>

namespace flockfork {

// Removes the System V shared memory segments that one of `creator_pids` has created since
// `start_time`. A process that has such a segment attached keeps it until it exits.
void RemoveCreatedSegments(const std::set<pid_t>& creator_pids, std::time_t start_time);

}  // namespace flockfork
