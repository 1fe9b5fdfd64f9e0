#pragma once

#include <memory>

#include "cluster/resources/clone_cgroup.h"

namespace flockfork {

Duration GetThreadCpuTime();

// Waits while a clone has exceeded its CPU share, and on destruction charges it for the CPU time of
// the calling thread beyond `start_cpu_time`. Does nothing if `cgroup` has expired.
class CallCpuCharge {
 public:
  explicit CallCpuCharge(std::weak_ptr<CloneCgroup> cgroup, Duration start_cpu_time = 0s);
  CallCpuCharge(const CallCpuCharge&) = delete;
  ~CallCpuCharge();

 private:
  Duration ChargeCpuTime(Duration cpu_time) const;

  const std::weak_ptr<CloneCgroup> cgroup_;
  const Duration start_cpu_time_;
};

}  // namespace flockfork
