// The part of TaskScheduler that decides how many workers an elastic fork needs. See
// journal/elastic-forks.md.
#include <algorithm>
#include <cmath>

#include "tasks/task_scheduler.h"

namespace flockfork {
namespace {

// A fork grows until each clone has this much work left.
constexpr Duration kMinWorkPerClone = 500ms;
constexpr Duration kMinContendedWorkPerClone = 3s;
// While tasks can still arrive, a worker is surplus after this time without one.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

// Of a task's runs, the oldest is the furthest, and the newest is the least likely to hang.
bool TaskScheduler::HasUsefulRun(WorkerId worker_id) const {
  return std::ranges::any_of(workers_.at(worker_id).runs, [&](const auto& run) {
    const auto task = tasks_.find(run.first);
    return task != tasks_.end() && (task->second.worker_ids.front() == worker_id ||
                                    task->second.worker_ids.back() == worker_id);
  });
}

size_t TaskScheduler::CountUsefulWorkers(const OutputBacklog& backlog, bool is_input_full,
                                         TimePoint now) const {
  if (tasks_.empty()) return 0;
  size_t slot_count = 0;
  for (const auto& [worker_id, worker] : workers_) {
    if (worker.slot_count > 0 && worker.runs.empty()) return 0;
    slot_count += worker.slot_count;
  }
  const auto is_overdue = [](const Repeat& repeat) {
    return repeat.eligibility == Eligibility::kAny;
  };
  const bool is_consumer_behind = window_bytes_ > 0 && backlog.ready_bytes >= kMaxReadyBytes;
  const bool can_start = !pending_ids_.empty() && !is_consumer_behind &&
                         HasOutputSpace(*pending_ids_.begin(), backlog);
  if (is_input_full && can_start) return UINT32_MAX;
  const size_t unstarted_count = (can_start ? pending_ids_.size() : 0) + urgent_repeats_.size() +
                                 std::ranges::count_if(optional_repeats_, is_overdue);

  // The runs of a worker share its cores. The time without progress is a lower bound, which
  // corrects the estimate before the first output and while all workers hang.
  const size_t slots_per_worker = workers_.empty() ? 1 : slot_count / workers_.size();
  const auto regular_task =
      std::find_if(tasks_.begin(), std::prev(tasks_.end()),
                   [](const auto& entry) { return !entry.second.task_class.is_urgent; });
  const std::chrono::duration<double> task_time = std::max<Duration>(
      GetMedian(regular_task->second).execution_time / std::max<size_t>(slots_per_worker, 1),
      now - last_run_start_time_.value_or(now));
  const double worker_count = static_cast<double>(tasks_.size()) * task_time /
                              (is_pool_contended_ ? kMinContendedWorkPerClone : kMinWorkPerClone);
  const size_t useful_count =
      std::min(static_cast<size_t>(std::ceil(worker_count)), workers_.size() + unstarted_count);
  return useful_count > workers_.size() ? useful_count : 0;
}

bool TaskScheduler::MayHaveIdleWorkers() const {
  if (workers_.size() < 2) return false;
  if (IsInLastRound()) return true;
  return std::any_of(workers_.begin(), workers_.end(), [this](const auto& entry) {
    return entry.second.runs.size() < entry.second.slot_count || !HasUsefulRun(entry.first);
  });
}

std::vector<WorkerId> TaskScheduler::SelectSurplusWorkers(TimePoint now) {
  const bool have_all_tasks_started = is_closed_ && pending_ids_.empty();
  // A worker without slots may never claim again.
  const size_t claiming_count = std::ranges::count_if(
      workers_, [](const auto& entry) { return entry.second.slot_count > 0; });
  std::vector<WorkerId> worker_ids;
  for (auto& [worker_id, worker] : workers_) {
    if (worker.slot_count == 0 || HasUsefulRun(worker_id)) continue;
    if (!worker.idle_since) worker.idle_since = now;
    if (is_pool_contended_ && worker_ids.size() + 1 < claiming_count &&
        (have_all_tasks_started || now - *worker.idle_since >= kIdleTimeout)) {
      worker_ids.push_back(worker_id);
    }
  }
  return worker_ids;
}

}  // namespace flockfork
