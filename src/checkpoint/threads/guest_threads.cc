#include "checkpoint/threads/guest_threads.h"

#include <absl/container/flat_hash_set.h>
#include <linux/kcmp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "base/machine.h"
#include "checkpoint/capture_request.h"
#include "checkpoint/confinement/landlock.h"
#include "checkpoint/refusal.h"
#include "checkpoint/threads/partial_transfer.h"
#include "checkpoint/threads/thread_description.h"
#include "memory/clone_userfaultfds.h"
#include "process/limits.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kSleepCheckInterval = 500ms;

absl::StatusOr<pid_t> FindThread(pid_t pid, pid_t inner_tid) {
  const auto is_match = [&](pid_t tid) {
    const auto status_text = ReadProcFile(pid, absl::StrCat("task/", tid, "/status"));
    return status_text.ok() && ParseInnerTid(*status_text) == inner_tid;
  };
  if (is_match(inner_tid)) return inner_tid;
  FF_ASSIGN_OR_RETURN(const std::vector<int> tids, ListProcDirectory(pid, "task"));
  if (const auto tid = std::ranges::find_if(tids, is_match); tid != tids.end()) return *tid;
  return absl::InvalidArgumentError(
      absl::StrFormat("process %d has no thread with ID %d", pid, inner_tid));
}

// Whether `tid` is a thread or a tracer process of the daemon that is about to detach its tracees.
bool IsTransientTracer(absl::string_view tid) {
  const auto name = ReadProcFile(static_cast<pid_t>(ParseNumber(tid)), "comm");
  return name.ok() && (*name == absl::StrCat(kFaultThreadName, "\n") ||
                       *name == absl::StrCat(kParentPauseThreadName, "\n"));
}

// NotFound: the thread is exiting, or the pager traces it until other threads have stopped.
absl::StatusOr<Tracee> SeizeThread(pid_t pid, pid_t tid) {
  constexpr int kMaxAttemptCount = 8;  // The pager can detach before the status is read.
  for (int attempt = 1;; ++attempt) {
    absl::StatusOr<Tracee> tracee = Tracee::Seize(tid, PTRACE_O_TRACEEXEC);
    // `tid` can have been reused since it was listed. The tracer's exit detaches that thread.
    if (tracee.ok() && syscall(SYS_tgkill, pid, tid, 0) != 0 && errno == ESRCH) {
      return absl::AbortedError(absl::StrFormat("thread %d has left process %d", tid, pid));
    }
    if (!absl::IsPermissionDenied(tracee.status())) return tracee;
    FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
    if (const auto tracer = FindField(status_text, "TracerPid"); tracer != "0") {
      if (IsTransientTracer(tracer)) return absl::NotFoundError("the daemon traces the thread");
      return MakeRefusal("thread %d is traced by process %s; detach the debugger", tid, tracer);
    }
    if (FindField(status_text, "State").find_first_of("ZX") == 0) {
      if (tid == pid) return MakeRefusal("the main thread has exited");
      return absl::NotFoundError(absl::StrFormat("thread %d has exited", tid));
    }
    if (attempt == kMaxAttemptCount) return tracee;
  }
}

absl::StatusOr<size_t> CountThreads(pid_t pid) {
  struct stat directory {};
  const std::string path = absl::StrCat("/proc/", pid, "/task");
  if (stat(path.c_str(), &directory) != 0) return MakeErrnoError("stat(%s) failed", path);
  return directory.st_nlink - 2;
}

bool HasState(pid_t tid, absl::string_view state_letter) {
  const std::string status_text = ReadProcFile(tid, "status").value_or("");
  return FindField(status_text, "State").substr(0, 1) == state_letter;
}

