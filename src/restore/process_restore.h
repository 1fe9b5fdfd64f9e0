// Process-wide state other than memory and file descriptors.
#pragma once

#include <absl/functional/function_ref.h>

#include "files/view/process_view.h"
#include "restore/fd_table.h"

namespace flockfork {

// Adds the calls that enable membarrier(2) and AMX and disable huge pages. They must run first:
// once the address space has a second user, each membarrier call waits for an RCU grace period.
void EnableKernelFeatures(const proto::Descriptor& descriptor, SyscallProgram& program);

// Restores the working directory, the executable, the address space's boundaries, signal actions
// and limits. The leader has assumed its identity, and has not dropped its privileges yet.
// `get_missing_directory` returns ServedFileSystem::GetMissingDirectory, or -1 without FUSE.
absl::Status RestoreProcessState(const proto::Descriptor& descriptor, Restorer& restorer,
                                 FdTable& fd_table, const ProcessView& view,
                                 absl::FunctionRef<int()> get_missing_directory);

// Adds the calls that must follow the last change of credentials, and those that start timers.
void FinishProcessState(const proto::Descriptor& descriptor, Restorer& restorer);

}  // namespace flockfork
