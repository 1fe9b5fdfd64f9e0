// Messages between the daemon and the init process of a clone's PID namespace, on init's
// descriptor 0. Both come from one build, so there is no version.
//
//   1. Init sets up the namespaces and sends a Report.
//   2. The daemon sends a GuestRequest, and attaches the directory of the guest's
//      cgroup if it has one.
//   3. Init creates that process, which sends a Report with the address of a `syscall` instruction
//      and waits to be traced. On failure init sends the Report.
//   4. When the guest has exited, init sends a Report with its wait(2) status.
#pragma once

#include <cstdint>

namespace flockfork::init_protocol {

inline constexpr int kSocketFd = 0;
// CloneUserfaultfds::reference_ring, in init and in the new process. Init keeps it open.
inline constexpr int kReferenceRingFd = 1;
// Only in init, which never reads it. Its receive queue holds each FuseReferences::device.
inline constexpr int kFuseSocketFd = 2;
// Only in init: the daemon's GetProcessExitPipe.
inline constexpr int kExitPipeFd = 3;

enum class Step : int64_t {
  kPrivateMounts,
  kProcMount,
  kTimeNamespace,
  kUserNamespace,
  kNetworkNamespace,
  kReferenceRing,
  kLastPid,
  kGuestProcess,
  kGuestExit
};

struct GuestRequest {
  int32_t pid;
  int32_t last_pid;  // The guest's new threads and processes get the IDs that follow it.
  int32_t has_user_namespace;
  int32_t has_network_namespace;
};

struct Report {
  Step step;
  int64_t result;  // A negative errno value on failure.
  // For kGuestExit: getrusage(2) of the processes that init has reaped.
  int64_t cpu_us;
  int64_t max_resident_kib;
};

}  // namespace flockfork::init_protocol
