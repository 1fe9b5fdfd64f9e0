#include "map/job/job_report.h"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "client/job_states.h"
#include "map/job/job_paths.h"
#include "storage/staged_files.h"

namespace flockfork {
namespace {

constexpr int kReportVersion = 1;

double GetElapsedSeconds(const JobTimeline& timeline, int64_t unix_us) {
  return static_cast<double>(unix_us - timeline.start_unix_us) / 1e6;
}

// Returns the earliest and the latest `time` of any task.
std::pair<double, double> GetTimeRange(const JobProgress& progress, int64_t ff_task_run::*time) {
  const auto [first, last] = std::ranges::minmax_element(
      progress.tasks, {}, [time](const TaskRecord& task) { return task.run.*time; });
  return {GetElapsedSeconds(progress.timeline, first->run.*time),
          GetElapsedSeconds(progress.timeline, last->run.*time)};
}

nlohmann::ordered_json DescribeTimes(const JobProgress& progress) {
  const auto [first_start, last_start] = GetTimeRange(progress, &ff_task_run::assigned_unix_us);
  const auto [first_end, last_end] = GetTimeRange(progress, &ff_task_run::finished_unix_us);
  std::multimap<double, const char*> names_by_time = {{first_start, "first_task"},
                                                      {last_start, "feeding_end"},
                                                      {first_end, "first_commit"},
                                                      {last_end, "last_commit"}};
  const JobTimeline& timeline = progress.timeline;
  for (const auto& [name, time] : {std::pair{"fork_point", timeline.fork_point},
                                   {"split_check_end", timeline.split_check_end},
                                   {"planning_end", timeline.planning_end},
                                   {"merge_end", timeline.merge_end},
                                   {"end", timeline.end}}) {
    if (!time.has_value()) continue;
    names_by_time.emplace(ToSeconds(*time - timeline.start), name);
  }
  // The command can learn of the commit after the first task has started, or never.
  const Duration commit_time = timeline.fork_end.value_or(*timeline.end) - timeline.start;
  names_by_time.emplace_hint(names_by_time.lower_bound(first_start),
                             std::min(ToSeconds(commit_time), first_start), "fork_end");
  nlohmann::ordered_json times = {{"queued", ToSeconds(progress.fork.queued_duration)}};
  for (const auto& [seconds, name] : names_by_time) times[name] = seconds;
  return times;
}

nlohmann::ordered_json DescribeTaskKinds(const JobProgress& progress) {
  constexpr std::array kKindNames = {"generic", "align", "scan",    "partition",
                                     "merge",   "write", "decision"};
  auto kinds = nlohmann::ordered_json::object();
  for (const auto& [kind, totals] : progress.totals_by_kind) {
    kinds[kKindNames.at(static_cast<size_t>(kind))] = {
        {"task_count", totals.task_count},
        {"execution_seconds", static_cast<double>(totals.execution_us) / 1e6},
        {"start_seconds", GetElapsedSeconds(progress.timeline, totals.first_start_unix_us)},
        {"end_seconds", GetElapsedSeconds(progress.timeline, totals.last_end_unix_us)}};
  }
  return kinds;
}

}  // namespace

uint64_t CountWrittenReads(const JobProgress& progress) {
  if (progress.written_task_count == 0) return 0;
  const TaskRecord& task = progress.tasks[progress.written_task_count - 1];
  return (task.first_record_index + task.record_count) * progress.input_count;
}

uint64_t CountRepeatedTasks(const JobProgress& progress) {
  return std::ranges::count_if(progress.tasks,
                               [](const TaskRecord& task) { return task.run.run_count > 1; });
}

ff_process_usage ComputeJobUsage(const JobProgress& progress) {
  ff_process_usage total{};
  for (const TaskRecord& task : progress.tasks) {
    total.cpu_us += task.usage.cpu_us;
    total.clone_peak_memory_bytes =
        std::max(total.clone_peak_memory_bytes, task.usage.clone_peak_memory_bytes);
  }
  return total;
}

std::string FormatJobReport(const JobProgress& progress) {
  const ff_process_usage job_usage = ComputeJobUsage(progress);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  nlohmann::ordered_json report = {
      {"version", kReportVersion},
      {"job_id", progress.job_id},
      {"state", "succeeded"},
      {"failure_reason", ""},
      {"fork_id", progress.fork_id},
      {"clone_count", progress.fork.clone_count},
      {"start_latency_seconds", ToSeconds(progress.fork.start_latency)},
      {"read_count", CountWrittenReads(progress)},
      {"task_count", progress.tasks.size()},
      {"repeated_task_count", CountRepeatedTasks(progress)},
      {"cpu_seconds", static_cast<double>(job_usage.cpu_us) / 1e6},
      {"peak_clone_memory_bytes", job_usage.clone_peak_memory_bytes},
      {"peak_resident_kib", usage.ru_maxrss},
      {"elapsed_seconds", DescribeTimes(progress)},
      {"task_kinds", DescribeTaskKinds(progress)}};
  if (progress.sort.range_count > 0) {
    report["sort"] = {{"range_count", progress.sort.range_count},
                      {"recomputed_task_count", progress.sort.recomputed_task_count}};
  }
  for (const TaskRecord& task : progress.tasks) {
    report["slices"].push_back(
        {{"clone_id", task.run.clone_id},
         {"host", std::string(task.run.host_name)},
         {"first_record_index", task.first_record_index},
         {"record_count", task.record_count},
         {"streamed_bytes", task.input_bytes},
         {"output_bytes", task.output_bytes},
         {"run_count", task.run.run_count},
         {"execution_seconds", static_cast<double>(task.run.execution_us) / 1e6},
         {"cpu_seconds", static_cast<double>(task.usage.cpu_us) / 1e6},
         {"commit_seconds", GetElapsedSeconds(progress.timeline, task.run.finished_unix_us)}});
  }
  return report.dump(2) + "\n";
}

void FinishFailedJob(const MapOptions& options, const JobProgress& progress,
                     const absl::Status& error) {
  JobRecorder& recorder = *options.recorder;
  if (error.ok() || recorder.IsFinished()) return;
  recorder.RecordFailure(error);
  const auto state =
      absl::IsCancelled(error) ? proto::JobSummary::KILLED : proto::JobSummary::FAILED;
  const std::string reason(error.message());
  const uint64_t cpu_us = ComputeJobUsage(progress).cpu_us;
  // The reader of a stream may never come, or have the partial output.
  if (!options.report_path.empty() && !IsStreamOutput(options.report_path) &&
      CheckReportPath(options).ok()) {
    nlohmann::ordered_json report = {{"version", kReportVersion},
                                     {"job_id", recorder.GetJobId()},
                                     {"state", GetJobStateName(state)},
                                     {"failure_reason", reason},
                                     {"fork_id", progress.fork_id},
                                     {"read_count", CountWrittenReads(progress)},
                                     {"cpu_seconds", static_cast<double>(cpu_us) / 1e6}};
    // The pool has ended the job, and only its lost controller knew the time.
    if (cpu_us == 0 && CountWrittenReads(progress) > 0) report["cpu_seconds"] = nullptr;
    const std::string text =
        report.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
    // Through the record, a successor fences this report too.
    FileStager stager(std::bind_front(&JobRecorder::RecordStagedFiles, &recorder));
    const StorageAccess access{options.credentials->GetCredentials()};
    if (!stager.StageContent(options.report_path, text + "\n", access).ok() ||
        !recorder.MayReplaceReport(options.report_path) ||
        !stager.PublishFiles(/*output=*/{}, access).ok()) {
      DiscardStagedFiles(stager.GetFiles(), access).IgnoreError();
    }
  }
  recorder.RecordUsage(CountWrittenReads(progress), cpu_us);
  recorder.FinishJob(state, reason);
}

}  // namespace flockfork
