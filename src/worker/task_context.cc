#include "worker/task_context.h"

#include <atomic>
#include <future>
#include <thread>

namespace flockfork {
namespace {

constexpr Duration kRedundancyCheckInterval = 50ms;

}  // namespace

absl::StatusOr<std::string> TaskContext::RunUntilRedundant(
    BlockingOperation operation, std::atomic<int>* abandoned_count) const {
  const std::stop_source stop_source;
  StorageAccess stoppable_access = access;
  stoppable_access.stop_token = stop_source.get_token();
  std::promise<absl::StatusOr<std::string>> promise;
  auto result = promise.get_future();
  // Whichever thread requests the stop first has ended the run.
  std::thread([=, operation = std::move(operation), promise = std::move(promise)]() mutable {
    promise.set_value(operation(stoppable_access));
    if (!stop_source.request_stop() && abandoned_count != nullptr) --*abandoned_count;
  }).detach();
  while (result.wait_for(kRedundancyCheckInterval) != std::future_status::ready) {
    if (!IsRedundant()) continue;
    if (stop_source.request_stop() && abandoned_count != nullptr) ++*abandoned_count;
    return absl::CancelledError();
  }
  return result.get();
}

}  // namespace flockfork
