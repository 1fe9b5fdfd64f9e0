#include "local/faults.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <iostream>

#include "config/daemon_config.h"
#include "etcd_member/position_copy_path.h"
#include "local/daemon_startup.h"
#include "local/directory_lock.h"
#include "local/host_directories.h"
#include "local/node_processes.h"

namespace flockfork {
namespace {

constexpr Duration kRestartTimeout = 20s;
constexpr char kFillerFileName[] = "filler";

absl::Status UpdateState(const RunningPool& pool, const Node& node,
                         const std::function<void(NodeState&)>& mutate) {
  FF_ASSIGN_OR_RETURN(const NetworkNamespace node_namespace, pool.OpenNamespace(node));
  FF_ASSIGN_OR_RETURN(const NetworkNamespace switch_namespace, pool.OpenSwitchNamespace());
  FF_ASSIGN_OR_RETURN(const NodeState old_state, ReadNodeState(node));
  NodeState new_state = old_state;
  mutate(new_state);
  FF_RETURN_IF_ERROR(UpdateLink({node, node_namespace, switch_namespace}, old_state, new_state));
  return WriteNodeState(node, new_state);
}

// Sets each of the boolean `fields` of the node's state to `value`.
template <bool value, bool NodeState::*... fields>
absl::Status SetFlags(const RunningPool& pool, const Node& node) {
  return UpdateState(pool, node, [](NodeState& state) { ((state.*fields = value), ...); });
}

absl::Status PauseNode(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const NetworkNamespace node_namespace, pool.OpenNamespace(node));
  FF_RETURN_IF_ERROR((SetFlags<true, &NodeState::is_paused>(pool, node)));
  PauseProcesses({node_namespace.GetInode()});
  return absl::OkStatus();
}

absl::Status ResumeNode(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const NetworkNamespace node_namespace, pool.OpenNamespace(node));
  ResumeProcesses({node_namespace.GetInode()});
  return SetFlags<false, &NodeState::is_paused>(pool, node);
}

template <int signal_number>
absl::Status EndDaemon(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const pid_t pid, pool.GetDaemonPid(node));
  if (pid == 0) return absl::OkStatus();
  kill(pid, signal_number);
  return WaitForProcessExit(pid);
}

absl::Status KillNode(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const NetworkNamespace node_namespace, pool.OpenNamespace(node));
  FF_RETURN_IF_ERROR(KillProcesses({node_namespace.GetInode()}));
  return SetFlags<false, &NodeState::is_paused>(pool, node);
}

absl::Status RestartNode(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const NodeState state, ReadNodeState(node));
  // etcd's own shutdown can wait for its peers.
  const bool is_orderly = !state.is_paused && !node.is_store;
  FF_RETURN_IF_ERROR(is_orderly ? EndDaemon<SIGTERM>(pool, node) : EndDaemon<SIGKILL>(pool, node));
  FF_RETURN_IF_ERROR(ResumeNode(pool, node));
  const bool is_isolated = state.IsIsolated();
  absl::Status status = StartDaemons(pool, {node}, is_isolated ? 0s : kRestartTimeout);
  if (!absl::IsDeadlineExceeded(status)) return status;
  // Other faults, such as a lost quorum, can keep a correct daemon from becoming ready.
  if (!is_isolated) std::cerr << "flockfork: warning: " << status.message() << '\n';
  return absl::OkStatus();
}

void DropPageCache(const std::filesystem::path& directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    if (!entry.is_regular_file(error)) continue;
    const UniqueFd file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    fdatasync(file.Get());  // The advice skips dirty pages.
    posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

absl::Status RebootNode(const RunningPool& pool, const Node& node) {
  FF_RETURN_IF_ERROR(KillNode(pool, node));
  FF_RETURN_IF_ERROR(pool.DropImages(node));
  // A machine has these two in /run and /dev/shm.
  std::filesystem::remove(GetPositionPath(node.directory, node.address));
  std::filesystem::remove(GetPositionCopyPath(node.directory, node.address));
  FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, pool.ResolveDataDirectory(node));
  DropPageCache(directory);
  return RestartNode(pool, node);
}

