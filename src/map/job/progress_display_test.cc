#include "map/job/progress_display.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(ProgressDisplayTest, CountsBothMatesAndEstimatesTheRemainingTime) {
  JobProgress progress;
  progress.input_count = 2;
  progress.fork_id.push_back('f');
  const TimePoint fork_end = progress.timeline.start + 10s;
  progress.timeline.start_unix_us = 0;
  progress.tasks = {{.record_count = 600'000,
                     .progress_fraction = 0.25,
                     .run = {.run_count = 2, .assigned_unix_us = 10'000'000},
                     .usage = {.cpu_us = 58'500'000, .clone_peak_memory_bytes = 300 << 20}}};
  EXPECT_EQ(FormatProgress(progress, fork_end), "0%, 0 reads, 0 reads/s");

  progress.written_task_count = 1;
  EXPECT_EQ(FormatProgress(progress, fork_end + 30s),
            "25%, 1,200,000 reads, 40,000 reads/s, 1m30s left");
  progress.tasks[0].progress_fraction.reset();
  EXPECT_EQ(FormatProgress(progress, fork_end + 30s), "1,200,000 reads, 40,000 reads/s");

  progress.timeline.end = fork_end + 30s;
  EXPECT_EQ(FormatSummary(progress),
            "1,200,000 reads in 40.0 s, 30,000 reads/s; tasks: 1, repeated: 1; "
            "CPU: 58.5 s, peak clone memory: 300 MiB; fork f");
}

TEST(ProgressDisplayTest, SlowStartDoesNotLowerTheRate) {
  JobProgress progress;
  progress.input_count = 1;
  progress.written_task_count = 2;
  progress.timeline.start_unix_us = 0;
  progress.tasks = {{.record_count = 100, .progress_fraction = 0.25},
                    {.first_record_index = 100,
                     .record_count = 100,
                     .progress_fraction = 0.5,
                     .run = {.assigned_unix_us = 60'000'000}}};
  EXPECT_EQ(FormatProgress(progress, progress.timeline.start + 61s),
            "50%, 200 reads, 100 reads/s, 2s left");
}

TEST(ProgressDisplayTest, CoversEachPhaseOfASortedJob) {
  JobProgress progress;
  progress.input_count = 1;
  progress.is_sorted = true;
  progress.timeline.start_unix_us = 0;
  for (uint64_t index = 0; index < 8; ++index) {
    progress.tasks.push_back({.first_record_index = 100 * index,
                              .record_count = 100,
                              .progress_fraction = static_cast<double>(index + 1) / 8});
  }
  const auto set_totals = [&](TaskKind kind, uint64_t task_count, int64_t seconds) {
    progress.totals_by_kind[kind] = {.task_count = task_count,
                                     .first_start_unix_us = 0,
                                     .last_end_unix_us = seconds * 1'000'000};
  };
  const auto format_progress = [&] {
    return FormatProgress(progress, progress.timeline.start + 20s);
  };
  progress.written_task_count = 4;
  set_totals(TaskKind::kAlign, 4, 20);
  EXPECT_EQ(format_progress(), "50%, 400 reads, 10 reads/s, 40s left + sort");
  progress.sort.lost_task_count = 2;
  EXPECT_EQ(format_progress(), "25%, 400 reads, 10 reads/s, 50s left + sort");

  progress.written_task_count = 8;
  progress.sort = {.decision_count = 4, .range_count = 10};
  EXPECT_EQ(format_progress(), "finding duplicates, 0%");
  progress.sort.finished_decision_count = 1;
  set_totals(TaskKind::kDecision, 1, 2);
  EXPECT_EQ(format_progress(), "finding duplicates, 25%, 6s left + sort");

  progress.sort.finished_decision_count = 4;
  progress.sort.written_range_count = 5;
  set_totals(TaskKind::kMerge, 5, 15);
  EXPECT_EQ(format_progress(), "sorting and writing, 50%, 15s left");
  progress.sort.lost_task_count = 2;
  EXPECT_EQ(format_progress(), "recomputing 2 lost tasks, 75%, 10s left + sort");
}

}  // namespace
}  // namespace flockfork