// A tracer spends most of its time waking tracees, each of which then needs a core too. The figures
// are in journal/capture-pause.md. The count includes the tracer of the calling thread.
size_t ChooseTracerCount(size_t thread_count) {
  constexpr size_t kMinThreadsPerTracer = 4;
  constexpr size_t kMaxTracerCount = 4;
  const size_t limit = std::min<size_t>(kMaxTracerCount, GetUsableCoreCount() / 2);
  return 1 + std::min(thread_count / kMinThreadsPerTracer, limit);
}

// Returns false if `descriptor` has no thread `tid`.
bool MoveThreadToFront(pid_t tid, proto::Descriptor& descriptor) {
  auto& threads = *descriptor.mutable_threads();
  const auto match =
      std::find_if(threads.pointer_begin(), threads.pointer_end(),
                   [tid](const proto::Thread* thread) { return thread->tid() == tid; });
  if (match == threads.pointer_end()) return false;
  std::rotate(threads.pointer_begin(), match, match + 1);
  return true;
}

}  // namespace

absl::StatusOr<std::unique_ptr<GuestThreads>> GuestThreads::Attach(
    const PeerIdentity& guest, const agent_protocol::Hello& hello, bool has_collapse_filter,
    TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const pid_t tid, FindThread(guest.pid, hello.tid));
  FF_ASSIGN_OR_RETURN(std::string status_text, ReadProcFile(tid, "status"));
  FF_RETURN_IF_ERROR(CheckOwnership(guest, status_text));
  // The ParentPause of a call that has just failed can still trace the thread.
  while (Clock::now() < deadline && IsTransientTracer(FindField(status_text, "TracerPid"))) {
    std::this_thread::sleep_for(1ms);
    FF_ASSIGN_OR_RETURN(status_text, ReadProcFile(tid, "status"));
  }
  FF_ASSIGN_OR_RETURN(const Tracee caller, SeizeThread(guest.pid, tid));
  // Until it was seized, the thread could execute a set-user-ID program, or its ID be reused.
  FF_ASSIGN_OR_RETURN(const std::string seized_status_text, ReadProcFile(tid, "status"));
  FF_RETURN_IF_ERROR(CheckOwnership(guest, seized_status_text));
  FF_ASSIGN_OR_RETURN(const size_t thread_count, CountThreads(guest.pid));
  std::unique_ptr<GuestThreads> threads(new GuestThreads(
      guest, hello, caller, has_collapse_filter, deadline, ChooseTracerCount(thread_count)));
  return threads;
}

// The kernel queues even an ignored signal for a traced thread, and wakes another thread if that
// one is stopped, which would end a transfer with a partial count.
absl::Status GuestThreads::StopBlockedTransfers() {
  FF_ASSIGN_OR_RETURN(const std::vector<int> tids, ListProcDirectory(guest_.pid, "task"));
  for (const pid_t tid : tids) {
    if (tid == caller_.GetTid() || !IsBlockedInTransfer(guest_.pid, tid)) continue;
    const absl::StatusOr<Tracee> tracee = SeizeThread(guest_.pid, tid);
    if (tracee.ok()) shards_.front().running_threads.push_back(*tracee);
  }
  FF_RETURN_IF_ERROR(StopShard(shards_.front()));
  // A thread whose transfer ended before its stop can hold a lock that a fork handler needs.
  std::erase_if(shards_.front().threads, [this](const StoppedThread& thread) {
    const Tracee& tracee = thread.GetTracee();
    return !thread.HasPartialTransfer() && !IsBlockedInTransfer(guest_.pid, tracee.GetTid()) &&
           tracee.Detach().ok();
  });
  return absl::OkStatus();
}

absl::Status GuestThreads::TraceCallerSyscalls() {
  FF_RETURN_IF_ERROR(StopBlockedTransfers());
  FF_RETURN_IF_ERROR(caller_.Interrupt());
  FF_RETURN_IF_ERROR(caller_.WaitForInterrupt(deadline_));
  return caller_.ContinueToSyscall();
}

