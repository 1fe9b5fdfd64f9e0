#include "local/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <iostream>
#include <set>

#include "base/socket_io.h"
#include "base/subprocess.h"
#include "certificates/host_config.h"
#include "etcd_member/position_copy_path.h"
#include "local/host_directories.h"
#include "local/node_processes.h"
#include "local/private_socket.h"
#include "system/cgroup_delegation.h"
#include "system/image_file_system.h"
#include "system/service_notification.h"

namespace flockfork {
namespace {

using supervisor_protocol::Operation;
using supervisor_protocol::Reply;
using supervisor_protocol::Request;

constexpr int kSocketCheckIntervalMs = 50;
constexpr timeval kRequestTimeout = {.tv_sec = 5};

absl::Status RedirectStreams(const std::filesystem::path& output_path) {
  const UniqueFd input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const UniqueFd output(open(output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (dup2(input.Get(), STDIN_FILENO) < 0 || dup2(output.Get(), STDOUT_FILENO) < 0 ||
      dup2(output.Get(), STDERR_FILENO) < 0) {
    return MakeErrnoError("cannot redirect output to %s", output_path.string());
  }
  return absl::OkStatus();
}

// Runs in a new child of the supervisor. Returns only an error.
absl::Status ExecuteDaemon(const PoolLayout& layout, const Node& node,
                           const NetworkNamespace& node_namespace,
                           const std::optional<Cgroup>& pool_cgroup, const char* notify_socket_path,
                           int image_file_system_fd) {
  FF_RETURN_IF_ERROR(RedirectStreams(node.GetLogPath()));
  if (pool_cgroup.has_value() && !node.is_store) {
    FF_RETURN_IF_ERROR(EnterNewSubtree(pool_cgroup->GetChild(node.name), kDaemonCgroupName));
  }
  FF_RETURN_IF_ERROR(node_namespace.Enter());
  FF_RETURN_IF_ERROR(EnterHostDirectories(layout, node));
  setsid();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  setenv(kNotifySocketVariable, notify_socket_path, /*overwrite=*/1);
  if (image_file_system_fd >= 0) PassStoredDescriptor(image_file_system_fd);

  const std::string config_path = node.directory / kConfigFileName;
  FF_ASSIGN_OR_RETURN(const std::string program,
                      FindProgram(node.is_store ? "flockfork-store" : "flockforkd"));
  if (node.is_store) return ExecuteProgram({program, "run", "--config", config_path});
  return ExecuteProgram({program, "--config", config_path});
}

// Without a delegated subtree no process moves, and each daemon logs that its limits are off.
std::optional<Cgroup> ClaimPoolCgroup() {
  const absl::StatusOr<Cgroup> subtree = ClaimDelegatedCgroup(kSupervisorCgroupName);
  if (!subtree.ok()) return std::nullopt;
  // As in flockfork-store.service.
  subtree->GetChild(kSupervisorCgroupName).WriteFile("cpu.weight", "10000").IgnoreError();
  return *subtree;
}

// Returns 0 if the socket has been deleted. A bound socket keeps its inode allocated, so the socket
// of a later pool in the same directory has another number.
ino_t GetSocketInode(const PoolLayout& layout) {
  struct stat attributes {};
  return stat(layout.GetSupervisorSocketPath().c_str(), &attributes) == 0 ? attributes.st_ino : 0;
}

class Supervisor {
 public:
  Supervisor(const PoolLayout& layout, const PoolNetwork& network, std::optional<Cgroup> cgroup,
             UniqueFd listener, ino_t socket_inode)
      : layout_(layout),
        network_(network),
        cgroup_(std::move(cgroup)),
        listener_(std::move(listener)),
        socket_inode_(socket_inode),
        daemon_pids_(layout.GetNodes().size()),
        image_file_systems_(layout.GetNodes().size()) {}

  // Leaves the session of the command that forked this process.
  absl::Status Detach() {
    setsid();
    prctl(PR_SET_NAME, "ff-supervisor");
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    if (chdir("/") != 0) return MakeErrnoError("chdir(\"/\") failed");
    CloseInheritedFds();
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGCHLD, SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    signal_fd_.Reset(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    if (!signal_fd_.IsValid()) return MakeErrnoError("signalfd failed");
    return RedirectStreams("/dev/null");
  }

  void ServeRequests() {
    while (!is_shut_down_) {
      std::array<pollfd, 2> events = {{{listener_.Get(), POLLIN}, {signal_fd_.Get(), POLLIN}}};
      poll(events.data(), events.size(), kSocketCheckIntervalMs);
      if (ConsumeSignals() || GetSocketInode(layout_) != socket_inode_) return ShutDown();
      ReapChildren(WNOHANG);
      if (events[0].revents != 0) ServeConnection();
    }
  }

 private:
  // A caller that waits for the end of a pipe must not wait for the pool.
  void CloseInheritedFds() const {
    std::set<int> kept_fds = {STDERR_FILENO, listener_.Get(), network_.switch_namespace.GetFd()};
    for (const auto& node_namespace : network_.node_namespaces) {
      kept_fds.insert(node_namespace.GetFd());
    }
    int first_fd = STDERR_FILENO;
    for (const int kept_fd : kept_fds) {
      if (first_fd < kept_fd) close_range(first_fd, kept_fd - 1, 0);
      first_fd = kept_fd + 1;
    }
    closefrom(first_fd);
  }

  // Returns true if a termination signal has arrived.
  bool ConsumeSignals() const {
    signalfd_siginfo signal{};
    while (read(signal_fd_.Get(), &signal, sizeof signal) > 0) {
      if (signal.ssi_signo != SIGCHLD) return true;
    }
    return false;
  }

  void ReapChildren(int options) {
    for (pid_t pid = 0; (pid = waitpid(-1, nullptr, options | __WALL)) > 0;) {
      std::ranges::replace(daemon_pids_, pid, 0);
    }
  }

  void ServeConnection() {
    const UniqueFd connection(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    setsockopt(connection.Get(), SOL_SOCKET, SO_RCVTIMEO, &kRequestTimeout, sizeof kRequestTimeout);
    Request request;
    if (ReceiveAll(connection.Get(), &request, sizeof request) != 0) return;
    ReapChildren(WNOHANG);
    Reply reply{.supervisor_pid = getpid()};
    int attached_fd = -1;
    UniqueFd released_fd;
    switch (request.operation) {
      case Operation::kGetNamespace:
        attached_fd = request.node_index == supervisor_protocol::kSwitchIndex
                          ? network_.switch_namespace.GetFd()
                          : network_.node_namespaces.at(request.node_index).GetFd();
        break;
      case Operation::kStartDaemon:
        StartDaemon(request);
        [[fallthrough]];
      case Operation::kGetDaemon:
        reply.daemon_pid = daemon_pids_.at(request.node_index);
        break;
      case Operation::kShutDown:
        ShutDown();
        break;
      case Operation::kDropImages:
        released_fd = std::move(image_file_systems_.at(request.node_index));
        attached_fd = released_fd.Get();
        break;
    }
    SendAll(connection.Get(), &reply, sizeof reply, attached_fd);
  }

  void StartDaemon(const Request& request) {
    if (daemon_pids_.at(request.node_index) != 0) return;
    const Node& node = layout_.GetNodes()[request.node_index];
    UniqueFd& image_file_system = image_file_systems_[node.index];
    // After a failure, the daemon makes the same call and reports the error.
    if (!node.is_store && !image_file_system.IsValid()) {
      image_file_system = CreateImageFileSystem().value_or(UniqueFd());
    }
    const pid_t pid = fork();
    if (pid == 0) {
      std::cerr << ExecuteDaemon(layout_, node, network_.node_namespaces[request.node_index],
                                 cgroup_, request.notify_socket_path, image_file_system.Get())
                       .message()
                << std::endl;
      _exit(EXIT_FAILURE);
    }
    daemon_pids_[request.node_index] = std::max(pid, 0);
  }

  void ShutDown() {
    NamespaceInodes inodes = {network_.switch_namespace.GetInode()};
    for (const auto& node_namespace : network_.node_namespaces) {
      inodes.insert(node_namespace.GetInode());
    }
    // A child that has not entered its namespace yet would escape the scan.
    for (const pid_t pid : daemon_pids_) {
      if (pid != 0) kill(pid, SIGKILL);
    }
    ReapChildren(KillProcesses(inodes).ok() ? 0 : WNOHANG);
    for (const Node& node : layout_.GetNodes()) {
      unlink(GetPositionCopyPath(node.directory, node.address).c_str());
    }
    is_shut_down_ = true;
  }

  const PoolLayout& layout_;
  const PoolNetwork& network_;
  const std::optional<Cgroup> cgroup_;
  UniqueFd listener_;
  const ino_t socket_inode_;
  UniqueFd signal_fd_;
  std::vector<pid_t> daemon_pids_;  // Indexed by Node::index; 0 if the daemon does not run.
  std::vector<UniqueFd> image_file_systems_;  // The same index. See PassStoredDescriptor.
  bool is_shut_down_ = false;
};

absl::Status MountDisks(const PoolLayout& layout, uint64_t disk_bytes) {
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
    return MakeErrnoError("cannot create a mount namespace");
  }
  const std::string options = absl::StrCat("mode=0700,size=", disk_bytes);
  for (const Node& host : layout.GetHosts()) {
    if (mount("tmpfs", host.GetDataDirectory().c_str(), "tmpfs", 0, options.c_str()) != 0) {
      return MakeErrnoError("cannot mount a tmpfs on %s", host.GetDataDirectory().string());
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status StartSupervisor(const PoolLayout& layout, const PoolNetwork& network,
                             uint64_t disk_bytes) {
  if (disk_bytes != 0) FF_RETURN_IF_ERROR(MountDisks(layout, disk_bytes));
  FF_ASSIGN_OR_RETURN(UniqueFd listener,
                      BindPrivateSocket(layout.GetSupervisorSocketPath(), SOCK_STREAM));
  if (listen(listener.Get(), SOMAXCONN) != 0) return MakeErrnoError("listen failed");
  const ino_t socket_inode = GetSocketInode(layout);
  if (socket_inode == 0) return MakeErrnoError("cannot stat the supervisor's socket");
  std::optional<Cgroup> cgroup = ClaimPoolCgroup();
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoError("cannot fork the supervisor");
  if (pid > 0) return absl::OkStatus();

  Supervisor supervisor(layout, network, std::move(cgroup), std::move(listener), socket_inode);
  if (const absl::Status status = supervisor.Detach(); !status.ok()) {
    std::cerr << "flockfork: supervisor: " << status.message() << std::endl;
    _exit(EXIT_FAILURE);
  }
  supervisor.ServeRequests();
  _exit(EXIT_SUCCESS);
}

}  // namespace flockfork
