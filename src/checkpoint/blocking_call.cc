#include "checkpoint/blocking_call.h"

#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace flockfork {
namespace {

constexpr size_t kMaxAbandonedCallCount = 64;  // For each user.

class AbandonedCalls {
 public:
  void Add(uid_t uid, std::future<absl::Status> result) {
    const std::lock_guard lock(mutex_);
    results_.emplace(uid, std::move(result));
  }

  size_t CountRunning(uid_t uid) {
    const std::lock_guard lock(mutex_);
    std::erase_if(results_, [](const auto& entry) {
      return entry.second.wait_for(0s) == std::future_status::ready;
    });
    return results_.count(uid);
  }

 private:
  std::mutex mutex_;
  std::multimap<uid_t, std::future<absl::Status>> results_;
};

}  // namespace

absl::Status RunBlockingCall(uid_t uid, TimePoint deadline, std::function<absl::Status()> call) {
  static auto* const abandoned_calls = new AbandonedCalls;
  if (abandoned_calls->CountRunning(uid) >= kMaxAbandonedCallCount) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "%d file accesses for uid=%d are still waiting; repair or abort the file system that does "
        "not respond",
        kMaxAbandonedCallCount, uid));
  }
  std::promise<absl::Status> promise;
  std::future<absl::Status> result = promise.get_future();
  std::thread([call = std::move(call), promise = std::move(promise)]() mutable {
    absl::Status status = std::exchange(call, nullptr)();  // Closing a file can block too.
    promise.set_value(std::move(status));
  }).detach();
  if (result.wait_until(deadline) == std::future_status::ready) return result.get();
  abandoned_calls->Add(uid, std::move(result));
  return absl::DeadlineExceededError(
      "reading the parent's files and memory did not finish in time; check that the file systems "
      "of its open and mapped files respond");
}

}  // namespace flockfork