absl::Status GuestThreads::StopOtherThreadsAtFork(absl::FunctionRef<bool()> is_cancelled) {
  constexpr Duration kCancellationCheckInterval = 20ms;
  constexpr int kMaxSleepIntervalCount = 5;
  const TimePoint transfer_resume_time =
      Clock::now() + std::min<Duration>((deadline_ - Clock::now()) / 8, 5s);
  skips_uninterruptible_threads_ = true;
  for (int sleep_interval_count = 0; !is_cancelled();) {
    // A fork handler can wait for a thread that StopBlockedTransfers has stopped.
    if (sleep_interval_count >= kMaxSleepIntervalCount || Clock::now() >= transfer_resume_time) {
      if (CountStoppedThreads() > 0) ResumeThreads();
    }
    const absl::Status status =
        caller_.WaitForSyscallStop(Clock::now() + kCancellationCheckInterval);
    if (absl::IsDeadlineExceeded(status)) {
      if (HasState(caller_.GetTid(), "S")) ++sleep_interval_count;
      continue;
    }
    FF_RETURN_IF_ERROR(status);
    FF_ASSIGN_OR_RETURN(const user_regs_struct registers, caller_.GetRegisters());
    if (registers.orig_rax == SYS_fork ||
        (registers.orig_rax == SYS_clone && (registers.rdi & CLONE_VM) == 0)) {
      FF_RETURN_IF_ERROR(StopOtherThreads());
      return caller_.Detach();
    }
    FF_RETURN_IF_ERROR(caller_.ContinueToSyscall());
  }
  return MakeRefusal(
      "fork_function has not called fork(2) on the calling thread, while other threads can write "
      "to shared memory or use descriptors");
}

void GuestThreads::ResumeThreads() {
  const auto detach_shard = [this](size_t index) {
    for (const StoppedThread& thread : std::exchange(shards_[index].threads, {})) {
      thread.GetTracee().Detach().IgnoreError();
    }
    return absl::OkStatus();
  };
  tracers_.RunTask(detach_shard).IgnoreError();
}

absl::Status GuestThreads::AttachOtherThreads() {
  FF_ASSIGN_OR_RETURN(std::vector<int> tids, ListProcDirectory(guest_.pid, "task"));
  if (tids.size() > kMaxThreadCount) {
    return MakeRefusal("the process has %d threads, and the limit is %d", tids.size(),
                       kMaxThreadCount);
  }
  absl::flat_hash_set<pid_t> known_tids = {caller_.GetTid()};
  for (const Shard& shard : shards_) {
    for (const auto& thread : shard.threads) known_tids.insert(thread.GetTracee().GetTid());
    known_tids.insert(shard.uninterruptible_tids.begin(), shard.uninterruptible_tids.end());
  }
  std::erase_if(tids, [&](pid_t tid) { return known_tids.contains(tid); });
  // Shard 0 has the calling thread, which needs much more work, and others only if it is alone.
  const size_t first_shard = shards_.size() > 1 ? 1 : 0;
  return tracers_.RunTask([&](size_t index) {
    if (index < first_shard) return absl::OkStatus();
    for (size_t next = index - first_shard; next < tids.size();
         next += shards_.size() - first_shard) {
      const absl::StatusOr<Tracee> tracee = SeizeThread(guest_.pid, tids[next]);
      if (absl::IsNotFound(tracee.status())) continue;
      FF_RETURN_IF_ERROR(tracee.status());
      shards_[index].running_threads.push_back(*tracee);
    }
    return absl::OkStatus();
  });
}

size_t GuestThreads::CountStoppedThreads() const {
  size_t thread_count = 0;
  for (const Shard& shard : shards_) {
    thread_count += shard.threads.size() + shard.uninterruptible_tids.size();
  }
  return thread_count;
}

