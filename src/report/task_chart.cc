#include "report/task_chart.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "report/svg_chart.h"

namespace flockfork {
namespace {

using Timeline = proto::TaskTimeline;

constexpr double kMinRowHeight = 14;
constexpr double kMaxRowHeight = 64;
constexpr double kLaneHeight = 6;
constexpr double kRowGap = 4;

// Times are in seconds since the call of ff_fork.
struct TaskBar {
  double start_time = 0;
  double end_time = 0;
  std::string style;
  std::string tooltip;
  size_t lane_index = 0;
};

struct HostRow {
  std::string host_name;
  uint64_t counted_run_count = 0;
  std::vector<TaskBar> bars;
  size_t lane_count = 0;

  double GetHeight() const {
    return std::clamp(kLaneHeight * static_cast<double>(lane_count), kMinRowHeight, kMaxRowHeight);
  }
};

struct TaskSummary {
  std::vector<HostRow> rows;  // In the order of the clone IDs, then the replacement hosts.
  std::map<Timeline::Outcome, uint64_t> run_counts;
  uint64_t repeated_run_count = 0;
};

TaskBar MakeBar(const Timeline::Series& series, const Timeline::Span& span, double origin_time) {
  const auto to_time = [&](int64_t ms) { return origin_time + static_cast<double>(ms) / 1e3; };
  TaskBar bar{to_time(span.start_ms()), to_time(span.start_ms() + span.duration_ms())};
  const std::string outcome = absl::AsciiStrToLower(Timeline::Outcome_Name(series.outcome()));
  bar.style = "task " + (series.is_repeat() && series.outcome() == Timeline::COUNTED
                             ? std::string("repeated")
                             : outcome);
  const std::string subject =
      span.run_count() == 1
          ? absl::StrFormat("task %d", span.first_task_id())
          : absl::StrFormat("%d tasks from task %d", span.run_count(), span.first_task_id());
  bar.tooltip = absl::StrFormat("%s on %s: %s%s, %.3f s", subject, series.host_name(),
                                series.is_repeat() ? "repeated, " : "", outcome,
                                bar.end_time - bar.start_time);
  return bar;
}

// Gives bars that overlap in time different lanes.
void AssignLanes(HostRow& row) {
  std::ranges::stable_sort(row.bars, {}, &TaskBar::start_time);
  std::vector<double> end_times;
  for (TaskBar& bar : row.bars) {
    const auto is_free = [&](double end_time) { return end_time <= bar.start_time; };
    bar.lane_index = std::ranges::find_if(end_times, is_free) - end_times.begin();
    end_times.resize(std::max(end_times.size(), bar.lane_index + 1));
    end_times[bar.lane_index] = bar.end_time;
  }
  row.lane_count = end_times.size();
}

TaskSummary SummarizeTasks(const proto::ForkRecord& record, std::span<const Timeline> timelines) {
  TaskSummary summary;
  for (const auto& host : record.clone_hosts()) summary.rows.push_back({host.name()});
  for (const Timeline& timeline : timelines) {
    const double origin_time =
        static_cast<double>(timeline.origin_unix_us() - record.created_unix_us()) / 1e6;
    for (const Timeline::Series& series : timeline.series()) {
      auto row = std::ranges::find(summary.rows, series.host_name(), &HostRow::host_name);
      if (row == summary.rows.end()) row = summary.rows.insert(row, {series.host_name()});
      for (const Timeline::Span& span : series.spans()) {
        row->bars.push_back(MakeBar(series, span, origin_time));
        summary.run_counts[series.outcome()] += span.run_count();
        if (series.outcome() == Timeline::COUNTED) row->counted_run_count += span.run_count();
        if (series.is_repeat()) summary.repeated_run_count += span.run_count();
      }
    }
  }
  std::ranges::for_each(summary.rows, AssignLanes);
  return summary;
}

std::string RenderChart(const std::vector<HostRow>& rows) {
  double end_time = 0;
  double height = 0;
  for (const HostRow& row : rows) {
    height += row.GetHeight() + kRowGap;
    for (const TaskBar& bar : row.bars) end_time = std::max(end_time, bar.end_time);
  }
  SvgChart chart(end_time, height);
  double top = 0;
  for (const HostRow& row : rows) {
    chart.AddLabel(top + row.GetHeight() / 2,
                   absl::StrFormat("%s (%d)", row.host_name, row.counted_run_count));
    for (const TaskBar& bar : row.bars) {
      const double lane_height = row.GetHeight() / static_cast<double>(row.lane_count);
      const double bar_top = top + lane_height * static_cast<double>(bar.lane_index);
      chart.AddBox({bar.start_time, bar.end_time, bar_top, lane_height}, bar.style, bar.tooltip);
    }
    top += row.GetHeight() + kRowGap;
  }
  return chart.Render();
}

}  // namespace

std::string RenderTaskSection(const proto::ForkRecord& record,
                              std::span<const proto::TaskTimeline> timelines) {
  if (timelines.empty()) return "";
  TaskSummary summary = SummarizeTasks(record, timelines);
  return absl::StrFormat(
      "<h2>Tasks</h2>\n<p>Completed tasks: %d. Runs: %d repeated, %d redundant, %d lost, %d "
      "crashed.<br>One row for each host, with its completed tasks. "
      "<i class='counted'></i>completed <i class='repeated'></i>completed by a repeated run "
      "<i class='redundant'></i>redundant <i class='lost'></i>lost <i class='crashed'></i>crashed"
      "</p>\n%s",
      summary.run_counts[Timeline::COUNTED], summary.repeated_run_count,
      summary.run_counts[Timeline::REDUNDANT], summary.run_counts[Timeline::LOST],
      summary.run_counts[Timeline::CRASHED], RenderChart(summary.rows));
}

}  // namespace flockfork
