#include "checkpoint/memory/snapshot_exit_hold.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <future>

#include "base/pidfd.h"
#include "base/sleep.h"
#include "base/thread_start.h"
#include "checkpoint/blocking_worker.h"
#include "process/tracee.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kStopCheckInterval = 100ms;
// Below the 60 s after which Slurm drains a node whose job step has not ended.
constexpr Duration kCopyTimeout = 20s;
constexpr int kExitStopStatus = SIGTRAP | PTRACE_EVENT_EXIT << 8;
constexpr size_t kStackStartField = 28;  // Of proc_pid_stat(5).

// The snapshot process blocks all signals.
bool IsTerminationPending(pid_t pid) {
  const std::string status_text = ReadProcFile(pid, "status").value_or("");
  return (ParseNumber(FindField(status_text, "ShdPnd"), 16) >> (SIGTERM - 1) & 1) != 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<SnapshotExitHold>> SnapshotExitHold::Create(pid_t pid, int pidfd,
                                                                           int memory_fd, uid_t uid,
                                                                           RangeSet ranges) {
  std::unique_ptr<SnapshotExitHold> hold(new SnapshotExitHold(pidfd, memory_fd));
  FF_ASSIGN_OR_RETURN(hold->clear_refs_, OpenProcFile(pid, "clear_refs", O_WRONLY));
  FF_ASSIGN_OR_RETURN(const std::string stat_text, ReadProcFile(pid, "stat"));
  hold->stack_address_ = ParseStatField(stat_text, kStackStartField);

  const auto attach_status = std::make_shared<std::promise<absl::Status>>();
  std::future<absl::Status> result = attach_status->get_future();
  // The exit of this thread detaches the process.
  const auto trace_process = [self = hold.get(), pid, uid, ranges = std::move(ranges),
                              attach_status](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "ff-exit-hold");
    const absl::StatusOr<Tracee> process = Tracee::Seize(pid, PTRACE_O_TRACEEXIT);
    attach_status->set_value(process.status());
    bool has_seen_termination = false;
    while (process.ok() && SleepUnlessStopped(kStopCheckInterval, stop_token)) {
      const int stop_status = self->ReadStopStatus();
      if (stop_status != 0 && stop_status != kExitStopStatus) process->Continue().IgnoreError();
      // A service manager waits for the exit, and would fail the unit after a timeout.
      if (stop_status != kExitStopStatus && !has_seen_termination && IsTerminationPending(pid)) {
        has_seen_termination = true;
        if (self->CopyMemory(uid, ranges, stop_token).ok()) {
          self->is_killed_ = true;
          KillProcess(self->pidfd_);
          return;
        }
      }
      if (stop_status != kExitStopStatus) continue;
      self->is_killed_ = true;
      if (const absl::Status status = self->CopyMemory(uid, ranges, stop_token); !status.ok()) {
        spdlog::warn("cannot copy the killed snapshot process {}: {}", pid, status.ToString());
      }
      return;
    }
  };
  FF_RETURN_IF_ERROR(TryStartThread([&] { hold->thread_ = std::jthread(trace_process); }));
  FF_RETURN_IF_ERROR(result.get());
  return hold;
}

absl::Status SnapshotExitHold::CopyMemory(uid_t uid, const RangeSet& ranges,
                                          const std::stop_token& stop_token) {
  FF_ASSIGN_OR_RETURN(const auto worker, BlockingWorker::Start(uid));
  const auto memory = std::make_shared<UniqueFd>(fcntl(memory_fd_, F_DUPFD_CLOEXEC, 0));
  if (!memory->IsValid()) return MakeErrnoError("fcntl(F_DUPFD_CLOEXEC) failed");
  const auto copy = std::make_shared<std::shared_ptr<SnapshotCopy>>();
  worker->PostCall([memory, copy, ranges] {
    FF_ASSIGN_OR_RETURN(*copy, SnapshotCopy::Create(memory->Get(), ranges));
    return absl::OkStatus();
  });
  const TimePoint deadline = Clock::now() + kCopyTimeout;
  absl::Status status;
  do {
    if (stop_token.stop_requested()) return absl::OkStatus();
    status = worker->WaitForCalls(Clock::now() + kStopCheckInterval);
  } while (absl::IsDeadlineExceeded(status) && Clock::now() < deadline);
  FF_RETURN_IF_ERROR(status);
  FF_RETURN_IF_ERROR(CheckMemoryIsIntact());
  const absl::MutexLock lock(&mutex_);
  copy_ = *copy;
  return absl::OkStatus();
}

bool SnapshotExitHold::ReadCopy(uint64_t address, std::span<std::byte> destination) const {
  const absl::ReaderMutexLock lock(&mutex_);
  return copy_ != nullptr && copy_->ReadBytes(address, destination);
}

// Returns 0 unless the process is in a ptrace stop.
int SnapshotExitHold::ReadStopStatus() const {
  siginfo_t info{};
  waitid(P_PIDFD, pidfd_, &info, WSTOPPED | WNOHANG | WNOWAIT | __WALL);
  return info.si_status;
}

// After the discard, a written page of a private file mapping can read as the file's bytes, but a
// read of anonymous memory fails. The write, which only resets the peak resident size, needs the
// lock that a discard in progress holds.
absl::Status SnapshotExitHold::CheckMemoryIsIntact() const {
  char byte = 0;
  if ((ReadStopStatus() != kExitStopStatus && !is_killed_) ||
      (write(clear_refs_.Get(), "5", 1) == 1 &&
       pread(memory_fd_, &byte, 1, static_cast<off_t>(stack_address_)) == 1)) {
    return absl::OkStatus();
  }
  return absl::DataLossError("the kernel has discarded the memory of the killed snapshot process");
}

bool NeedsSnapshotExitHold(pid_t parent_pid) {
  const auto read_namespace = [](pid_t pid) { return ReadProcLink(pid, "ns/pid").value_or(""); };
  return read_namespace(parent_pid) != read_namespace(getpid());
}

bool CanCgroupEndBeforeDaemon(pid_t pid) {
  const auto read_cgroups = [](pid_t process) -> std::vector<std::string> {
    return absl::StrSplit(ReadProcFile(process, "cgroup").value_or(""), '\n', absl::SkipEmpty());
  };
  // Each line has one hierarchy's ID, controllers and path.
  const auto contains_cgroup = [](const std::string& outer, const std::string& inner) {
    return (inner + "/").starts_with(outer.ends_with('/') ? outer : outer + "/");
  };
  return !std::ranges::equal(read_cgroups(pid), read_cgroups(getpid()), contains_cgroup);
}

}  // namespace flockfork
