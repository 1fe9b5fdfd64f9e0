// ff_fork: the guest's side of Operation::kFork.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <string_view>

#include "checkpoint/agent/guest_agent.h"
#include "checkpoint/agent/trampolines.h"
#include "guest/atomic_list.h"
#include "guest/capture_child.h"
#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "guest/exit_report.h"
#include "guest/fork_arguments.h"
#include "guest/fork_lock.h"
#include "guest/hints.h"
#include "guest/last_error.h"
#include "guest/model/clone_model.h"
#include "guest/own_mappings.h"

namespace flockfork::guest {
namespace {

using guest_protocol::ForkArguments;
using guest_protocol::ForkGrant;
using guest_protocol::kDefaultTimeoutMs;
using guest_protocol::Operation;

struct CloneHook {
  ff_clone_hook function;
  void* context;
};
AtomicList<CloneHook> clone_hooks;

void RunCloneHooks(uint32_t clone_id) {
  clone_hooks.VisitOldestFirst([&](CloneHook hook) { hook.function(clone_id, hook.context); });
}

constexpr int kWaitIntervalMs = 250;

[[gnu::constructor]] void RegisterForkLockReset() {
  pthread_atfork(nullptr, nullptr, ForkLock::ResetInChild);
}

// Keeps signal handlers, which are user code, from running in a clone that may never be listed.
class ScopedSignalMask {
 public:
  ScopedSignalMask() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ScopedSignalMask(const ScopedSignalMask&) = delete;
  ScopedSignalMask& operator=(const ScopedSignalMask&) = delete;
  ~ScopedSignalMask() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

int ChooseCloneModel(uint32_t flags, CloneModel& model) {
  const CancellationGuard cancellation_guard;
  bool has_hook = false;
  clone_hooks.VisitOldestFirst([&](CloneHook /*hook*/) { has_hook = true; });
  return model.ChooseModel(flags, has_hook);
}

// The steps of one fork, numbered as in guest_protocol.h.
class ForkExchange {
 public:
  ForkExchange(const ff_fork_options& options, const ff_fork_attributes& attributes,
               const ForkHints& hints, CloneModel& model)
      : arguments_(MakeForkArguments(options, attributes)),
        clone_hosts_(attributes.clone_hosts),
        fork_function_(attributes.fork_function),
        is_cancelled_((attributes.flags & FF_FORK_CANCELLABLE) != 0 ? attributes.is_cancelled
                                                                    : nullptr),
        deadline_(options.timeout_ms != 0 ? options.timeout_ms : kDefaultTimeoutMs),
        hints_(hints),
        model_(model),
        replaced_pid_(model.HasNewProcessId() ? getpid() : 0) {}

  // Fills `handle` and returns 0 in the parent and in each clone, or fails in the parent alone.
  int Run(ff_cluster& handle) {
    const bool copies_all_threads = (arguments_.flags & guest_protocol::kCallingThread) == 0;
    if (const int error = lock_.Acquire(deadline_, copies_all_threads); error != 0) return error;
    const int error = RunSteps();
    lock_.Resume();
    if (error != 0) return error;
    // Under the lock, or the clones of the next fork could take the handle for their own.
    handle = MakeHandle(grant_);
    if (grant_.member_id == guest_protocol::kParentId && !IsCaptureOnly()) {
      RecordParentHandleOpened(grant_.fork_id);
    }
    return 0;
  }

 private:
  bool IsCaptureOnly() const { return (arguments_.flags & guest_protocol::kCaptureOnly) != 0; }

