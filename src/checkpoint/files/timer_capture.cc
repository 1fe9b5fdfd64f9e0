#include "checkpoint/files/timer_capture.h"

#include <absl/strings/str_split.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "base/status.h"
#include "process/kernel_time.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// From a timer's expiration until the kernel's interrupt counts it, it looks like a disarmed one.
constexpr Duration kInterruptLatency = 2ms;

// The field has the form "(SECONDS, NANOSECONDS)".
int64_t ParseNanoseconds(absl::string_view info, absl::string_view key) {
  const std::vector<absl::string_view> words =
      absl::StrSplit(FindField(info, key), absl::ByAnyChar("(, )"), absl::SkipEmpty());
  return ToNanoseconds(timespec{static_cast<time_t>(ParseNumber(GetWord(words, 0))),
                                static_cast<int64_t>(ParseNumber(GetWord(words, 1)))});
}

// The kernel reads all these fields at one instant.
proto::OpenFile::Timer ParseTimer(absl::string_view info) {
  proto::OpenFile::Timer timer;
  timer.set_clock_id(ParseNumber(FindField(info, "clockid")));
  timer.set_expiration_count(ParseNumber(FindField(info, "ticks")));
  timer.mutable_setting()->set_remaining_ns(ParseNanoseconds(info, "it_value"));
  timer.mutable_setting()->set_interval_ns(ParseNanoseconds(info, "it_interval"));
  return timer;
}

bool LooksDisarmed(const proto::OpenFile::Timer& timer) {
  return timer.setting().remaining_ns() == 0 && timer.expiration_count() == 0;
}

}  // namespace

absl::StatusOr<proto::OpenFile::Timer> DescribeTimer(
    absl::string_view listed_info, TimePoint listing_time,
    const std::function<absl::StatusOr<std::string>()>& read_info) {
  const bool was_armed = !LooksDisarmed(ParseTimer(listed_info));
  if (!was_armed) std::this_thread::sleep_until(listing_time + kInterruptLatency);
  FF_ASSIGN_OR_RETURN(const std::string info, read_info());
  proto::OpenFile::Timer timer = ParseTimer(info);
  proto::TimerSetting& setting = *timer.mutable_setting();
  if (LooksDisarmed(timer)) {
    if (was_armed) setting.set_remaining_ns(1);
  } else if (setting.remaining_ns() == 0) {
    setting.set_remaining_ns(setting.interval_ns());  // The next read would rearm a periodic timer.
  }
  return timer;
}

absl::StatusOr<std::string> ReadTimerInfo(int fd) {
  itimerspec setting{};
  if (timerfd_gettime(fd, &setting) != 0) return MakeErrnoError("timerfd_gettime failed");
  return ReadProcFile(getpid(), absl::StrCat("fdinfo/", fd));
}

}  // namespace flockfork