absl::Status GuestThreads::StopOtherThreads() {
  // A listing can miss threads while others start and exit, so the kernel's count decides.
  while (Clock::now() < deadline_) {
    FF_RETURN_IF_ERROR(
        tracers_.RunTask([this](size_t index) { return StopShard(shards_[index]); }));
    FF_ASSIGN_OR_RETURN(const size_t thread_count, CountThreads(guest_.pid));
    if (thread_count == CountStoppedThreads() + 1) return absl::OkStatus();
    FF_RETURN_IF_ERROR(AttachOtherThreads());
  }
  return absl::DeadlineExceededError("the guest's threads did not stop before the deadline");
}

absl::Status GuestThreads::StopShard(Shard& shard) const {
  // After an error, threads that were interrupted still need their system calls restarted.
  absl::Status status;
  const auto record_error = [&](const absl::Status& error) {
    if (!absl::IsNotFound(error)) status.Update(error);
  };
  for (const Tracee& tracee : shard.running_threads) record_error(tracee.Interrupt());
  const TimePoint deadline = GetStepDeadline(deadline_);
  TimePoint check_time =
      skips_uninterruptible_threads_ ? Clock::now() + kSleepCheckInterval : deadline;
  for (const Tracee& tracee : std::exchange(shard.running_threads, {})) {
    absl::StatusOr<StoppedThread> thread = StoppedThread::WaitForInterrupt(tracee, check_time);
    while (absl::IsDeadlineExceeded(thread.status()) && check_time < deadline) {
      if (HasState(tracee.GetTid(), "D")) {
        shard.uninterruptible_tids.push_back(tracee.GetTid());
        thread = absl::NotFoundError("the thread sleeps in the kernel");
      } else {
        check_time = std::min(deadline, Clock::now() + kSleepCheckInterval);
        thread = StoppedThread::WaitForInterrupt(tracee, check_time);
      }
    }
    if (thread.ok()) {
      thread->ContinuePartialTransfer(guest_.pid, hello_.trampolines.query_address);
      shard.threads.push_back(*thread);
    }
    record_error(thread.status());
  }
  return status;
}

absl::Status GuestThreads::StopCaller() {
  FF_RETURN_IF_ERROR(caller_.Interrupt());
  FF_ASSIGN_OR_RETURN(const auto caller,
                      StoppedThread::WaitForInterrupt(caller_, deadline_ + kCaptureStepGrace));
  shards_.front().threads.push_back(caller);
  return absl::OkStatus();
}

absl::StatusOr<ThreadQuery> GuestThreads::StartQuery(const StoppedThread& thread,
                                                     proto::Thread& description) const {
  FF_RETURN_IF_ERROR(
      ReadPendingSignals(thread.GetTracee(), 0, *description.mutable_pending_signals()));
  FF_RETURN_IF_ERROR(DescribeFutexes(thread, IsCaller(thread), description));
  // The calling thread passes the Landlock test on itself, and CheckLandlock makes a real one.
  return ThreadQuery::Start(thread, hello_.trampolines,
                            IsCaller(thread) ? hello_.tid : hello_.peer_pid);
}

absl::Status GuestThreads::QueryShard(Shard& shard) const {
  // A query that has started must finish, or its thread would run on in the trampoline.
  absl::Status status;
  std::vector<ThreadQuery> queries;
  for (const StoppedThread& thread : shard.threads) {
    absl::StatusOr<ThreadQuery> query = StartQuery(thread, shard.descriptions.emplace_back());
    status = query.status();
    if (!status.ok()) break;
    queries.push_back(*std::move(query));
  }
  for (size_t index = 0; index < queries.size(); ++index) {
    const auto state = queries[index].FinishQuery(deadline_ + kCaptureStepGrace);
    if (state.ok()) shard.landlock_results.push_back(state->landlock_result);
    status.Update(state.ok()
                      ? AddPrivateState(shard.threads[index], *state, shard.descriptions[index])
                      : state.status());
  }
  return status;
}