  int RunSteps() {
    if (const int error = RequestFork(); error != 0) return error;
    if (connection_.GetReply().value == guest_protocol::kHasRetainedImage) return FinishInParent();
    const bool captures_child = (arguments_.flags & guest_protocol::kCallingThread) != 0;
    // See ParentPause. After a timeout, the wait for the child fails.
    if (captures_child) connection_.WaitUntilReadable(deadline_.Extend(kReplyGraceMs));
    const int parent_userfaultfd =
        captures_child ? static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))
                       : -1;
    UniqueFd userfaultfd_owner(parent_userfaultfd);
    const pid_t child_pid =
        captures_child ? StartCaptureChild(fork_function_, connection_.GetFd()) : 0;
    if (child_pid < 0) return child_pid;
    int agent_error = 0;
    if (child_pid > 0) {
      const bool is_cancelled =
          !WaitForHosts([&](Deadline end) { return WaitForChildExit(child_pid, end); });
      agent_error = WaitForCaptureChild(child_pid, Deadline(/*timeout_ms=*/0));
      if (is_cancelled) return AbandonFork(-EINTR, "the call was cancelled");
      // A killed child can have left a message unread, so the daemon's reply cannot be located.
      if (agent_error == -ECHILD) return AbandonFork(-ECHILD, "a signal killed the fork(2) child");
      if (agent_error == -ETIMEDOUT) {
        return AbandonFork(-ETIMEDOUT, "the fork(2) child timed out; raise timeout_ms");
      }
    } else {
      if (captures_child) model_.PrepareCaptureChild();
      const ScopedSignalMask signal_mask;
      const ScopedProbeExclusion probe_exclusion;
      AgentRole role = AgentRole::kParent;
      userfaultfd_owner.Reset();
      agent_error = RunCheckpointAgent(connection_.GetFd(), &role, parent_userfaultfd,
                                       deadline_.Extend(kReplyGraceMs).GetRemainingMilliseconds(),
                                       replaced_pid_);
      if (role == AgentRole::kClone) return FinishInClone();
      if (captures_child) ExitCaptureChild(agent_error);
      if (agent_error == -ETIMEDOUT) {
        return SetLastError(agent_error, "ff_fork: the daemon did not finish the capture in time");
      }
    }
    return agent_error != 0 ? ReportAgentError(agent_error) : FinishInParent();
  }

  // Step 1.
  int RequestFork() {
    const std::span scratch = hints_.GetScratchRanges();
    const std::span prefetch = hints_.GetPrefetchRanges();
    arguments_.timeout_ms = std::max(1, deadline_.GetRemainingMilliseconds());
    arguments_.query_trampoline_address = GetTrampolines().query_address;
    arguments_.scratch_range_count = scratch.size();
    arguments_.prefetch_range_count = prefetch.size();
    int error =
        connection_.Open({.operation = Operation::kFork,
                          .payload_bytes = sizeof arguments_ + scratch.size_bytes() +
                                           prefetch.size_bytes() + arguments_.clone_hosts_bytes});
    if (error == 0) error = connection_.Send(&arguments_, sizeof arguments_);
    if (error == 0) error = connection_.Send(scratch.data(), scratch.size_bytes());
    if (error == 0) error = connection_.Send(prefetch.data(), prefetch.size_bytes());
    VisitCloneHosts(clone_hosts_, [&](std::string_view part) {
      if (error == 0) error = connection_.Send(part.data(), part.size());
    });
    if (error != 0) return error;
    return connection_.ReceiveReply(deadline_.Extend(kReplyGraceMs), &grant_, sizeof grant_);
  }

  // Step 4. A clone without a grant is unlisted and must not return.
  int FinishInClone() {
    model_.TransferLocks();
    UniqueFd channel;
    if (connection_.ReceiveReply(Deadline(), &grant_, sizeof grant_, &channel) != 0) {
      _exit(EXIT_FAILURE);
    }
    grant_.channel_fd = channel.Release();
    BecomeClone(grant_);
    return 0;
  }

  // The daemon inspects the child until it sends its next reply, which is left for the parent.
  [[noreturn]] void ExitCaptureChild(int agent_error) const {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (agent_error == 0) connection_.WaitUntilReadable(deadline_.Extend(kReplyGraceMs));
    _exit(-agent_error);
  }

