#include "checkpoint/memory/snapshot_exit_hold.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <future>

#include "base/procfs.h"
#include "base/sleep.h"
#include "base/thread_start.h"
#include "process/tracee.h"

namespace flockfork {
namespace {

constexpr Duration kStopCheckInterval = 100ms;
constexpr int kExitStopStatus = SIGTRAP | PTRACE_EVENT_EXIT << 8;
constexpr size_t kStackStartField = 28;  // Of proc_pid_stat(5).

}  // namespace

absl::StatusOr<std::unique_ptr<SnapshotExitHold>> SnapshotExitHold::Create(pid_t pid, int pidfd,
                                                                           int memory_fd) {
  std::unique_ptr<SnapshotExitHold> hold(new SnapshotExitHold(pidfd, memory_fd));
  FF_ASSIGN_OR_RETURN(hold->clear_refs_, OpenProcFile(pid, "clear_refs", O_WRONLY));
  FF_ASSIGN_OR_RETURN(const std::string stat_text, ReadProcFile(pid, "stat"));
  hold->stack_address_ = ParseStatField(stat_text, kStackStartField);

  const auto attach_status = std::make_shared<std::promise<absl::Status>>();
  std::future<absl::Status> result = attach_status->get_future();
  // The exit of this thread detaches the process.
  const auto trace_process = [self = hold.get(), pid,
                              attach_status](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "ff-exit-hold");
    const absl::StatusOr<Tracee> process = Tracee::Seize(pid, PTRACE_O_TRACEEXIT);
    attach_status->set_value(process.status());
    while (process.ok() && SleepUnlessStopped(kStopCheckInterval, stop_token)) {
      const int stop_status = self->ReadStopStatus();
      if (stop_status != 0 && stop_status != kExitStopStatus) process->Continue().IgnoreError();
    }
  };
  FF_RETURN_IF_ERROR(TryStartThread([&] { hold->thread_ = std::jthread(trace_process); }));
  FF_RETURN_IF_ERROR(result.get());
  return hold;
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
  if (ReadStopStatus() != kExitStopStatus ||
      (write(clear_refs_.Get(), "5", 1) == 1 &&
       pread(memory_fd_, &byte, 1, static_cast<off_t>(stack_address_)) == 1)) {
    return absl::OkStatus();
  }
  return absl::DataLossError("the kernel has discarded the memory of the killed snapshot process");
}

bool NeedsSnapshotExitHold(pid_t parent_pid) {
  const auto read_namespace = [](pid_t pid) { return ReadProcLink(pid, "ns/pid").value_or(""); };
  return read_namespace(parent_pid) != read_namespace(getpid()) &&
         ParseInnerTid(ReadProcFile(parent_pid, "status").value_or("")) > 1;
}

}  // namespace flockfork
