// Signals "every process of a host", which means every process in its network namespace: the
// daemon, clones, snapshots, and parents from `flockfork run` with their children.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/status.h"

namespace flockfork {

// Inodes of network namespaces. The caller holds each one open, since the kernel reuses the inode
// of a destroyed namespace.
using NamespaceInodes = std::set<ino_t>;

void PauseProcesses(const NamespaceInodes& namespaces);
void ResumeProcesses(const NamespaceInodes& namespaces);

// Ends the processes as a power loss would: none of them can react to the death of another.
// Returns once all have exited.
absl::Status KillProcesses(const NamespaceInodes& namespaces);

}  // namespace flockfork