  // Prefers the daemon's explanation, which names the state that cannot be forked.
  int ReportAgentError(int agent_error) {
    shutdown(connection_.GetFd(), SHUT_WR);
    const int error = connection_.ReceiveReply(Deadline(kReplyGraceMs));
    // The agent of a child that started late takes the daemon's reply for a command.
    if (deadline_.HasExpired() && (connection_.IsBroken() || error == -EPROTO)) {
      return SetLastError(-ETIMEDOUT, "ff_fork: the checkpoint timed out; raise timeout_ms");
    }
    if (error != 0 && !connection_.IsBroken()) return error;
    if (agent_error == -EPIPE) agent_error = -ECONNRESET;
    return SetLastError(agent_error, "ff_fork: the checkpoint failed: %s; see the daemon's log",
                        DescribeError(agent_error));
  }

  // Repeats `wait` until it returns true or the call has timed out. Returns false after a
  // cancellation.
  template <typename Wait>
  bool WaitForHosts(Wait wait) {
    const Deadline deadline = deadline_.Extend(kReplyGraceMs);
    while (!wait(Deadline(std::min(kWaitIntervalMs, deadline.GetRemainingMilliseconds()))) &&
           !deadline.HasExpired()) {
      if ((arguments_.flags & guest_protocol::kElastic) == 0) lock_.Suspend();
      if (is_cancelled_ != nullptr && is_cancelled_() == 1) return false;
    }
    return true;
  }

  // Returns `error`, unless the daemon has announced a commit that then succeeds.
  int AbandonFork(int error, const char* cause) {
    shutdown(connection_.GetFd(), SHUT_RDWR);
    uint32_t unread_bytes = 0;
    ioctl(connection_.GetFd(), FIONREAD, &unread_bytes);
    if (unread_bytes >= sizeof(guest_protocol::Reply) && ResolveFork() == 0) return 0;
    return SetLastError(error, "ff_fork: %s", cause);
  }

  // Steps 3 and 4.
  int FinishInParent() {
    if (!WaitForHosts([this](Deadline end) { return connection_.WaitUntilReadable(end); })) {
      return AbandonFork(-EINTR, "the call was cancelled");
    }
    if (const int error = connection_.ReceiveReply(deadline_.Extend(kReplyGraceMs)); error != 0) {
      return error;
    }
    if (IsCaptureOnly()) return 0;
    const int error = ReceiveParentGrant();
    return error != 0 && connection_.IsBroken() ? ResolveFork() : error;
  }

  // The member list may have been written, so only a daemon's answer can end the call.
  int ResolveFork() {
    const auto request = MakeRequest(grant_, Operation::kResolveFork);
    while (true) {
      poll(nullptr, 0, kReconnectIntervalMs);
      connection_ = DaemonConnection(GetLocalSocketPath());
      int error = connection_.Open(request);
      if (error == 0) error = ReceiveParentGrant();
      if (error == 0 || !connection_.IsBroken()) return error;
    }
  }

  int ReceiveParentGrant() {
    const int error = connection_.ReceiveReply(Deadline(), &grant_, sizeof grant_);
    // A container can have the socket at another path than the daemon's.
    snprintf(grant_.socket_path, sizeof grant_.socket_path, "%s", GetLocalSocketPath());
    return error;
  }

  ForkLock lock_;
  ForkArguments arguments_;
  const char* clone_hosts_;
  pid_t (*fork_function_)();
  int (*is_cancelled_)();
  Deadline deadline_;
  const ForkHints& hints_;
  CloneModel& model_;
  pid_t replaced_pid_;
  DaemonConnection connection_{GetLocalSocketPath()};
  ForkGrant grant_;
};

}  // namespace

extern "C" int ff_fork_with_attributes(const ff_fork_options* options,
                                       const ff_fork_attributes* attributes, ff_cluster** cluster) {
  if (cluster != nullptr) *cluster = nullptr;
  // Before any check, because a failed call consumes the hints too.
  ForkHints hints;
  if (const int error = hints.TakePending(); error != 0) return error;
  if (options == nullptr || cluster == nullptr) {
    return SetLastError(-EINVAL, "ff_fork: options and cluster must not be NULL");
  }
  if (attributes == nullptr) return SetLastError(-EINVAL, "%s: attributes is NULL", __func__);
  if (const int error = ValidateForkCall(*options, *attributes); error != 0) return error;
  // Allocated first, because nothing may fail after the commit.
  MallocPtr<ff_cluster> handle = AllocateZeroed<ff_cluster>();
  if (!handle) return SetLastError(-ENOMEM, "ff_fork: no memory for the handle");
  CloneModel model;
  if (const int error = ChooseCloneModel(attributes->flags, model); error != 0) return error;

  if (const int error = ForkExchange(*options, *attributes, hints, model).Run(*handle);
      error != 0) {
    return error;
  }
  const uint32_t member_id = handle->grant.member_id;
  *cluster = handle.release();
  if (member_id != 0) {
    model.NotifyLibraries();
    RunCloneHooks(member_id);
  }
  return static_cast<int>(member_id);
}

