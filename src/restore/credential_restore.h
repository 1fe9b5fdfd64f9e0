// Calls that turn a privileged thread into one of the guest. The thread ends up with no capability
// that the guest or the daemon lacks.
#pragma once

#include "restore/restorer.h"

namespace flockfork {

// Sets the IDs, which are those of the daemon's user namespace, and keeps all capabilities.
void SetIds(const proto::Credentials& credentials, Restorer& restorer, SyscallProgram& program);

// Sets the IDs and effective capabilities, so that the thread can open only what the guest can.
// It keeps its permitted capabilities. In a user namespace, it has the IDs already.
void AssumeIdentity(const proto::Credentials& credentials, Restorer& restorer,
                    SyscallProgram& program);

// After AssumeIdentity, makes the daemon's capabilities effective again.
void RaiseCapabilities(const proto::Credentials& credentials, Restorer& restorer,
                       SyscallProgram& program);

// After AssumeIdentity, irrevocably sets the remaining credentials.
void DropPrivileges(const proto::Credentials& credentials, Restorer& restorer,
                    SyscallProgram& program);

}  // namespace flockfork
