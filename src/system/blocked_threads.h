#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>

namespace flockfork {

// Finds threads that stay blocked in one call to a file system. It reads only procfs, so it also
// notices a mount that hangs only for some calls, and does not block on that mount itself.
class BlockedThreadSampler {
 public:
  // Returns the highest number of consecutive samples, including this one, in which one thread of
  // `pids` has been blocked without a wakeup.
  int SampleProcesses(std::span<const pid_t> pids);

 private:
  // By a thread's ID and its number of voluntary context switches, which any wakeup increments.
  std::map<std::pair<pid_t, uint64_t>, int> sample_counts_;
};

}  // namespace flockfork
