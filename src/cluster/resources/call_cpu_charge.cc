#include "cluster/resources/call_cpu_charge.h"

#include <thread>

namespace flockfork {
namespace {

constexpr Duration kMaxDelay = 250ms;  // A call must not seem to hang.
// A long call, such as a commit, has used its time gradually, and must not stall later faults.
constexpr Duration kMaxCharge = 20ms;

}  // namespace

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

CallCpuCharge::CallCpuCharge(std::weak_ptr<CloneCgroup> cgroup, Duration start_cpu_time)
    : cgroup_(std::move(cgroup)), start_cpu_time_(start_cpu_time) {
  std::this_thread::sleep_for(std::min(ChargeCpuTime(0s), kMaxDelay));
}

// The factor estimates the cost of accepting the connection and of starting and ending the thread.
CallCpuCharge::~CallCpuCharge() {
  ChargeCpuTime(std::min<Duration>(2 * (GetThreadCpuTime() - start_cpu_time_), kMaxCharge));
}

Duration CallCpuCharge::ChargeCpuTime(Duration cpu_time) const {
  const std::shared_ptr<CloneCgroup> cgroup = cgroup_.lock();
  if (cgroup == nullptr) return 0s;
  return cgroup->GetDaemonCpuAccount().ChargeCpuTime(cpu_time, Clock::now());
}

}  // namespace flockfork