absl::Status GuestThreads::DescribeCaller() {
  const StoppedThread& caller = shards_.front().threads.back();
  proto::Thread& description = shards_.front().descriptions.back();
  FF_RETURN_IF_ERROR(DescribeThread(caller, guest_, seccomp_, description));
  user_regs_struct registers = caller.GetCloneRegisters();
  registers.orig_rax = kNoSyscall;
  registers.rip = hello_.resume_address;
  registers.rdi = hello_.resume_argument;
  registers.rsp = hello_.resume_stack_pointer;
  description.set_registers(&registers, sizeof registers);
  return VerifySecurebits(caller, description);
}

absl::Status GuestThreads::QueryThreads(absl::FunctionRef<absl::Status()> use_agent,
                                        absl::FunctionRef<void()> on_caller_stopped) {
  // The agent reads the timers. One that expired after the read of its thread's pending signals,
  // and before that of its setting, would be lost.
  FF_RETURN_IF_ERROR(
      tracers_.RunTask([&](size_t index) { return index == 0 ? use_agent() : absl::OkStatus(); }));
  FF_RETURN_IF_ERROR(tracers_.RunTask([&](size_t index) {
    if (index == 0) {
      FF_RETURN_IF_ERROR(StopCaller());
      on_caller_stopped();
    }
    FF_RETURN_IF_ERROR(QueryShard(shards_[index]));
    return index == 0 ? DescribeCaller() : absl::OkStatus();
  }));
  // The guest supplies the code of the queries. A thread that one of them started could execute a
  // set-user-ID program, which would also have ended the calling thread.
  FF_ASSIGN_OR_RETURN(const size_t thread_count, CountThreads(guest_.pid));
  if (thread_count != CountStoppedThreads()) {
    return absl::PermissionDeniedError("the guest started a thread while it was paused");
  }
  // This fails without the calling thread. It comes last because a query can hold a SIGURG.
  return ReadPendingSignals(caller_, PTRACE_PEEKSIGINFO_SHARED, shared_pending_signals_);
}

std::vector<siginfo_t> GuestThreads::ListPendingSignals() const {
  std::vector<siginfo_t> signals;
  const auto add_signals = [&](const auto& queue) {
    for (const std::string& signal : queue) {
      std::memcpy(&signals.emplace_back(), signal.data(), sizeof(siginfo_t));
    }
  };
  add_signals(shared_pending_signals_);
  for (const Shard& shard : shards_) {
    for (const proto::Thread& thread : shard.descriptions) add_signals(thread.pending_signals());
  }
  return signals;
}

std::vector<uint64_t> GuestThreads::ListRobustListAddresses() const {
  std::vector<uint64_t> addresses;
  for (const Shard& shard : shards_) {
    for (const proto::Thread& thread : shard.descriptions) {
      addresses.push_back(thread.robust_list_address());
    }
  }
  return addresses;
}

absl::Status GuestThreads::ResumeCaller() {
  shards_.front().threads.pop_back();
  return caller_.Detach();
}

absl::Status GuestThreads::VisitStoppedThreads(const Visitor& visit) {
  return tracers_.RunTask([&](size_t shard_index) {
    Shard& shard = shards_[shard_index];
    for (size_t index = 0; index < shard.threads.size(); ++index) {
      FF_RETURN_IF_ERROR(visit(shard.threads[index], shard.descriptions[index]));
    }
    return absl::OkStatus();
  });
}

absl::Status GuestThreads::DescribeOtherThreads() {
  return VisitStoppedThreads([this](const StoppedThread& thread, proto::Thread& description) {
    return DescribeThread(thread, guest_, seccomp_, description);
  });
}

absl::Status GuestThreads::VerifySecurebits(const StoppedThread& thread,
                                            const proto::Thread& description) const {
  FF_ASSIGN_OR_RETURN(const int64_t securebits,
                      ExecuteVerifiedSyscall(thread, {SYS_prctl, {PR_GET_SECUREBITS}},
                                             hello_.trampolines, deadline_ + kCaptureStepGrace));
  if (securebits == description.credentials().securebits()) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrFormat("thread %d reported false securebits", description.tid()));
}

