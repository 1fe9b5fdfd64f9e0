#pragma once

#include <memory>

#include "cluster/resources/clone_cgroup.h"

namespace flockfork {

// Waits while a clone has exceeded its CPU share, and on destruction charges it for the calling
// thread, which must serve only this call. Does nothing if `cgroup` has expired.
class CallCpuCharge {
 public:
  explicit CallCpuCharge(std::weak_ptr<CloneCgroup> cgroup);
  CallCpuCharge(const CallCpuCharge&) = delete;
  ~CallCpuCharge();

 private:
  Duration ChargeCpuTime(Duration cpu_time) const;

  const std::weak_ptr<CloneCgroup> cgroup_;
};

}  // namespace flockfork