absl::Status WipeNode(const RunningPool& pool, const Node& node) {
  FF_RETURN_IF_ERROR(KillNode(pool, node));
  FF_RETURN_IF_ERROR(pool.DropImages(node));
  FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, pool.ResolveDataDirectory(node));
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::filesystem::remove_all(entry);
  }
  ResetHostDirectories(pool.GetLayout(), node);
  return RestartNode(pool, node);
}

absl::Status FillDisk(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, pool.ResolveDataDirectory(node));
  struct stat data_attributes {};
  struct stat parent_attributes {};
  if (stat(directory.c_str(), &data_attributes) != 0 ||
      stat(directory.parent_path().c_str(), &parent_attributes) != 0 ||
      data_attributes.st_dev == parent_attributes.st_dev) {
    return absl::FailedPreconditionError(
        "the data directory has no file system of its own; start the pool with --disk-mib");
  }
  const std::filesystem::path path = directory / kFillerFileName;
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  const std::vector<char> zeros(size_t{1} << 20);
  while (write(file.Get(), zeros.data(), zeros.size()) > 0) continue;
  return errno == ENOSPC ? absl::OkStatus() : MakeErrnoError("cannot write %s", path.string());
}

absl::Status FreeDisk(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, pool.ResolveDataDirectory(node));
  std::filesystem::remove(directory / kFillerFileName);
  return absl::OkStatus();
}

constexpr auto kInbound = &NodeState::is_inbound_blocked;
constexpr auto kOutbound = &NodeState::is_outbound_blocked;
constexpr auto kMulticast = &NodeState::is_multicast_blocked;

constexpr auto kFaultActions = std::to_array<FaultAction>({
    {"kill", "End every process of the host", KillNode},
    {"kill-daemon", "End flockforkd alone", EndDaemon<SIGKILL>},
    {"restart", "Start the daemon, after ending one that runs", RestartNode},
    {"reboot", "Kill, drop all that is in memory, and restart", RebootNode},
    {"wipe", "Kill, erase the images and the data directory, and restart", WipeNode},
    {"pause", "Stop every process of the host", PauseNode},
    {"resume", "Undo pause", ResumeNode},
    {"isolate", "Drop all packets to and from the host", SetFlags<true, kInbound, kOutbound>},
    {"isolate-inbound", "Drop all packets to the host", SetFlags<true, kInbound>},
    {"isolate-outbound", "Drop all packets from the host", SetFlags<true, kOutbound>},
    {"drop-multicast", "Drop multicast to and from the host", SetFlags<true, kMulticast>},
    {"heal", "Undo isolation and drop-multicast", SetFlags<false, kInbound, kOutbound, kMulticast>},
    {"fill-disk", "Use up the free space of a pool started with --disk-mib", FillDisk},
    {"free-disk", "Undo fill-disk", FreeDisk},
});

}  // namespace

std::span<const FaultAction> GetFaultActions() { return kFaultActions; }

absl::Status InjectFault(const RunningPool& pool, const Node& node, std::string_view action_name) {
  const auto* action = std::ranges::find(kFaultActions, action_name, &FaultAction::name);
  if (action == kFaultActions.end()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("unknown action \"%s\"; `flockfork local fault --help` lists the actions",
                        std::string(action_name)));
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd lock, LockDirectory(node.directory));
  return action->apply(pool, node);
}

absl::Status ChangeLink(const RunningPool& pool, const Node& node, const LinkChange& change) {
  FF_ASSIGN_OR_RETURN(const UniqueFd lock, LockDirectory(node.directory));
  return UpdateState(pool, node, [&](NodeState& state) {
    state.link_mbit = change.link_mbit.value_or(state.link_mbit);
    state.loss_percent = change.loss_percent.value_or(state.loss_percent);
  });
}

}  // namespace flockfork
