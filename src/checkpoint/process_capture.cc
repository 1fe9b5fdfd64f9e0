#include "checkpoint/process_capture.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "checkpoint/agent/agent_client.h"
#include "checkpoint/files/source_file.h"
#include "checkpoint/refusal.h"
#include "process/directory_identity.h"
#include "process/kernel_time.h"
#include "process/limits.h"
#include "process/mount_table.h"
#include "process/xsave_area.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using agent_protocol::Opcode;

// Indexed by ITIMER_REAL, ITIMER_VIRTUAL and ITIMER_PROF.
constexpr int kIntervalTimerSignals[] = {SIGALRM, SIGVTALRM, SIGPROF};

proto::TimerSetting DescribeIntervalTimer(const agent_protocol::ProcessReport& report, int which) {
  proto::TimerSetting setting = DescribeTimerSetting(report.interval_timers[which]);
  // While its signal is pending, a periodic ITIMER_REAL looks disarmed.
  if (which == ITIMER_REAL && setting.remaining_ns() == 0) {
    setting.set_remaining_ns(setting.interval_ns());
  }
  return setting;
}

absl::Status ReadTimerSetting(int connection_fd, TimePoint deadline, proto::PosixTimer& timer,
                              pid_t traced_tid = 0) {
  FF_ASSIGN_OR_RETURN(const auto setting,
                      CallAgent<itimerspec>(connection_fd, {Opcode::kReportTimer, timer.timer_id()},
                                            deadline, traced_tid));
  *timer.mutable_setting() = DescribeTimerSetting(setting);
  return absl::OkStatus();
}

void DescribeReport(const agent_protocol::ProcessReport& report, proto::Descriptor& descriptor) {
  for (uint32_t signal_number = 0; const auto& action : report.signal_actions) {
    ++signal_number;
    if (action.handler == 0 && action.flags == 0) continue;
    proto::SignalAction& description = *descriptor.add_signal_actions();
    description.set_signal_number(signal_number);
    description.set_handler(action.handler);
    description.set_flags(action.flags);
    description.set_restorer(action.restorer);
    description.set_mask(action.mask);
  }
  for (int which = 0; which < kIntervalTimerCount; ++which) {
    *descriptor.add_interval_timers() = DescribeIntervalTimer(report, which);
  }
  descriptor.set_monotonic_clock_ns(ToNanoseconds(report.monotonic_clock));
  descriptor.set_boot_clock_ns(ToNanoseconds(report.boot_clock));
  descriptor.mutable_address_space()->set_brk(report.brk);
  descriptor.set_is_dumpable(report.dumpable == 1);
  descriptor.set_is_child_subreaper(report.is_child_subreaper != 0);
  descriptor.set_mdwe_flags(std::max<int64_t>(report.mdwe_flags, 0));
  descriptor.set_thp_disable_flags(std::max<int64_t>(report.thp_disable_flags, 0));
  descriptor.set_has_amx_permission((report.xsave_permissions >> kAmxTileComponent & 1) != 0);
}

// Parses "ID: 1 signal: 10/000000000000002a notify: signal/tid.57 ClockID: 0".
absl::StatusOr<proto::PosixTimer> ParsePosixTimer(std::span<const absl::string_view, 8> words) {
  proto::PosixTimer timer;
  timer.set_timer_id(ParseNumber(words[1]));
  timer.set_signal_number(ParseNumber(words[3]));
  timer.set_signal_value(ParseNumber(words[3].substr(words[3].find('/') + 1), 16));
  timer.set_notification(absl::StartsWith(words[5], "none") ? SIGEV_NONE : SIGEV_SIGNAL);
  timer.set_clock_id(static_cast<int32_t>(ParseNumber(words[7])));
  if (absl::StrContains(words[5], "/tid.")) {
    const auto tid = static_cast<pid_t>(ParseNumber(words[5].substr(words[5].find('.') + 1)));
    FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
    timer.set_notification(SIGEV_THREAD_ID);
    timer.set_target_tid(ParseInnerTid(status_text));
  }
  // A negative clock ID is a CPU clock. It holds the complement of a PID, and bit 2 for a thread.
  if (timer.clock_id() < 0 && (timer.clock_id() >> 2) != -2) {
    return MakeRefusal("POSIX timer %d uses the CPU clock of a thread or of a given PID",
                       timer.timer_id());
  }
  if (timer.timer_id() > kMaxTimerId) {
    return MakeRefusal("POSIX timer ID %d is above the limit of %d", timer.timer_id(), kMaxTimerId);
  }
  return timer;
}