extern "C" int ff_fork_with_flags(const ff_fork_options* options, uint32_t flags,
                                  ff_cluster** cluster) {
  const ff_fork_attributes attributes{.flags = flags};
  return ff_fork_with_attributes(options, &attributes, cluster);
}

extern "C" int ff_fork_for_task_queue(const ff_fork_options* options, uint32_t flags,
                                      const ff_task_queue_address* address, ff_cluster** cluster) {
  static constexpr ff_task_queue_address kInvalidAddress{};
  const ff_fork_attributes attributes{
      .flags = flags, .task_queue = address != nullptr ? address : &kInvalidAddress};
  return ff_fork_with_attributes(options, &attributes, cluster);
}

extern "C" int ff_fork(const ff_fork_options* options, ff_cluster** cluster) {
  return ff_fork_with_flags(options, /*flags=*/0, cluster);
}

extern "C" int ff_check_fork() {
  CloneModel model;
  if (const int error = ChooseCloneModel(/*flags=*/0, model); error != 0) return error;
  const Deadline deadline(kDefaultTimeoutMs + kReplyGraceMs);
  ForkLock lock;
  DaemonConnection connection(GetLocalSocketPath());
  int error = lock.Acquire(deadline, /*copies_all_threads=*/true);
  if (error == 0) error = connection.Open({.operation = Operation::kCheckFork});
  if (error == 0) error = connection.ReceiveReply(deadline);
  if (error != 0) return error;
  {
    const ScopedSignalMask signal_mask;
    const ScopedProbeExclusion probe_exclusion;
    AgentRole role = AgentRole::kParent;
    // After any other failure, no reply arrives either.
    if (RunCheckpointAgent(connection.GetFd(), &role, /*parent_userfaultfd=*/-1,
                           deadline.GetRemainingMilliseconds()) == -ETIMEDOUT) {
      return SetLastError(-ETIMEDOUT, "%s: the daemon did not finish the capture in time",
                          __func__);
    }
  }
  error = connection.ReceiveReply(deadline);
  return error != 0 ? error : static_cast<int>(connection.GetReply().value);
}

extern "C" int ff_become_task_child(ff_cluster* cluster, uint32_t hook_id) {
  CloseTaskSessions(*cluster);
  *cluster = MakeHandle(cluster->grant);
  cluster->tasks.is_task_child = true;
  InheritCloneHandle();
  // Below a lower hard limit, the daemon cannot tell this child's descendants from others.
  if (rlimit limit{}; getrlimit(RLIMIT_LOCKS, &limit) == 0) {
    limit.rlim_cur = task_protocol::kChildMarkerBase + getpid();
    setrlimit(RLIMIT_LOCKS, &limit);
  }
  // The session moves this process into a cgroup of its own, before the hooks allocate.
  DaemonConnection connection(cluster->grant.socket_path);
  if (const int error = OpenTaskSession(*cluster, connection, Deadline()); error != 0) return error;
  cluster->tasks.idle_clone_sessions[0].fd = connection.ReleaseIfIntact();
  if (hook_id != 0) RunCloneHooks(hook_id);
  return 0;
}

extern "C" int ff_register_clone_hook(ff_clone_hook hook, void* context) {
  if (hook == nullptr) return SetLastError(-EINVAL, "%s: hook is NULL", __func__);
  return clone_hooks.Push({hook, context}) ? 0 : SetLastError(-ENOMEM, "%s: no memory", __func__);
}

}  // namespace flockfork::guest
