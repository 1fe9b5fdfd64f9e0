#include "base/thread_start.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <system_error>
#include <thread>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {
namespace {

constexpr Duration kRetryInterval = 10ms;
constexpr Duration kLogInterval = 10s;

thread_local bool is_start_optional = false;
std::atomic<int> waiting_count = 0;

absl::Status ReportShortage() {
  constexpr char kMessage[] =
      "cannot create a thread; raise the limit of tasks or of address space for flockforkd";
  static std::atomic<TimePoint> next_log_time = TimePoint::min();
  if (Clock::now() >= next_log_time.load()) {
    next_log_time = Clock::now() + kLogInterval;
    spdlog::warn(kMessage);
  }
  return absl::ResourceExhaustedError(kMessage);
}

}  // namespace

absl::Status TryStartThread(absl::FunctionRef<void()> start) {
  if (waiting_count > 0) return ReportShortage();
  is_start_optional = true;
  const absl::Cleanup reset_flag = [] { is_start_optional = false; };
  try {
    start();
  } catch (const std::system_error&) {
    return ReportShortage();
  }
  return absl::OkStatus();
}

int RetryThreadCreation(absl::FunctionRef<int()> create) {
  int error = create();
  if (error != EAGAIN || is_start_optional) return error;
  ++waiting_count;
  for (; error == EAGAIN; error = create()) {
    ReportShortage().IgnoreError();
    std::this_thread::sleep_for(kRetryInterval);
  }
  --waiting_count;
  return error;
}

}  // namespace flockfork
