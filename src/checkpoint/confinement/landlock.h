// Finds Landlock domains, which a clone would escape. No interface shows a domain, but the kernel
// limits the depth of one. So a disposable process adds the maximal number of layers, and any
// inherited layer makes that fail. See journal/confinement.md.
#pragma once

#include "base/peer_identity.h"
#include "base/status.h"
#include "base/time.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

bool IsLandlockAvailable();

// `result` is that of the last system call of the test, made for `subject`, such as "thread 7".
absl::Status InterpretLandlockResult(int64_t result, absl::string_view subject);

// Runs the test under ptrace in the snapshot process, which has the calling thread's domain and a
// `syscall` instruction at `syscall_address`. Call it on a thread that exits afterwards.
absl::Status CheckLandlock(const PeerIdentity& guest, const proto::Descriptor& descriptor,
                           pid_t snapshot_pid, uint64_t syscall_address, TimePoint deadline);

}  // namespace flockfork
