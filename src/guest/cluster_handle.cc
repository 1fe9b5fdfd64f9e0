#include "guest/cluster_handle.h"

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <cstring>

#include "guest/last_error.h"

namespace flockfork::guest {
namespace {

std::atomic<uint32_t> clone_depth = 0;
constinit ff_cluster clone_handle{};  // Published by the increment of clone_depth.

}  // namespace

uint32_t GetCloneDepth() { return clone_depth; }

void BecomeClone(const guest_protocol::ForkGrant& grant) {
  clone_handle = {grant, getpid(), clone_depth + 1};
  ++clone_depth;
}

void InheritCloneHandle() { clone_handle.owner_pid = getpid(); }

const ff_cluster* GetCloneHandle() {
  return clone_depth > 0 && IsOwnedByThisProcess(clone_handle) ? &clone_handle : nullptr;
}

const char* GetLocalSocketPath() {
  // A clone's environment names the socket of the parent's host.
  if (clone_depth > 0) return clone_handle.grant.socket_path;
  const char* path = secure_getenv(guest_protocol::kSocketPathVariable);
  return path != nullptr && path[0] != '\0' ? path : guest_protocol::kDefaultSocketPath;
}

ff_cluster MakeHandle(const guest_protocol::ForkGrant& grant) {
  return {grant, getpid(), clone_depth};
}

bool IsOwnedByThisProcess(const ff_cluster& cluster) {
  return cluster.owner_pid == getpid() && cluster.owner_clone_depth == clone_depth;
}

int CheckHandle(const char* function_name, const ff_cluster* cluster, Role role) {
  if (cluster == nullptr) return SetLastError(-EINVAL, "%s: cluster is NULL", function_name);
  if (!IsOwnedByThisProcess(*cluster)) {
    return SetLastError(-EPERM, "%s: the handle of fork %s was inherited from another process",
                        function_name, cluster->grant.fork_id);
  }
  if (cluster->tasks.queue_id != 0 && role != Role::kConsumer) {
    return SetLastError(-EPERM, "%s: the handle is that of a standalone task queue", function_name);
  }
  const bool is_parent = cluster->grant.member_id == guest_protocol::kParentId;
  if (role == Role::kAny || is_parent == (role != Role::kClone)) return 0;
  return SetLastError(-EPERM, "%s: only %s can make this call", function_name,
                      is_parent ? "a clone" : "the parent");
}

guest_protocol::Request MakeRequest(const guest_protocol::ForkGrant& grant,
                                    guest_protocol::Operation operation) {
  guest_protocol::Request request{.operation = operation};
  std::memcpy(request.fork_id, grant.fork_id, sizeof request.fork_id);
  return request;
}

}  // namespace flockfork::guest
