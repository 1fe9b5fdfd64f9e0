#pragma once

#include <memory>

#include "cluster/resources/clone_cgroup.h"

namespace flockfork {

// Charges a clone for the CPU time of the calling thread, which serves one of its connections.
// Waits while the clone has exceeded its CPU share. Does nothing if `cgroup` has expired.
class CallCpuCharge {
 public:
  explicit CallCpuCharge(std::weak_ptr<CloneCgroup> cgroup);
  CallCpuCharge(const CallCpuCharge&) = delete;
  ~CallCpuCharge();

  // Charges the time so far, and waits. A long session calls it after each request.
  // `is_polling` doubles the charge, and applies it however small.
  void ThrottleThread(bool is_polling = false);
  // Charges work of any thread. Returns the time until the clone is within its share.
  Duration ChargeWork(Duration duration) const;

 private:
  Duration ChargeCpuTime(Duration cpu_time) const;

  const std::weak_ptr<CloneCgroup> cgroup_;
  Duration charged_cpu_time_{};
};

}  // namespace flockfork
