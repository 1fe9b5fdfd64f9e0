// Finds the restrictions that only a system call of the confined process shows.
#pragma once

#include "base/peer_identity.h"
#include "base/status.h"
#include "base/time.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Refuses Landlock rules and a limit on user namespaces. The tests run under ptrace in the snapshot
// process, which has the calling thread's credentials and a `syscall` instruction at
// `syscall_address`. Call it on a thread that exits afterwards.
absl::Status CheckSnapshotConfinement(const PeerIdentity& guest,
                                      const proto::Descriptor& descriptor, pid_t snapshot_pid,
                                      uint64_t syscall_address, TimePoint deadline);

}  // namespace flockfork