absl::Status DescribePosixTimers(pid_t pid, pid_t traced_tid, int connection_fd, TimePoint deadline,
                                 proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(pid, "timers"));
  const std::vector<absl::string_view> words = SplitWords(text);
  for (std::span rest(words); rest.size() >= 8; rest = rest.subspan(8)) {
    FF_ASSIGN_OR_RETURN(proto::PosixTimer timer, ParsePosixTimer(rest.first<8>()));
    FF_RETURN_IF_ERROR(ReadTimerSetting(connection_fd, deadline, timer, traced_tid));
    *descriptor.add_posix_timers() = std::move(timer);
  }
  auto& timers = *descriptor.mutable_posix_timers();
  std::sort(timers.begin(), timers.end(),
            [](const auto& left, const auto& right) { return left.timer_id() < right.timer_id(); });
  return absl::OkStatus();
}

// prlimit(2) on another user's process would need CAP_SYS_RESOURCE, which containers lack.
absl::Status DescribeResourceLimits(pid_t pid, proto::Descriptor& descriptor) {
  constexpr size_t kNameColumnWidth = 26;
  const auto parse_limit = [](absl::string_view word) {
    return word == "unlimited" ? RLIM_INFINITY : ParseNumber(word);
  };
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(pid, "limits"));
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (!absl::StartsWith(line, "Max ") || line.size() < kNameColumnWidth) continue;
    const std::vector<absl::string_view> words = SplitWords(line.substr(kNameColumnWidth));
    proto::ResourceLimit& limit = *descriptor.add_resource_limits();
    limit.set_soft(parse_limit(GetWord(words, 0)));
    limit.set_hard(parse_limit(GetWord(words, 1)));
  }
  return absl::OkStatus();
}

absl::Status DescribeAddressSpace(pid_t pid, proto::AddressSpace& space) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(pid, "stat"));
  const auto get_field = [&](size_t number) { return ParseStatField(text, number); };
  space.set_start_code(get_field(26));
  space.set_end_code(get_field(27));
  space.set_start_stack(get_field(28));
  space.set_start_data(get_field(45));
  space.set_end_data(get_field(46));
  space.set_start_brk(get_field(47));
  space.set_arg_start(get_field(48));
  space.set_arg_end(get_field(49));
  space.set_env_start(get_field(50));
  space.set_env_end(get_field(51));
  FF_ASSIGN_OR_RETURN(*space.mutable_auxiliary_vector(), ReadProcFile(pid, "auxv"));
  return absl::OkStatus();
}

// Whether the mounts of `pid` put another file system at the `path` of its working directory.
bool HasOtherFileSystem(pid_t pid, const std::string& path) {
  const MountTable mounts(ReadProcFile(pid, "mountinfo").value_or(""));
  struct statx status {};
  if (mounts.GetMounts().empty() || !path.starts_with('/') ||
      statx(AT_FDCWD, GetProcPath(pid, "cwd").c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &status) !=
          0) {
    return false;
  }
  const MountEntry& mount = mounts.FindMount(path);
  return mount.id != status.stx_mnt_id &&
         mount.device != absl::StrCat(status.stx_dev_major, ":", status.stx_dev_minor);
}

