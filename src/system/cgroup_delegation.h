// Subtrees of cgroups that a service manager has handed over. systemd marks the cgroup of a unit
// that has Delegate=yes with an extended attribute, and a local pool marks its hosts' likewise.
#pragma once

#include "system/cgroup.h"

namespace flockfork {

// The children of a host's subtree.
inline constexpr char kDaemonCgroupName[] = "daemon";
inline constexpr char kClonesCgroupName[] = "clones";
// Beside the hosts of a local pool. It also has the etcd members.
inline constexpr char kSupervisorCgroupName[] = "supervisor";

// The value of cgroup.subtree_control that the limits of clones need.
inline constexpr char kCgroupControllers[] = "+cpu +memory +pids";

// Returns the subtree that is delegated to process `pid`, or the reason why there is none. The
// process must be alone in the subtree's root, or in its child `leaf_name`. Changes nothing.
absl::StatusOr<Cgroup> FindDelegatedCgroup(pid_t pid, const std::string& leaf_name,
                                           const std::filesystem::path& root_directory = "/");

// Moves this process into the child `leaf_name` of its delegated subtree, enables
// kCgroupControllers there, and returns the subtree.
absl::StatusOr<Cgroup> ClaimDelegatedCgroup(const std::string& leaf_name);

// Creates `subtree` within a claimed one, and delegates it to this process, which moves into the
// child `leaf_name`.
absl::Status EnterNewSubtree(const Cgroup& subtree, const std::string& leaf_name);

}  // namespace flockfork
