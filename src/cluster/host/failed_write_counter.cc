#include "cluster/host/failed_write_counter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <linux/perf_event.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <mutex>
#include <span>

#include "base/step_thread.h"
#include "base/text_file.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// Without fallocate(2), with which programs probe for room, and whose failure loses no bytes.
constexpr int kDescriptorCalls[] = {SYS_write,           SYS_pwrite64,  SYS_writev, SYS_pwritev,
                                    SYS_pwritev2,        SYS_sendfile,  SYS_splice, SYS_ftruncate,
                                    SYS_copy_file_range, SYS_fdatasync, SYS_fsync};
constexpr int kPathCalls[] = {SYS_open,   SYS_openat,   SYS_openat2,   SYS_creat,
                              SYS_mkdir,  SYS_mkdirat,  SYS_mknod,     SYS_mknodat,
                              SYS_link,   SYS_linkat,   SYS_symlink,   SYS_symlinkat,
                              SYS_rename, SYS_renameat, SYS_renameat2, SYS_truncate,
                              SYS_unlink, SYS_unlinkat, SYS_rmdir};
constexpr Duration kIdleTimeout = 30s;

absl::StatusOr<uint64_t> ReadTracepointId() {
  FF_ASSIGN_OR_RETURN(const UniqueFd mount, CreateDetachedMount("tracefs"));
  FF_ASSIGN_OR_RETURN(const std::string text,
                      ReadTextFile(absl::StrCat("/proc/self/fd/", mount.Get(),
                                                "/events/raw_syscalls/sys_exit/id")));
  return ParseNumber(absl::StripAsciiWhitespace(text));
}

// The event is disabled. `pid` 0 is the calling thread, whose children do not inherit it.
absl::StatusOr<UniqueFd> OpenEvent(uint64_t tracepoint_id, pid_t pid) {
  perf_event_attr attributes{};
  attributes.type = PERF_TYPE_TRACEPOINT;
  attributes.size = sizeof attributes;
  attributes.config = tracepoint_id;
  attributes.disabled = 1;
  attributes.inherit = pid != 0 ? 1 : 0;
  UniqueFd event(static_cast<int>(syscall(SYS_perf_event_open, &attributes, pid, /*cpu=*/-1,
                                          /*group_fd=*/-1, PERF_FLAG_FD_CLOEXEC)));
  if (!event.IsValid()) return MakeErrnoError("perf_event_open failed");
  return event;
}

absl::StatusOr<UniqueFd> StartCounter(uint64_t tracepoint_id, pid_t pid,
                                      std::span<const int> call_numbers) {
  FF_ASSIGN_OR_RETURN(UniqueFd event, OpenEvent(tracepoint_id, pid));
  const std::string filter = absl::StrFormat("(ret == %d || ret == %d) && (id == %s)", -ENOSPC,
                                             -EDQUOT, absl::StrJoin(call_numbers, " || id == "));
  if (ioctl(event.Get(), PERF_EVENT_IOC_SET_FILTER, filter.c_str()) != 0 ||
      ioctl(event.Get(), PERF_EVENT_IOC_ENABLE, 0) != 0) {
    return MakeErrnoError("cannot count the failed writes of pid=%d", pid);
  }
  return event;
}

bool HasCounted(const UniqueFd& event) {
  uint64_t count = 0;
  return event.IsValid() && (read(event.Get(), &count, sizeof count) < 0 || count > 0);
}

// The tracepoint's first open and last close wait for RCU grace periods, and it slows each system
// call of the machine. So one disabled event keeps it on until the host has been idle for a while.
class Tracepoint {
 public:
  struct Reference {
    uint64_t id = 0;
    std::shared_ptr<const UniqueFd> idle_event;
  };

  static Tracepoint& GetInstance() {
    static auto* const instance = new Tracepoint;
    return *instance;
  }

  absl::StatusOr<Reference> AcquireReference() {
    const absl::MutexLock lock(&mutex_);
    if (reference_.idle_event == nullptr) {
      FF_ASSIGN_OR_RETURN(reference_.id, ReadTracepointId());
      FF_ASSIGN_OR_RETURN(UniqueFd event, OpenEvent(reference_.id, /*pid=*/0));
      reference_.idle_event = std::make_shared<UniqueFd>(std::move(event));
      thread_.RequestStep();
    }
    was_used_ = true;
    return reference_;
  }

 private:
  TimePoint CloseIfIdle() {
    std::shared_ptr<const UniqueFd> event;  // Closed after the unlock.
    const absl::MutexLock lock(&mutex_);
    if (std::exchange(was_used_, false) || reference_.idle_event.use_count() > 1) {
      return Clock::now() + kIdleTimeout;
    }
    event = std::move(reference_.idle_event);
    return TimePoint::max();
  }

  absl::Mutex mutex_;
  Reference reference_ ABSL_GUARDED_BY(mutex_);
  bool was_used_ ABSL_GUARDED_BY(mutex_) = false;
  StepThread thread_{"ff-tracepoint", [this] { return CloseIfIdle(); }};
};

}  // namespace

absl::StatusOr<FailedWriteCounter> FailedWriteCounter::Attach(pid_t pid) {
  FailedWriteCounter counter;
  const auto reference = Tracepoint::GetInstance().AcquireReference();
  if (absl::IsResourceExhausted(reference.status())) return reference.status();
  if (!reference.ok()) {
    static std::once_flag warning_flag;
    std::call_once(warning_flag, [&] {
      spdlog::warn(
          "only samples of the free space can show a clone's failed write, since the "
          "tracepoint raw_syscalls:sys_exit is unavailable: {}",
          reference.status().ToString());
    });
    return counter;
  }
  counter.idle_event_ = reference->idle_event;
  FF_ASSIGN_OR_RETURN(counter.descriptor_event_,
                      StartCounter(reference->id, pid, kDescriptorCalls));
  FF_ASSIGN_OR_RETURN(counter.path_event_, StartCounter(reference->id, pid, kPathCalls));
  return counter;
}

absl::Status FailedWriteCounter::CheckWrites(const PrivateLayers& layers) const {
  // An open for writing leaves an entry, unless it fails.
  const auto has_entries = [&] {
    return !layers.VisitEntries([](const PrivateLayers::Entry&) { return absl::CancelledError(); })
                .ok();
  };
  if (!HasCounted(path_event_) && !(HasCounted(descriptor_event_) && has_entries())) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      "a write has failed with ENOSPC or EDQUOT: the host's data_directory has been full, or "
      "another file system or a quota has, so the process's files can be incomplete");
}

}  // namespace flockfork