// Whether `path` now leads to another directory than `directory`. Asks no file server.
bool IsCoveredByMount(pid_t pid, const std::string& path, const DirectoryIdentity& directory) {
  const absl::StatusOr<UniqueFd> root = OpenProcFile(pid, "root", O_PATH);
  if (!root.ok()) return false;
  const open_how how{.flags = O_PATH | O_CLOEXEC,
                     .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS | RESOLVE_CACHED};
  // EAGAIN means that a name is not cached, or that any mount of the machine has just changed.
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const UniqueFd file(
        static_cast<int>(syscall(SYS_openat2, root->Get(), path.c_str(), &how, sizeof how)));
    if (file.IsValid()) return ReadDirectoryIdentity(file.Get(), "") != directory;
    if (errno != EAGAIN) return false;
  }
  return HasOtherFileSystem(pid, path);
}

absl::Status DescribeFileSystemState(pid_t pid, proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(*descriptor.mutable_working_directory(), ReadProcLink(pid, "cwd"));
  const DirectoryIdentity directory =
      ReadDirectoryIdentity(AT_FDCWD, GetProcPath(pid, "cwd").c_str());
  if (IsCoveredByMount(pid, descriptor.working_directory(), directory)) {
    descriptor.mutable_working_directory()->append(" (deleted)");  // No path leads to it either.
  }
  descriptor.set_working_directory_inode(directory.inode);
  descriptor.set_working_directory_birth_time_ns(directory.birth_time_ns);
  FF_ASSIGN_OR_RETURN(*descriptor.mutable_executable_path(), ReadProcLink(pid, "exe"));
  FF_ASSIGN_OR_RETURN(const UniqueFd executable, OpenProcFile(pid, "exe", O_PATH));
  FF_ASSIGN_OR_RETURN(*descriptor.mutable_executable_identity(), GetFileIdentity(executable.Get()));
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(pid, "status"));
  descriptor.set_umask(ParseNumber(FindField(status_text, "Umask"), 8));
  return absl::OkStatus();
}

}  // namespace

absl::Status DescribeProcessAttributes(pid_t pid, proto::Descriptor& descriptor) {
  FF_RETURN_IF_ERROR(DescribeResourceLimits(pid, descriptor));
  FF_RETURN_IF_ERROR(DescribeAddressSpace(pid, *descriptor.mutable_address_space()));
  FF_ASSIGN_OR_RETURN(const std::string personality, ReadProcFile(pid, "personality"));
  descriptor.set_personality(ParseNumber(personality, 16));
  return DescribeFileSystemState(pid, descriptor);
}

absl::Status DescribeAgentState(pid_t pid, pid_t traced_tid, int connection_fd, TimePoint deadline,
                                proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(const auto report,
                      CallAgent<agent_protocol::ProcessReport>(
                          connection_fd, {Opcode::kReportState}, deadline, traced_tid));
  DescribeReport(report, descriptor);
  return DescribePosixTimers(pid, traced_tid, connection_fd, deadline, descriptor);
}

absl::Status UpdateExpiredTimers(std::span<const siginfo_t> signals, int connection_fd,
                                 TimePoint deadline, proto::Descriptor& descriptor) {
  for (proto::PosixTimer& timer : *descriptor.mutable_posix_timers()) {
    const bool is_pending = std::ranges::any_of(signals, [&](const siginfo_t& signal) {
      return signal.si_code == SI_TIMER && std::cmp_equal(signal.si_timerid, timer.timer_id());
    });
    if (is_pending) FF_RETURN_IF_ERROR(ReadTimerSetting(connection_fd, deadline, timer));
  }
  for (int which = 0; which < kIntervalTimerCount; ++which) {
    if (std::ranges::count(signals, kIntervalTimerSignals[which], &siginfo_t::si_signo) == 0)
      continue;
    FF_ASSIGN_OR_RETURN(const auto report, CallAgent<agent_protocol::ProcessReport>(
                                               connection_fd, {Opcode::kReportState}, deadline));
    *descriptor.mutable_interval_timers(which) = DescribeIntervalTimer(report, which);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
