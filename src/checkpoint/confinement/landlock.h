// Finds Landlock domains, which a clone would escape. No interface shows a domain, but the kernel
// limits the depth of one. So a disposable process adds the maximal number of layers, and any
// inherited layer makes that fail. See journal/confinement.md.
#pragma once

#include "base/status.h"
#include "base/time.h"
#include "process/tracee.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

bool IsLandlockAvailable();

// `result` is that of the last system call of the test, made for `subject`, such as "thread 7".
absl::Status InterpretLandlockResult(int64_t result, absl::string_view subject);

// Runs the test in the disposable `process`. `registers` has a `syscall` instruction at rip.
absl::Status CheckLandlock(const Tracee& process, const user_regs_struct& registers,
                           TimePoint deadline);

}  // namespace flockfork
