#pragma once

#include <sys/types.h>

#include <functional>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {

// Runs `call`, which accesses the files of user `uid`, on a thread of its own. A FUSE or NFS server
// can delay any such access for ever, and no signal ends the wait.
//
// At `deadline` this returns DeadlineExceeded and abandons the thread, so `call` must own all that
// it uses. While the user has many abandoned calls, it returns ResourceExhausted at once.
absl::Status RunBlockingCall(uid_t uid, TimePoint deadline, std::function<absl::Status()> call);

}  // namespace flockfork
