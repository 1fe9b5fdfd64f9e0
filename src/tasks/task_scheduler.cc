#include "tasks/task_scheduler.h"

#include <algorithm>
#include <functional>
#include <tuple>

namespace flockfork {
namespace {

constexpr size_t kSampleCount = 63;
constexpr Duration kSelectionInterval = 20ms;
// Scheduling noise delays any run by this much.
// A write is mostly slow because the storage is busy, which a repeat makes worse.
constexpr Duration kMinExpectedWriteTime = 3s;
constexpr Duration kMinExpectedTime = 50ms;
constexpr Duration kMinRepeatedExpectedTime = 250ms;
// The size of smaller inputs says nothing about the time of their tasks.
constexpr double kFixedCostBytes = 64 << 10;

// A worker gets this much work in advance, which hides the round trip of a short task.
constexpr Duration kPrefetchTime = 30ms;
constexpr int64_t kMaxPrefetchCount = 128;
constexpr uint64_t kMaxPrefetchBytes = 4 << 20;
// Beyond this many tasks that wait for another worker, the one on which they have crashed idles.
constexpr size_t kMaxSkippedTaskCount = 8;
constexpr Duration kMinOtherWorkerTimeout = 10s;
constexpr Duration kFirstOtherWorkerTimeout = 120s;  // Before any task has finished.
// No repeat frees the slots of other workers whose single runs are slow.
constexpr Duration kSingleRunOtherWorkerTimeout = 2s;

}  // namespace

uint64_t TaskScheduler::AddTask(uint64_t input_bytes, TaskClass task_class) {
  tasks_.emplace_hint(tasks_.end(), next_task_id_,
                      Task{.input_bytes = input_bytes, .task_class = task_class});
  statistics_.try_emplace(task_class.kind);
  if (task_class.is_urgent) urgent_ids_.insert(next_task_id_);
  pending_ids_.insert(pending_ids_.end(), next_task_id_);
  return next_task_id_++;
}

WorkerId TaskScheduler::AddWorker(uint32_t max_attempts) {
  workers_[next_worker_id_].max_attempts = max_attempts;
  return next_worker_id_++;
}

void TaskScheduler::RemoveWorker(WorkerId worker_id) {
  const auto runs = workers_.at(worker_id).runs;
  for (const auto& [task_id, run] : runs) EndRun(worker_id, task_id, RunOutcome::kLost);
  workers_.erase(worker_id);
  RecordTransfer(worker_id, /*received_bytes=*/0, /*is_sending=*/false);
}

void TaskScheduler::SetSlotCount(WorkerId worker_id, uint32_t slot_count) {
  workers_.at(worker_id).slot_count = slot_count;
}

void TaskScheduler::ResumeRun(WorkerId worker_id, uint64_t task_id, TimePoint now) {
  if (!IsUnfinished(task_id)) {
    workers_.at(worker_id).runs[task_id] = {now, /*is_repeat=*/true};
    listener_.CancelRun(worker_id, task_id);
  } else if (!workers_.at(worker_id).runs.contains(task_id)) {
    AddRun(worker_id, task_id, now);
  }
}

std::optional<TaskScheduler::FinalRun> TaskScheduler::CompleteRun(WorkerId worker_id,
                                                                  uint64_t task_id,
                                                                  Duration execution_time,
                                                                  uint64_t output_bytes,
                                                                  TimePoint now) {
  const std::optional<TaskRun> run = EndRun(worker_id, task_id, RunOutcome::kCounted);
  if (!run) return std::nullopt;
  const Task& task = tasks_.at(task_id);
  Worker& worker = workers_.at(worker_id);
  worker.accepts_prefetch = true;
  worker.is_slow = false;
  for (const WorkerId other_id : task.worker_ids) {
    Worker& other = workers_.at(other_id);
    if (other.runs.at(task_id).start_time < run->start_time) other.is_slow = true;
  }
  KindStatistics& statistics = statistics_.at(task.task_class.kind);
  if (statistics.samples.size() == kSampleCount) statistics.samples.pop_front();
  statistics.samples.push_back(
      {now - run->start_time, execution_time, task.input_bytes, output_bytes});
  statistics.newest_counted_start_time =
      std::max(statistics.newest_counted_start_time, run->start_time);
  return FinishTask(task_id, *run);
}

std::optional<TaskScheduler::FinalRun> TaskScheduler::FailRun(WorkerId worker_id, uint64_t task_id,
                                                              RunFailure failure) {
  const bool is_returned = failure == RunFailure::kReturned;
  const std::optional<TaskRun> run =
      EndRun(worker_id, task_id, is_returned ? RunOutcome::kReturned : RunOutcome::kCrashed);
  if (!run) return std::nullopt;
  Task& task = tasks_.at(task_id);
  if (is_returned) --task.run_count;
  if (failure == RunFailure::kSuspected) task.is_exclusive = true;
  if (failure == RunFailure::kCrashed || failure == RunFailure::kStalled) {
    task.crashed_worker_ids.push_back(worker_id);
    task.last_crash_time = next_selection_time_;
    task.is_last_failure_stall = failure == RunFailure::kStalled;
  }
  const bool is_last_crash =
      failure == RunFailure::kCrashed && ++task.crash_count >= workers_.at(worker_id).max_attempts;
  if (is_last_crash || failure == RunFailure::kFatal) return FinishTask(task_id, *run);
  return std::nullopt;
}

void TaskScheduler::AddRun(WorkerId worker_id, uint64_t task_id, TimePoint now) {
  Task& task = tasks_.at(task_id);
  workers_.at(worker_id).runs[task_id] = {now, /*is_repeat=*/task.run_count++ > 0};
  workers_.at(worker_id).idle_since.reset();
  last_run_start_time_ = now;
  task.worker_ids.push_back(worker_id);
  pending_ids_.erase(task_id);
  urgent_ids_.erase(task_id);
  running_ids_.insert(task_id);
}

// Returns the run if it exists and its task is unfinished.
std::optional<TaskRun> TaskScheduler::EndRun(WorkerId worker_id, uint64_t task_id,
                                             RunOutcome outcome) {
  Worker& worker = workers_.at(worker_id);
  const auto entry = worker.runs.find(task_id);
  if (entry == worker.runs.end()) return std::nullopt;
  const TaskRun run = entry->second;
  worker.runs.erase(entry);
  worker.accepts_prefetch = false;

  const auto task = tasks_.find(task_id);
  const bool is_redundant = task == tasks_.end();
  listener_.RecordRun(worker_id, task_id, run, is_redundant ? RunOutcome::kRedundant : outcome);
  if (is_redundant) return std::nullopt;
  auto& worker_ids = task->second.worker_ids;
  worker_ids.erase(std::ranges::find(worker_ids, worker_id));
  if (worker_ids.empty() && outcome != RunOutcome::kCounted) {
    running_ids_.erase(task_id);
    pending_ids_.insert(task_id);
    if (task->second.task_class.is_urgent) urgent_ids_.insert(task_id);
  }
  return run;
}

TaskScheduler::FinalRun TaskScheduler::FinishTask(uint64_t task_id, const TaskRun& run) {
  const Task task = std::move(tasks_.at(task_id));
  tasks_.erase(task_id);
  pending_ids_.erase(task_id);
  urgent_ids_.erase(task_id);
  running_ids_.erase(task_id);
  for (const WorkerId worker_id : task.worker_ids) listener_.CancelRun(worker_id, task_id);
  return {run.start_time, task.run_count};
}

TimePoint TaskScheduler::StartRuns(const OutputBacklog& backlog, TimePoint now) {
  peak_blocked_bytes_ = std::max(peak_blocked_bytes_, backlog.blocked_bytes);
  if (now >= next_selection_time_) {
    next_selection_time_ = now + kSelectionInterval;
    for (auto& [kind, statistics] : statistics_) statistics.UpdateMedian();
    transfers_.UpdateRates(now);
    if (repeats_slow_runs_) SelectRepeats(backlog, now);
  }
  StartRepeats(urgent_repeats_, now);
  StartPendingTasks(backlog, now);
  StartRepeats(optional_repeats_, now);
  return running_ids_.empty() ? TimePoint::max() : next_selection_time_;
}

bool TaskScheduler::AwaitsOtherWorker(const Task& task, TimePoint now) const {
  if (task.crashed_worker_ids.empty()) return false;
  // The other workers can hang.
  const KindStatistics& statistics = statistics_.at(task.task_class.kind);
  const Duration timeout =
      !repeats_slow_runs_ ? kSingleRunOtherWorkerTimeout
      : statistics.samples.empty()
          ? kFirstOtherWorkerTimeout
          : std::max(kMinOtherWorkerTimeout, 4 * statistics.median.turnaround_time);
  const auto is_other_worker = [&task](const auto& entry) {
    return entry.second.slot_count > 0 &&
           std::ranges::count(task.crashed_worker_ids, entry.first) == 0;
  };
  // Nothing ends the second stall of a task, so it must not return to that worker.
  return (task.is_last_failure_stall || now < task.last_crash_time + timeout) &&
         std::any_of(workers_.begin(), workers_.end(), is_other_worker);
}

void TaskScheduler::StartPendingTasks(const OutputBacklog& backlog, TimePoint now) {
  size_t skipped_count = 0;
  for (const absl::btree_set<uint64_t>* task_ids : {&urgent_ids_, &pending_ids_}) {
    for (auto entry = task_ids->begin(); entry != task_ids->end();) {
      const uint64_t task_id = *entry;
      if (!HasOutputSpace(task_id, backlog)) return;
      if (!TryStartRun(task_id, Eligibility::kAnyWithPrefetch, now) &&
          (!AwaitsOtherWorker(tasks_.at(task_id), now) || ++skipped_count > kMaxSkippedTaskCount)) {
        return;
      }
      entry = task_ids->upper_bound(task_id);
    }
  }
}

bool TaskScheduler::HasOutputSpace(uint64_t task_id, const OutputBacklog& backlog) const {
  if (task_id == GetFirstUnfinishedId() && backlog.ready_bytes == 0) return true;
  if (backlog.is_storage_full) return false;
  if (window_bytes_ == 0 || tasks_.at(task_id).run_count > 0) return true;
  // A late task makes all outputs behind it ready at once. That must not stop the workers.
  uint64_t limit_bytes = peak_blocked_bytes_ + kMaxReadyBytes;
  // A finished run adds as much to the limit as to the backlog, so each output that a slow consumer
  // receives starts one task. Otherwise all workers would stop together, and then the consumer.
  const uint64_t backlog_bytes = backlog.ready_bytes + backlog.blocked_bytes;
  for (const auto& [worker_id, worker] : workers_) {
    if (backlog_bytes < limit_bytes) break;
    const size_t run_count = std::min<size_t>(worker.runs.size(), worker.slot_count);
    limit_bytes += (worker.slot_count - run_count) * GetMedian(tasks_.at(task_id)).output_bytes;
  }
  return backlog_bytes < std::min(window_bytes_, limit_bytes);
}

bool TaskScheduler::IsEligible(const Worker& worker, const Task& task,
                               Eligibility eligibility) const {
  const size_t run_count = worker.runs.size();
  if (run_count < worker.slot_count) {
    return !(eligibility == Eligibility::kFast && worker.is_slow) &&
           !(eligibility == Eligibility::kIdle && run_count > 0);
  }
  const auto prefetch_count = static_cast<int64_t>(run_count - worker.slot_count + 1);
  // An urgent task must not wait behind longer ones of another kind.
  return eligibility == Eligibility::kAnyWithPrefetch && !task.task_class.is_urgent &&
         worker.accepts_prefetch && prefetch_count <= kMaxPrefetchCount &&
         prefetch_count * GetMedian(task).execution_time <= kPrefetchTime &&
         prefetch_count * (task.input_bytes + GetMedian(task).output_bytes) <= kMaxPrefetchBytes;
}

bool TaskScheduler::TryStartRun(uint64_t task_id, Eligibility eligibility, TimePoint now) {
  const Task& task = tasks_.at(task_id);
  // If the input or the consumer limits the job, packing leaves whole workers idle for dismissal.
  const bool should_pack = is_pool_contended_ && !IsInLastRound() && task.run_count == 0;
  // The cause of a crash can be its host, such as a missing mount.
  const bool awaits_other_worker = AwaitsOtherWorker(task, now);
  std::optional<std::tuple<bool, bool, size_t, WorkerId>> best;
  for (const auto& [worker_id, worker] : workers_) {
    if (awaits_other_worker && std::ranges::count(task.crashed_worker_ids, worker_id) > 0) continue;
    const size_t run_count = worker.runs.size();
    const bool is_full = run_count >= worker.slot_count;
    const std::tuple rank(is_full, worker.is_slow, should_pack && !is_full ? 0 : run_count,
                          worker_id);
    if ((!best || rank < *best) && IsEligible(worker, task, eligibility) &&
        !worker.runs.contains(task_id)) {
      best = rank;
    }
  }
  if (!best) return false;
  const WorkerId worker_id = std::get<3>(*best);
  AddRun(worker_id, task_id, now);
  listener_.StartRun(worker_id, task_id, task.is_exclusive);
  return true;
}

void TaskScheduler::KindStatistics::UpdateMedian() {
  if (samples.empty()) return;
  std::vector<RunSample> copies(samples.begin(), samples.end());
  const auto compute_median = [&](auto field) {
    const auto middle = copies.begin() + std::ssize(copies) / 2;
    std::ranges::nth_element(copies, middle, {}, field);
    return (*middle).*field;
  };
  median = {compute_median(&RunSample::turnaround_time), compute_median(&RunSample::execution_time),
            compute_median(&RunSample::input_bytes), compute_median(&RunSample::output_bytes)};
}

bool TaskScheduler::AreMostWorkersOverdue(TimePoint now) const {
  const auto is_overdue = [&](const auto& run) {
    return IsUnfinished(run.first) &&
           now - run.second.start_time > 2 * GetMedian(tasks_.at(run.first)).turnaround_time;
  };
  const auto has_overdue_run = [&](const auto& worker) {
    return std::ranges::any_of(worker.second.runs, is_overdue);
  };
  return 2 * std::count_if(workers_.begin(), workers_.end(), has_overdue_run) >
         std::ssize(workers_);
}

// Such a run has at most a third of its host, so an idle worker would overtake it.
bool TaskScheduler::IsBehindOtherRuns(uint64_t task_id) const {
  const Task& task = tasks_.at(task_id);
  const auto is_earlier_run = [&](const auto& run) {
    return run.first < task_id && IsUnfinished(run.first) &&
           tasks_.at(run.first).task_class.kind == task.task_class.kind;
  };
  return task.run_count == 1 &&
         std::ranges::count_if(workers_.at(task.worker_ids.back()).runs, is_earlier_run) >= 2;
}

void TaskScheduler::SelectRepeats(const OutputBacklog& backlog, TimePoint now) {
  urgent_repeats_.clear();
  optional_repeats_.clear();
  const bool is_window_filling =
      backlog.blocked_bytes > std::min(window_bytes_ / 16, kMaxReadyBytes);
  // The median is then outdated, as when a job goes on to another kind of task.
  const size_t min_level = AreMostWorkersOverdue(now) ? 1 : 0;
  for (const uint64_t task_id : running_ids_) {
    const Task& task = tasks_.at(task_id);
    const auto is_link_limited = std::bind_front(&TransferMonitor::IsLinkLimited, &transfers_);
    if (std::ranges::any_of(task.worker_ids, is_link_limited)) continue;
    const KindStatistics& statistics = statistics_.at(task.task_class.kind);
    const double size_ratio =
        (static_cast<double>(task.input_bytes) + kFixedCostBytes) /
        (static_cast<double>(statistics.median.input_bytes) + kFixedCostBytes);
    Duration expected_time = std::max(
        task.task_class.kind == TaskKind::kWrite ? kMinExpectedWriteTime : kMinExpectedTime,
        duration_cast<Duration>(statistics.median.turnaround_time *
                                (statistics.samples.empty() ? 1 : std::max(size_ratio, 1.0))));
    // A task that is slow or crashes everywhere must not occupy every worker.
    // On a contended pool, its dismissed runs count too.
    const size_t level =
        min_level +
        (is_pool_contended_ ? task.run_count - 1 : task.worker_ids.size() - 1 + task.crash_count);
    if (level > 0) {
      expected_time = std::max(expected_time, kMinRepeatedExpectedTime) *
                      (1 << std::min<size_t>(2 * level - 1, is_pool_contended_ ? 15 : 7));
    }

    const TimePoint start_time = workers_.at(task.worker_ids.back()).runs.at(task_id).start_time;
    const Duration age = now - start_time;
    const bool has_only_slow_workers = std::ranges::all_of(
        task.worker_ids, [this](WorkerId worker_id) { return workers_.at(worker_id).is_slow; });
    if (age > 2 * expected_time) {
      // If no later run has finished either, all tasks have become more expensive.
      const bool is_overtaken =
          statistics.newest_counted_start_time > start_time + expected_time / 2;
      // A job of `map` orders its outputs by itself.
      const bool blocks_outputs = task.task_class.kind != TaskKind::kGeneric ||
                                  (backlog.blocked_bytes > 0 && task_id == GetFirstUnfinishedId());
      const bool stalls_consumer =
          blocks_outputs && age > std::max<Duration>(4 * expected_time, 1s);
      const bool is_urgent = is_overtaken && (is_window_filling || stalls_consumer);
      (is_urgent ? urgent_repeats_ : optional_repeats_).push_back({task_id, Eligibility::kAny});
    } else if (has_only_slow_workers) {
      (is_window_filling ? urgent_repeats_ : optional_repeats_)
          .push_back({task_id, Eligibility::kFast});
    } else if (!is_pool_contended_ && pending_ids_.empty() &&
               (task.task_class.kind == TaskKind::kAlign
                    ? age > expected_time || IsBehindOtherRuns(task_id)
                    : is_closed_ && age > expected_time)) {
      optional_repeats_.push_back({task_id, Eligibility::kIdle});
    }
  }
  // A slow sender's rate can rise once the others have finished.
  std::erase_if(optional_repeats_, [this](const Repeat& repeat) {
    return transfers_.IsSendingOnFullLink(tasks_.at(repeat.task_id).worker_ids.back());
  });
}

void TaskScheduler::StartRepeats(std::vector<Repeat>& repeats, TimePoint now) {
  const auto has_free_slot = [](const auto& entry) {
    return entry.second.runs.size() < entry.second.slot_count;
  };
  if (repeats.empty() || std::none_of(workers_.begin(), workers_.end(), has_free_slot)) return;
  std::erase_if(repeats, [&](const Repeat& repeat) {
    return !running_ids_.contains(repeat.task_id) ||
           TryStartRun(repeat.task_id, repeat.eligibility, now);
  });
}

}  // namespace flockfork
