// Fills in the description of one stopped thread of a guest.
#pragma once

#include "checkpoint/confinement/confinement.h"
#include "checkpoint/confinement/seccomp_capture.h"
#include "checkpoint/threads/thread_query.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Appends the thread's pending signals, or with PTRACE_PEEKSIGINFO_SHARED those of its process.
absl::Status ReadPendingSignals(const Tracee& tracee, uint32_t flags,
                                google::protobuf::RepeatedPtrField<std::string>& signals);

// Adds the robust list and the futex pages. `is_caller` says that the thread runs the agent.
absl::Status DescribeFutexes(const StoppedThread& thread, bool is_caller,
                             proto::Thread& description);

// Adds the answers to the thread's query, or refuses its Landlock rules.
absl::Status AddPrivateState(const StoppedThread& thread, const PrivateThreadState& state,
                             proto::Thread& description);

// Adds all the rest, or refuses the thread. It accesses no memory of the guest, so it does not wait
// for a fork(2) in progress.
absl::Status DescribeThread(const StoppedThread& thread, const PeerIdentity& guest,
                            SeccompCapture& seccomp, proto::Thread& description);

// Moves each thread of `descriptor` out of the vDSO sequences that depend on the CPU model.
// Requires the kernel mappings.
void MoveThreadsToPortableInstructions(proto::Descriptor& descriptor);

}  // namespace flockfork
