#include "checkpoint/confinement/landlock.h"

#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstring>

#include "base/page.h"
#include "checkpoint/agent/trampoline_frame.h"
#include "checkpoint/refusal.h"
#include "process/shared_core.h"

namespace flockfork {
namespace {

// Returns the result of the last call. `registers` has a `syscall` instruction at rip.
absl::StatusOr<int64_t> StackLayers(const Tracee& process, const user_regs_struct& registers,
                                    TimePoint deadline) {
  const ScopedSharedCore shared_core(process.GetTid());
  const auto inject = [&](const Syscall& call) {
    return process.InjectSyscall(registers, call, deadline);
  };
  FF_RETURN_IF_ERROR(inject({SYS_prctl, {PR_SET_NO_NEW_PRIVS, 1}}).status());
  const uint64_t rights = LANDLOCK_ACCESS_FS_EXECUTE;
  const uint64_t rights_address = registers.rsp - kPageSize;
  FF_RETURN_IF_ERROR(process.WriteMemory(rights_address, &rights, sizeof rights));
  FF_ASSIGN_OR_RETURN(const int64_t ruleset_fd,
                      inject({SYS_landlock_create_ruleset, {rights_address, sizeof rights}}));
  if (ruleset_fd < 0) return ruleset_fd;
  for (int layer = 0; layer < FF_MAX_LANDLOCK_LAYER_COUNT; ++layer) {
    FF_ASSIGN_OR_RETURN(const int64_t result,
                        inject({SYS_landlock_restrict_self, {static_cast<uint64_t>(ruleset_fd)}}));
    // Only landlock_create_ruleset can show that the kernel lacks Landlock.
    if (result != 0) return -E2BIG;
  }
  return 0;
}

}  // namespace

bool IsLandlockAvailable() {
  return syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) > 0;
}

absl::Status InterpretLandlockResult(int64_t result, absl::string_view subject) {
  // The errors mean that Landlock is unavailable. EPERM comes from a container's seccomp filter.
  if (result == 0 || result == -ENOSYS || result == -EOPNOTSUPP || result == -EPERM) {
    return absl::OkStatus();
  }
  if (result == -E2BIG) {
    return MakeRefusal(
        "%s has Landlock rules, which its clone would lack; restrict its files with mounts "
        "instead, as bubblewrap does",
        subject);
  }
  return absl::ResourceExhaustedError(absl::StrFormat("testing %s for Landlock rules failed: %s",
                                                      subject,
                                                      std::strerror(static_cast<int>(-result))));
}

absl::Status CheckLandlock(const Tracee& process, const user_regs_struct& registers,
                           TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const int64_t result, StackLayers(process, registers, deadline));
  return InterpretLandlockResult(result, "the process");
}

}  // namespace flockfork
