#include "cluster/resources/call_cpu_charge.h"

#include <thread>

#include "system/thread_cpu_time.h"

namespace flockfork {
namespace {

constexpr Duration kMaxDelay = 250ms;  // A call must not seem to hang.
// A long call, such as a commit, has used its time gradually, and must not stall later faults.
constexpr Duration kMaxCharge = 20ms;
constexpr Duration kMinCharge = 1ms;  // Of a session.

}  // namespace

CallCpuCharge::CallCpuCharge(std::weak_ptr<CloneCgroup> cgroup) : cgroup_(std::move(cgroup)) {
  std::this_thread::sleep_for(std::min(ChargeCpuTime(0s), kMaxDelay));
}

CallCpuCharge::~CallCpuCharge() { ChargeWork(GetThreadCpuTime() - charged_cpu_time_); }

void CallCpuCharge::ThrottleThread(bool is_polling) {
  if (cgroup_.expired()) return;
  const Duration cpu_time = GetThreadCpuTime() - charged_cpu_time_;
  if (cpu_time < kMinCharge && !is_polling) return;
  charged_cpu_time_ += cpu_time;
  std::this_thread::sleep_for(
      std::min(ChargeWork(is_polling ? 2 * cpu_time : cpu_time), kMaxDelay));
}

// The factor estimates the rest: accepting the connection, starting and ending threads and
// namespaces, and the task stream.
Duration CallCpuCharge::ChargeWork(Duration duration) const {
  return ChargeCpuTime(std::min<Duration>(2 * duration, kMaxCharge));
}

Duration CallCpuCharge::ChargeCpuTime(Duration cpu_time) const {
  const std::shared_ptr<CloneCgroup> cgroup = cgroup_.lock();
  if (cgroup == nullptr) return 0s;
  return cgroup->GetDaemonCpuAccount().ChargeCpuTime(cpu_time, Clock::now());
}

}  // namespace flockfork
