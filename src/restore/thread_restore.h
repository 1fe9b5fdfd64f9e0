// The steps that restore a guest's threads, in order.
#pragma once

#include "restore/restorer.h"

namespace flockfork {

// Returns si_signo of a siginfo_t from the descriptor.
int GetSignalNumber(const std::string& signal_information);

// Adds the calls that create the threads with their IDs, which needs privilege.
void CreateThreads(const proto::Descriptor& descriptor, Restorer& restorer);

// Gives each thread its kernel state and its final credentials. The leader has assumed its identity
// already. Touches guest memory.
absl::Status RestoreThreadState(const proto::Descriptor& descriptor, Restorer& restorer);

// Uninstalls the restorer, and sets the registers and signal masks of its stopped threads.
absl::Status RestoreRegisters(const proto::Descriptor& descriptor, Restorer& restorer);

// Each stop of the restorer discards a pending SIGCONT, so this comes last.
void RestorePendingContinueSignals(const proto::Descriptor& descriptor,
                                   const std::vector<Tracee>& threads);

}  // namespace flockfork
