// Messages between the daemon and the agent in the guest. The agent sends kVersion and Hello, and
// then answers commands. The daemon treats every value as the guest's claim about its own state.
#pragma once

#include <sys/time.h>

#include <cstdint>
#include <ctime>

#include "process/kernel_signals.h"

namespace flockfork::agent_protocol {

inline constexpr uint32_t kVersion = 7;

// See trampolines.S.
struct Trampolines {
  uint64_t syscall_address = 0;
  uint64_t query_address = 0;
  uint64_t query_end_address = 0;
};

struct Hello {
  int32_t tid = 0;
  int32_t pid = 0;
  int32_t replaced_pid = 0;  // See RunCheckpointAgent.
  int32_t connection_fd = -1;
  int32_t userfaultfd = -1;         // For RegistrationProbe. Open until the first command, or -1.
  int32_t peer_pid = 0;             // For ThreadQuery. Exists until kFinish, or 0.
  int64_t parent_userfaultfd = -1;  // Like `userfaultfd`, in CaptureRequest::parent_pid.
  uint64_t marker_address = 0;      // For CloneMemory::DescribeProcess. Mapped until kFinish, or 0.
  Trampolines trampolines;
  // A clone's calling thread starts with a call of resume_address(resume_argument) on this stack.
  uint64_t resume_address = 0;
  uint64_t resume_argument = 0;
  uint64_t resume_stack_pointer = 0;
};

enum class Opcode : uint64_t {
  // On the guest's connection.
  kFinish = 1,          // No answer.
  kReportState = 2,     // Answer: ProcessReport.
  kReportTimer = 3,     // `argument` is a POSIX timer ID. Answer: itimerspec.
  kCreateSnapshot = 4,  // Carries the snapshot's socket. Answer: int64_t, 0 or -errno.
  // On either socket. Answer: `argument`, as uint64_t.
  kEcho = 5,
  // On the snapshot's socket. A range is `size_bytes` at address `argument`. Answer: int64_t,
  // negative on failure.
  kPopulate = 6,          // Makes the range readable and resident.
  kExcludeFromProbe = 7,  // Applies MADV_DONTFORK to the range.
  kForkProbe = 8,         // Creates an idle child, which lives until the next command.
  kUnmap = 9,             // Unmaps the range. No answer.
  // A path of `size_bytes` follows. Opens it with O_PATH, and closes the previous such descriptor.
  kOpenPath = 10,
  // These carry the write end of a pipe, to which they vmsplice(2) the range, or the first page of
  // each of its up to kMaxHeldBlockCount 2 MiB blocks. No answer.
  kHoldPages = 11,
  kHoldBlocks = 12,
  // Carries the write end of a pipe, to which it writes the range. Answer: the result of write(2).
  kWriteRange = 13,
};

inline constexpr uint64_t kMaxHeldBlockCount = 8;

struct Command {
  Opcode opcode{};
  uint64_t argument = 0;
  uint64_t size_bytes = 0;
};

// Process-wide state that only the process itself can read.
struct ProcessReport {
  KernelSignalAction signal_actions[kSignalCount];  // Indexed by the signal number minus 1.
  itimerval interval_timers[kIntervalTimerCount] = {};
  timespec monotonic_clock{};
  timespec boot_clock{};
  uint64_t brk = 0;
  int32_t dumpable = 0;
  int32_t is_child_subreaper = 0;
  // These two are negative if the kernel lacks the feature.
  int64_t mdwe_flags = 0;
  int64_t thp_disable_flags = 0;
  uint64_t xsave_permissions = 0;
};

// The byte that a clone sends once it executes inside the agent.
inline constexpr char kCloneStarted = 'C';

}  // namespace flockfork::agent_protocol
