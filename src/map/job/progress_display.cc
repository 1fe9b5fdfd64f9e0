#include "map/job/progress_display.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <cmath>
#include <iostream>

#include "map/job/job_report.h"

namespace flockfork {
namespace {

constexpr Duration kLogInterval = 10s;
constexpr Duration kFirstWaitLineDelay = 500ms;
constexpr Duration kWaitLineInterval = 60s;
constexpr size_t kBarWidth = 15;  // So that the line fits 80 columns.
constexpr char kEraseLine[] = "\x1b[K";

std::string FormatCount(uint64_t count) {
  std::string text = absl::StrCat(count);
  for (ptrdiff_t index = std::ssize(text) - 3; index > 0; index -= 3) text.insert(index, 1, ',');
  return text;
}

uint64_t ComputeRate(uint64_t count, double seconds) {
  return seconds > 0 ? std::llround(static_cast<double>(count) / seconds) : 0;
}

std::optional<double> GetWrittenFraction(const JobProgress& progress) {
  if (progress.written_task_count == 0) return 0;
  return progress.tasks[progress.written_task_count - 1].progress_fraction;
}

// Returns the time that `count` further tasks of `kind` take at the rate of the earlier ones.
std::optional<double> EstimateSeconds(const JobProgress& progress, TaskKind kind, size_t count) {
  const auto entry = progress.totals_by_kind.find(kind);
  if (entry == progress.totals_by_kind.end()) return std::nullopt;
  const TaskTotals& totals = entry->second;
  const double seconds =
      static_cast<double>(totals.last_end_unix_us - totals.first_start_unix_us) / 1e6;
  return seconds * static_cast<double>(count) / static_cast<double>(totals.task_count);
}

// A phase of a sorted job after its last alignment task.
struct SortPhase {
  std::string name;
  double fraction = 0;
  std::optional<double> remaining_seconds;
  bool is_last = false;
};

std::optional<SortPhase> FindSortPhase(const JobProgress& progress) {
  const SortProgress& sort = progress.sort;
  if (sort.range_count == 0) return std::nullopt;
  const auto make_phase = [&](std::string name, TaskKind kind, size_t remaining_count,
                              size_t count) {
    return SortPhase{std::move(name),
                     static_cast<double>(count - remaining_count) / static_cast<double>(count),
                     EstimateSeconds(progress, kind, remaining_count), kind == TaskKind::kMerge};
  };
  if (sort.lost_task_count > 0) {
    return make_phase(
        absl::StrFormat("recomputing %s lost tasks", FormatCount(sort.lost_task_count)),
        TaskKind::kAlign, sort.lost_task_count, progress.tasks.size());
  }
  if (sort.finished_decision_count < sort.decision_count) {
    return make_phase("finding duplicates", TaskKind::kDecision,
                      sort.decision_count - sort.finished_decision_count, sort.decision_count);
  }
  return make_phase("sorting and writing", TaskKind::kMerge,
                    sort.range_count - sort.written_range_count, sort.range_count);
}

// Returns the completed part of the current phase.
std::optional<double> GetPhaseFraction(const JobProgress& progress) {
  if (const std::optional<SortPhase> phase = FindSortPhase(progress)) return phase->fraction;
  const std::optional<double> fraction = GetWrittenFraction(progress);
  if (!fraction.has_value() || progress.sort.lost_task_count == 0) return fraction;
  const double lost_share = static_cast<double>(progress.sort.lost_task_count) /
                            static_cast<double>(std::max<size_t>(progress.written_task_count, 1));
  return *fraction * std::max(1 - lost_share, 0.0);
}

// The rate is that of the later half of the written tasks, since the first ones wait for the index.
proto::ReadProgress MeasureProgress(const JobProgress& progress, TimePoint now) {
  proto::ReadProgress result;
  if (progress.written_task_count == 0) return result;
  const auto end = progress.tasks.begin() + static_cast<ptrdiff_t>(progress.written_task_count);
  const auto middle = progress.tasks.begin() + (end - progress.tasks.begin()) / 2;
  const auto oldest = std::ranges::min_element(
      middle, end, {}, [](const TaskRecord& task) { return task.run.assigned_unix_us; });
  const JobTimeline& timeline = progress.timeline;
  const std::chrono::microseconds start_offset(oldest->run.assigned_unix_us -
                                               timeline.start_unix_us);
  const double seconds = ToSeconds(now - timeline.start - start_offset);

  result.set_read_count(CountWrittenReads(progress));
  result.set_reads_per_second(ComputeRate(
      result.read_count() - middle->first_record_index * progress.input_count, seconds));
  const double fraction = std::min(GetWrittenFraction(progress).value_or(0), 1.0);
  const double earlier_fraction =
      middle == progress.tasks.begin() ? 0 : std::prev(middle)->progress_fraction.value_or(0);
  if (const std::optional<SortPhase> phase = FindSortPhase(progress)) {
    if (phase->remaining_seconds)
      result.set_remaining_seconds(std::llround(*phase->remaining_seconds));
  } else if (fraction > earlier_fraction && seconds > 0) {
    result.set_remaining_seconds(std::llround(
        seconds * (1 - fraction) / (fraction - earlier_fraction) +
        EstimateSeconds(progress, TaskKind::kAlign, progress.sort.lost_task_count).value_or(0)));
  }
  return result;
}

std::string FormatBar(const JobProgress& progress) {
  const std::optional<double> fraction = GetPhaseFraction(progress);
  if (!fraction.has_value()) return "";
  std::string bar(std::lround(*fraction * kBarWidth), '#');
  bar.resize(kBarWidth, '-');
  return absl::StrCat("[", bar, "] ");
}

}  // namespace

std::string FormatProgress(const JobProgress& progress, TimePoint now) {
  const proto::ReadProgress reads = MeasureProgress(progress, now);
  const std::optional<SortPhase> phase = FindSortPhase(progress);
  std::vector<std::string> parts;
  if (phase.has_value()) parts.push_back(phase->name);
  if (const std::optional<double> fraction = GetPhaseFraction(progress)) {
    parts.push_back(absl::StrFormat("%.0f%%", std::floor(*fraction * 100)));
  }
  if (!phase.has_value()) {
    parts.push_back(FormatCount(reads.read_count()) + " reads");
    parts.push_back(FormatCount(reads.reads_per_second()) + " reads/s");
  }
  if (reads.has_remaining_seconds()) {
    const bool precedes_merge = progress.is_sorted && !(phase.has_value() && phase->is_last);
    parts.push_back(
        absl::StrFormat("%s left%s",
                        reads.remaining_seconds() == 0
                            ? "0s"
                            : absl::FormatDuration(absl::Seconds(reads.remaining_seconds())),
                        precedes_merge ? " + sort" : ""));
  }
  return absl::StrJoin(parts, ", ");
}

std::string FormatSummary(const JobProgress& progress) {
  const double seconds = ToSeconds(*progress.timeline.end - progress.timeline.start);
  const uint64_t read_count = CountWrittenReads(progress);
  const ff_process_usage usage = ComputeJobUsage(progress);
  return absl::StrFormat(
      "%s reads in %.1f s, %s reads/s; tasks: %s, repeated: %s; CPU: %.1f s, "
      "peak clone memory: %s MiB; fork %s",
      FormatCount(read_count), seconds, FormatCount(ComputeRate(read_count, seconds)),
      FormatCount(progress.tasks.size()), FormatCount(CountRepeatedTasks(progress)),
      static_cast<double>(usage.cpu_us) / 1e6, FormatCount(usage.clone_peak_memory_bytes >> 20),
      progress.fork_id);
}

ProgressDisplay::~ProgressDisplay() {
  if (is_terminal_ && last_line_time_.has_value()) std::cerr << '\r' << kEraseLine;
}

std::string ProgressDisplay::FormatWaitIfDue(const JobProgress& progress, TimePoint now) {
  if (!next_wait_line_time_.has_value()) next_wait_line_time_ = now + kFirstWaitLineDelay;
  if (now < *next_wait_line_time_ || progress.fork.wait_reason == last_wait_reason_) return "";
  next_wait_line_time_ = now + kWaitLineInterval;
  last_wait_reason_ = progress.fork.wait_reason;
  return absl::StrCat(is_terminal_ ? absl::StrCat("\r", kEraseLine) : "", "flockfork: fork ",
                      progress.fork_id, " is ", last_wait_reason_, "\n");
}

void ProgressDisplay::ShowProgress(const JobState& state) {
  const TimePoint now = Clock::now();
  std::cerr << state.ReadValue([&](const JobProgress& progress) -> std::string {
    if (progress.fork_id.empty()) return "";  // The program's own messages come first.
    if (progress.fork.clone_count > 0) {
      publisher_.PublishProgress(progress.fork_id, MeasureProgress(progress, now));
    }
    if (!progress.fork.wait_reason.empty()) return FormatWaitIfDue(progress, now);
    last_wait_reason_.clear();
    next_wait_line_time_.reset();
    if (!last_line_time_.has_value()) last_line_time_ = now;
    if (is_terminal_)
      return absl::StrCat("\r", FormatBar(progress), FormatProgress(progress, now), kEraseLine);
    if (now - *last_line_time_ < kLogInterval) return "";
    last_line_time_ = now;
    return "flockfork: " + FormatProgress(progress, now) + "\n";
  });
}

}  // namespace flockfork
