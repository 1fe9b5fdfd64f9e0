#include "map/job_report.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace flockfork {
namespace {

constexpr int kReportVersion = 1;
constexpr size_t kBarWidth = 20;

double GetRatio(uint64_t part, uint64_t whole) {
  return whole == 0 ? 1 : static_cast<double>(part) / static_cast<double>(whole);
}

double GetFedFraction(const SliceProgress& slice) {
  if (slice.inputs.empty()) return 0;
  return GetRatio(slice.feeds[0].record_count, slice.inputs[0].record_count);
}

double GetMergedFraction(const SliceProgress& slice) {
  if (!slice.result_bytes.has_value() || slice.inputs.empty()) return 0;
  return slice.inputs[0].record_count == 0 ? 1 : GetRatio(slice.merged_bytes, *slice.result_bytes);
}

double GetElapsedSeconds(const JobTimeline& timeline, TimePoint time) {
  return std::chrono::duration<double>(time - timeline.start).count();
}

}  // namespace

std::string FormatProgressBar(const JobProgress& progress, TimePoint now) {
  double fed_fraction = 0;
  double merged_fraction = 0;
  size_t commit_count = 0;
  for (const SliceProgress& slice : progress.slices) {
    fed_fraction += GetFedFraction(slice) * GetRatio(1, progress.slices.size());
    merged_fraction += GetMergedFraction(slice) * GetRatio(1, progress.slices.size());
    commit_count += slice.result_bytes.has_value() ? 1 : 0;
  }
  std::string bar(std::lround((fed_fraction + merged_fraction) / 2 * kBarWidth), '#');
  bar.resize(kBarWidth, '-');
  return absl::StrFormat("[%s] read %3.0f%%, %d/%d slices done, merged %3.0f%%, %.0f s", bar,
                         fed_fraction * 100, commit_count, progress.slices.size(),
                         merged_fraction * 100, GetElapsedSeconds(progress.timeline, now));
}

std::string FormatJobReport(const JobProgress& progress) {
  nlohmann::ordered_json report = {{"version", kReportVersion}, {"fork_id", progress.fork_id}};
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  report["peak_resident_kib"] = usage.ru_maxrss;
  const JobTimeline& timeline = progress.timeline;
  const auto [first_commit, last_commit] =
      std::ranges::minmax_element(progress.slices, {}, &SliceProgress::commit_time);
  for (const auto& [name, time] : {std::pair{"fork_point", timeline.fork_point},
                                   {"split_check_end", timeline.split_check_end},
                                   {"fork_end", timeline.fork_end},
                                   {"planning_end", timeline.planning_end},
                                   {"feeding_end", timeline.feeding_end},
                                   {"first_commit", first_commit->commit_time},
                                   {"last_commit", last_commit->commit_time},
                                   {"merge_end", timeline.merge_end},
                                   {"end", timeline.end}}) {
    if (time.has_value()) report["elapsed_seconds"][name] = GetElapsedSeconds(timeline, *time);
  }
  for (const SliceProgress& slice : progress.slices) {
    report["slices"].push_back(
        {{"clone_id", &slice - progress.slices.data() + 1},
         {"first_record_index", slice.inputs.at(0).first_record_index},
         {"record_count", slice.inputs.at(0).record_count},
         {"streamed_bytes", slice.feeds[0].streamed_bytes + slice.feeds[1].streamed_bytes},
         {"output_bytes", slice.merged_bytes},
         {"commit_seconds", GetElapsedSeconds(timeline, slice.commit_time)}});
  }
  return report.dump(2) + "\n";
}

}  // namespace flockfork
