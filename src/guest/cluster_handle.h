// The handle, and the identity of the process that may use it.
#pragma once

#include <sys/types.h>

#include "flockfork.h"
#include "guest/task_sessions.h"
#include "protocol/guest_protocol.h"

struct ff_cluster {
  flockfork::guest_protocol::ForkGrant grant;
  // A fork(2) child has another PID. A clone keeps the PID, but has a greater clone depth.
  pid_t owner_pid;
  uint32_t owner_clone_depth;
  flockfork::guest::TaskSessions tasks;
  bool may_have_arrived;  // At the next barrier. Accessed atomically.
};

namespace flockfork::guest {

// The number of ff_fork calls that returned as a clone in the history of this process.
uint32_t GetCloneDepth();

// Records that this process is now the clone that `grant` describes.
void BecomeClone(const guest_protocol::ForkGrant& grant);

// Lets this fork(2) child of a clone use the result of GetCloneHandle.
void InheritCloneHandle();

// This process's handle to the fork that created it, or null if it is not a clone.
const ff_cluster* GetCloneHandle();

// The guest socket of the host on which this process runs.
const char* GetLocalSocketPath();

// Returns a handle that belongs to the calling process.
ff_cluster MakeHandle(const guest_protocol::ForkGrant& grant);

bool IsOwnedByThisProcess(const ff_cluster& cluster);

// A consumer is a parent or the owner of a standalone task queue. The others are members.
enum class Role { kAny, kParent, kClone, kConsumer };

// Returns 0 if this process may use `cluster` in `role`. Otherwise sets the last error.
int CheckHandle(const char* function_name, const ff_cluster* cluster, Role role = Role::kAny);

guest_protocol::Request MakeRequest(const guest_protocol::ForkGrant& grant,
                                    guest_protocol::Operation operation);

}  // namespace flockfork::guest
