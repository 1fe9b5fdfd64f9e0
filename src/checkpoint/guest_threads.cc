#include "checkpoint/guest_threads.h"

#include <absl/strings/str_replace.h>
#include <linux/kcmp.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/machine.h"
#include "base/procfs.h"
#include "checkpoint/capture_request.h"
#include "checkpoint/futex_pages.h"
#include "checkpoint/landlock.h"
#include "checkpoint/limits.h"
#include "checkpoint/refusal.h"
#include "checkpoint/thread_query.h"
#include "checkpoint/xsave_area.h"

namespace flockfork {
namespace {

constexpr uint32_t kAmxTileComponent = 18;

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

// NotFound: the thread is exiting.
absl::StatusOr<Tracee> SeizeThread(pid_t pid, pid_t tid) {
  absl::StatusOr<Tracee> tracee = Tracee::Seize(tid, PTRACE_O_TRACEEXEC);
  if (!absl::IsPermissionDenied(tracee.status())) return tracee;
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
  if (const auto tracer = FindField(status_text, "TracerPid"); tracer != "0") {
    return MakeRefusal("thread %d is traced by process %s; detach the debugger", tid, tracer);
  }
  if (FindField(status_text, "State").find_first_of("ZX") != 0) return tracee;
  if (tid == pid) return MakeRefusal("the main thread has exited");
  return absl::NotFoundError(absl::StrFormat("thread %d has exited", tid));
}

absl::StatusOr<size_t> CountThreads(pid_t pid) {
  struct stat directory {};
  const std::string path = absl::StrCat("/proc/", pid, "/task");
  if (stat(path.c_str(), &directory) != 0) return MakeErrnoError("stat(%s) failed", path);
  return directory.st_nlink - 2;
}

// A tracer spends most of its time waking tracees, each of which then needs a core too. The figures
// are in journal/capture-pause.md.
size_t ChooseTracerCount(size_t thread_count) {
  constexpr size_t kMinThreadsPerTracer = 4;
  constexpr size_t kMaxTracerCount = 8;
  const size_t limit = std::min<size_t>(kMaxTracerCount, GetUsableCoreCount() / 2);
  return std::max<size_t>(1, std::min(thread_count / kMinThreadsPerTracer, limit));
}

absl::Status ReadPendingSignals(const Tracee& tracee, uint32_t flags,
                                google::protobuf::RepeatedPtrField<std::string>& signals) {
  for (uint64_t index = 0; index <= kMaxPendingSignalCount; ++index) {
    const __ptrace_peeksiginfo_args request{.off = index, .flags = flags, .nr = 1};
    siginfo_t signal{};
    FF_ASSIGN_OR_RETURN(
        const int64_t count,
        tracee.CallPtrace(PTRACE_PEEKSIGINFO, reinterpret_cast<uint64_t>(&request), &signal));
    if (count == 0) return absl::OkStatus();
    if (signal.si_signo == SIGKILL || signal.si_signo == SIGSTOP) continue;
    signals.Add()->assign(reinterpret_cast<const char*>(&signal), sizeof signal);
  }
  return MakeRefusal("more than %d signals are pending", kMaxPendingSignalCount);
}

absl::Status AddPrivateState(const PrivateThreadState& state, proto::Thread& description) {
  description.set_signal_stack_address(reinterpret_cast<uint64_t>(state.signal_stack.ss_sp));
  description.set_signal_stack_bytes(state.signal_stack.ss_size);
  description.set_signal_stack_flags(state.signal_stack.ss_flags & ~SS_ONSTACK);
  description.set_clear_tid_address(state.clear_tid_address);
  description.mutable_credentials()->set_securebits(state.securebits);
  return InterpretLandlockResult(state.landlock_result, absl::StrCat("thread ", description.tid()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<GuestThreads>> GuestThreads::Attach(
    const PeerIdentity& guest, const agent_protocol::Hello& hello, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const pid_t tid, FindThread(guest.pid, hello.tid));
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
  FF_RETURN_IF_ERROR(CheckOwnership(guest, status_text));
  FF_ASSIGN_OR_RETURN(const Tracee caller, SeizeThread(guest.pid, tid));
  FF_ASSIGN_OR_RETURN(const size_t thread_count, CountThreads(guest.pid));
  std::unique_ptr<GuestThreads> threads(
      new GuestThreads(guest, hello, caller, deadline, ChooseTracerCount(thread_count)));
  FF_ASSIGN_OR_RETURN(threads->daemon_confinement_, ReadDaemonConfinement());
  return threads;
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

absl::Status GuestThreads::StopOtherThreads() {
  // A listing can miss threads while others start and exit, so the kernel's count decides.
  while (Clock::now() < deadline_) {
    FF_ASSIGN_OR_RETURN(const size_t thread_count, CountThreads(guest_.pid));
    absl::flat_hash_set<pid_t> known_tids = {caller_.GetTid()};
    for (const Shard& shard : shards_) {
      for (const auto& thread : shard.threads) known_tids.insert(thread.GetTracee().GetTid());
    }
    if (thread_count == known_tids.size()) return absl::OkStatus();
    if (thread_count > kMaxThreadCount) {
      return MakeRefusal("the process has %d threads, and the limit is %d", thread_count,
                         kMaxThreadCount);
    }
    FF_RETURN_IF_ERROR(StopNewThreads(known_tids));
  }
  return absl::DeadlineExceededError("the guest's threads did not stop before the deadline");
}

absl::Status GuestThreads::StopNewThreads(const absl::flat_hash_set<pid_t>& known_tids) {
  FF_ASSIGN_OR_RETURN(std::vector<int> tids, ListProcDirectory(guest_.pid, "task"));
  std::erase_if(tids, [&](pid_t tid) { return known_tids.contains(tid); });
  return tracers_.RunTask([&](size_t index) {
    const size_t start = tids.size() * index / shards_.size();
    const size_t end = tids.size() * (index + 1) / shards_.size();
    return StopThreads(std::span(tids).subspan(start, end - start), shards_[index]);
  });
}

absl::Status GuestThreads::StopThreads(std::span<const pid_t> tids, Shard& shard) const {
  // After an error, threads that were interrupted still need their system calls restarted.
  absl::Status status;
  const auto record_error = [&](const absl::Status& error) {
    if (!absl::IsNotFound(error)) status.Update(error);
  };
  std::vector<Tracee> tracees;
  for (const pid_t tid : tids) {
    if (!status.ok()) break;
    const absl::StatusOr<Tracee> tracee = SeizeThread(guest_.pid, tid);
    record_error(tracee.ok() ? tracees.emplace_back(*tracee).Interrupt() : tracee.status());
  }
  for (const Tracee& tracee : tracees) {
    const absl::StatusOr<StoppedThread> thread =
        StoppedThread::WaitForInterrupt(tracee, deadline_ + kCaptureStepGrace);
    if (thread.ok()) shard.threads.push_back(*thread);
    record_error(thread.status());
  }
  return status;
}

absl::Status GuestThreads::CheckThread(pid_t tid, absl::string_view status_text) const {
  if (static_cast<pid_t>(ParseNumber(FindField(status_text, "Tgid"))) != guest_.pid) {
    return absl::AbortedError(absl::StrFormat("thread ID %d was reused during the capture", tid));
  }
  if (ParseInnerTid(status_text) == 1) {
    return MakeRefusal("the process has PID 1; start it from an init process or a shell");
  }
  for (const int resource : {KCMP_FILES, KCMP_FS}) {
    if (syscall(SYS_kcmp, guest_.pid, tid, resource, 0, 0) == 0) continue;
    return MakeRefusal("thread %d has its own descriptor table or working directory", tid);
  }
  FF_RETURN_IF_ERROR(CheckOwnership(guest_, status_text));
  return CheckThreadConfinement(tid, status_text, daemon_confinement_);
}

absl::Status GuestThreads::DescribeThread(const StoppedThread& thread,
                                          proto::Thread& description) const {
  const Tracee& tracee = thread.GetTracee();
  const pid_t tid = tracee.GetTid();
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
  FF_RETURN_IF_ERROR(CheckThread(tid, status_text));
  description.set_tid(ParseInnerTid(status_text));
  description.set_name(
      absl::StrReplaceAll(FindField(status_text, "Name"), {{R"(\\)", R"(\)"}, {R"(\n)", "\n"}}));
  *description.mutable_credentials() = ParseCredentials(status_text);
  description.set_nice(getpriority(PRIO_PROCESS, tid));

  user_regs_struct registers = thread.GetCloneRegisters();
  if (IsCaller(thread)) {
    registers.orig_rax = kNoSyscall;
    registers.rip = hello_.resume_address;
    registers.rdi = hello_.resume_argument;
    registers.rsp = hello_.resume_stack_pointer;
  }
  description.set_registers(&registers, sizeof registers);
  FF_ASSIGN_OR_RETURN(const std::string xsave_area, tracee.GetXsaveArea());
  *description.mutable_extended_registers() = SplitXsaveArea(xsave_area);
  if (description.extended_registers().components().contains(kAmxTileComponent)) {
    return MakeRefusal("thread %d has AMX tiles in use; release them before ff_fork", tid);
  }

  description.set_signal_mask(thread.GetSignalMask());
  description.set_rseq_address(thread.GetRseq().rseq_abi_pointer);
  description.set_rseq_bytes(thread.GetRseq().rseq_abi_size);
  description.set_rseq_signature(thread.GetRseq().signature);
  uint64_t robust_list_address = 0;
  size_t robust_list_bytes = 0;
  if (syscall(SYS_get_robust_list, tid, &robust_list_address, &robust_list_bytes) != 0) {
    return MakeErrnoError("get_robust_list(tid=%d) failed", tid);
  }
  description.set_robust_list_address(robust_list_address);
  const user_regs_struct* futex_registers = IsCaller(thread) ? nullptr : &registers;
  for (const uint64_t address : FindFutexPages(tracee, futex_registers, robust_list_address)) {
    description.add_futex_page_addresses(address);
  }
  return ReadPendingSignals(tracee, 0, *description.mutable_pending_signals());
}

absl::Status GuestThreads::DescribeShard(Shard& shard) const {
  for (const StoppedThread& thread : shard.threads) {
    FF_RETURN_IF_ERROR(DescribeThread(thread, shard.descriptions.emplace_back()));
  }
  return absl::OkStatus();
}

absl::Status GuestThreads::QueryShard(Shard& shard) const {
  // A query that has started must finish, or its thread would run on in the trampoline.
  absl::Status status;
  std::vector<ThreadQuery> queries;
  for (const StoppedThread& thread : shard.threads) {
    // The calling thread passes the Landlock test on itself, and CheckLandlock repeats it.
    const pid_t peer_pid = IsCaller(thread) ? hello_.tid : hello_.peer_pid;
    absl::StatusOr<ThreadQuery> query = ThreadQuery::Start(thread, hello_.trampolines, peer_pid);
    status = query.status();
    if (!status.ok()) break;
    queries.push_back(*std::move(query));
  }
  for (size_t index = 0; index < queries.size(); ++index) {
    const auto state = queries[index].Finish(deadline_ + kCaptureStepGrace);
    status.Update(state.ok() ? AddPrivateState(*state, shard.descriptions[index]) : state.status());
  }
  return status;
}

// A thread could take over the calling thread, whose memory it shares. So a false claim to that
// thread's credentials gains nothing, and only other claims are verified.
absl::Status GuestThreads::VerifySecurebits(Shard& shard,
                                            const std::string& caller_credentials) const {
  for (size_t index = 0; const StoppedThread& thread : shard.threads) {
    proto::Credentials& credentials = *shard.descriptions[index++].mutable_credentials();
    if (!IsCaller(thread) && credentials.SerializeAsString() == caller_credentials) continue;
    FF_ASSIGN_OR_RETURN(const uint32_t securebits,
                        ReadSecurebits(thread, hello_.trampolines, deadline_ + kCaptureStepGrace));
    if (securebits != credentials.securebits()) {
      return absl::PermissionDeniedError(
          absl::StrFormat("thread %d reported false securebits", thread.GetTracee().GetTid()));
    }
  }
  return absl::OkStatus();
}

absl::Status GuestThreads::DescribeThreads(proto::Descriptor& descriptor) {
  FF_RETURN_IF_ERROR(caller_.Interrupt());
  FF_ASSIGN_OR_RETURN(const auto caller,
                      StoppedThread::WaitForInterrupt(caller_, deadline_ + kCaptureStepGrace));
  shards_.front().threads.push_back(caller);
  FF_RETURN_IF_ERROR(ReadPendingSignals(caller_, PTRACE_PEEKSIGINFO_SHARED,
                                        *descriptor.mutable_pending_signals()));
  // A query can move a pending signal and overwrites stack bytes, so all descriptions come first.
  FF_RETURN_IF_ERROR(
      tracers_.RunTask([this](size_t index) { return DescribeShard(shards_[index]); }));
  FF_RETURN_IF_ERROR(tracers_.RunTask([this](size_t index) { return QueryShard(shards_[index]); }));
  const std::string caller_credentials =
      shards_.front().descriptions.back().credentials().SerializeAsString();
  FF_RETURN_IF_ERROR(tracers_.RunTask(
      [&](size_t index) { return VerifySecurebits(shards_[index], caller_credentials); }));

  descriptor.set_calling_tid(hello_.tid);
  for (Shard& shard : shards_) {
    for (size_t index = 0; const StoppedThread& thread : shard.threads) {
      *descriptor.add_threads() = std::move(shard.descriptions[index++]);
      if (thread.GetTracee().GetTid() != guest_.pid) continue;
      descriptor.mutable_threads()->SwapElements(0, descriptor.threads_size() - 1);
    }
  }
  return absl::OkStatus();
}

absl::Status GuestThreads::ResumeCaller() {
  shards_.front().threads.pop_back();
  return caller_.Detach();
}

}  // namespace flockfork