// A thread could take over the calling thread, whose memory it shares. So a false claim to that
// thread's credentials gains nothing, and only other claims are verified.
absl::Status GuestThreads::VerifyOtherSecurebits() {
  const std::string caller_credentials =
      shards_.front().descriptions.back().credentials().SerializeAsString();
  const auto matches_caller = [&](const proto::Thread& description) {
    return description.credentials().SerializeAsString() == caller_credentials;
  };
  const auto is_uniform = [&](const Shard& shard) {
    return std::ranges::all_of(shard.descriptions, matches_caller);
  };
  if (std::ranges::all_of(shards_, is_uniform)) return absl::OkStatus();
  return VisitStoppedThreads([&](const StoppedThread& thread, const proto::Thread& description) {
    return matches_caller(description) ? absl::OkStatus() : VerifySecurebits(thread, description);
  });
}

// The query has run under the thread's filters, which can forge both an error and success.
bool GuestThreads::MayHideLandlockDomain(const Shard& shard, size_t index) {
  const proto::Thread& description = shard.descriptions[index];
  return !description.seccomp_filter_indexes().empty() &&
         (shard.landlock_results[index] != 0 || seccomp_.MayForgeSuccess()) &&
         IsLandlockAvailable();
}

absl::Status GuestThreads::VerifyOtherLandlockResults() {
  if (!seccomp_.HasFilters()) return absl::OkStatus();
  const auto peer_pid = static_cast<uint64_t>(hello_.peer_pid);
  const Syscall call{SYS_kcmp, {peer_pid, peer_pid, KCMP_VM}};
  return tracers_.RunTask([&](size_t shard_index) -> absl::Status {
    const Shard& shard = shards_[shard_index];
    for (size_t index = 0; index < shard.threads.size(); ++index) {
      if (!MayHideLandlockDomain(shard, index)) continue;
      const StoppedThread& thread = shard.threads[index];
      FF_ASSIGN_OR_RETURN(
          const int64_t result,
          ExecuteVerifiedSyscall(thread, call, hello_.trampolines, deadline_ + kCaptureStepGrace));
      if (result == 0) continue;
      return MakeRefusal(
          "thread %d may have Landlock rules, and its seccomp filter prevents the test for them; "
          "use no Landlock rules, and a filter that allows clone and landlock_* and never returns "
          "errno 0",
          thread.GetTracee().GetTid());
    }
    return absl::OkStatus();
  });
}

absl::Status GuestThreads::MoveDescriptions(proto::Descriptor& descriptor) {
  descriptor.mutable_pending_signals()->Swap(&shared_pending_signals_);
  seccomp_.CopyFilters(*descriptor.mutable_confinement());
  descriptor.set_calling_tid(hello_.tid);
  for (Shard& shard : shards_) {
    for (proto::Thread& description : shard.descriptions) {
      *descriptor.add_threads() = std::move(description);
    }
  }
  if (!MoveThreadToFront(hello_.pid, descriptor)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("pid=%d is not a thread of the guest", hello_.pid));
  }
  // A guest that forks itself has checked that its other threads tolerate the new ID.
  const bool allows_other_threads = hello_.replaced_pid == hello_.pid && hello_.tid == hello_.pid;
  if (hello_.replaced_pid != 0 && !allows_other_threads && descriptor.threads_size() > 1) {
    return MakeRefusal(
        "a fork handler has started a thread in the fork(2) child, and no prepare handler ends it; "
        "use that library only in the clones, or fork without FF_FORK_CALLING_THREAD");
  }
  descriptor.set_parent_pid(hello_.replaced_pid);
  return absl::OkStatus();
}

}  // namespace flockfork
