#pragma once

#include <sched.h>
#include <sys/types.h>

namespace flockfork {

// Keeps the calling thread and its tracee on one core, so that their exchanges wake no idle core.
// In a virtual machine such a wake-up costs 15 us, or milliseconds if the hypervisor is busy.
// Neither may create a thread meanwhile, which would inherit the restriction. Affects speed only.
class ScopedSharedCore {
 public:
  explicit ScopedSharedCore(pid_t tid) : tid_(tid) {
    sched_getaffinity(0, sizeof own_cores_, &own_cores_);
    sched_getaffinity(tid_, sizeof tracee_cores_, &tracee_cores_);
    cpu_set_t core{};
    CPU_SET(sched_getcpu(), &core);
    if (sched_setaffinity(tid_, sizeof core, &core) == 0) sched_setaffinity(0, sizeof core, &core);
  }
  ScopedSharedCore(const ScopedSharedCore&) = delete;
  ~ScopedSharedCore() {
    sched_setaffinity(0, sizeof own_cores_, &own_cores_);
    sched_setaffinity(tid_, sizeof tracee_cores_, &tracee_cores_);
  }

 private:
  pid_t tid_;
  cpu_set_t own_cores_{};
  cpu_set_t tracee_cores_{};
};

}  // namespace flockfork
