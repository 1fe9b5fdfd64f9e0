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

}  // namespace
}  // namespace flockfork
