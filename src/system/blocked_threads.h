#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

namespace flockfork {

// Finds threads that stay blocked in one call to a file system. It reads only procfs, so it also
// notices a mount that hangs only for some calls, and does not block on that mount itself.
class BlockedThreadSampler {
 public:
  // Returns the highest number of consecutive samples, including this one, in which one thread of
  // `pids` has been blocked without a wakeup.
  int SampleProcesses(std::span<const pid_t> pids);
  // Returns the processes of the last sample for which that number is at least `min_count`.
  std::vector<pid_t> ListBlockedProcesses(int min_count) const;

 private:
  // By the IDs of a process and its thread, and that thread's number of voluntary context switches,
  // which any wakeup increments.
  std::map<std::tuple<pid_t, pid_t, uint64_t>, int> sample_counts_;
};

}  // namespace flockfork
