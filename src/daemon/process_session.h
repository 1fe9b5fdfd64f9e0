// The guest calls that last as long as a process of a clone. Each keeps its thread until then, and
// returns only an error that has yet to be sent.
#pragma once

#include "cluster/host/clone_attempt.h"
#include "daemon/guest_call.h"

namespace flockfork {

// Sends an empty reply, and then one byte that carries `fd`.
absl::Status SendReplyAndDescriptor(GuestConnection& connection, int fd);

// Operation::kStartProcess, from the clone of `attempt`.
absl::Status ServeStartProcess(const GuestCall& call, CloneAttempt& attempt);

// Operation::kForbidFileOutput, from `task_process` of `attempt`, or if that is null from its
// clone.
absl::Status ServeFileGuard(const GuestCall& call, CloneAttempt& attempt,
                            TaskProcess* task_process);

// Operation::kOpenScratchFile. `attempt` is null unless the caller is its clone.
absl::Status ServeScratchFile(GuestConnection& connection, const CloneAttempt* attempt);
// The same for Operation::kFindPrivateFile.
absl::Status ServePrivateFile(GuestConnection& connection, const CloneAttempt* attempt,
                              size_t capacity);

}  // namespace flockfork
