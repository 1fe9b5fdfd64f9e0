#include "map/job/progress_display.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(ProgressDisplayTest, CountsBothMatesAndEstimatesTheRemainingTime) {
  JobProgress progress{.input_count = 2, .fork_id = "f"};
  const TimePoint fork_end = progress.timeline.start + 10s;
  progress.timeline.fork_end = fork_end;
  progress.tasks = {{.record_count = 600'000, .progress_fraction = 0.25, .run = {.run_count = 2}}};
  EXPECT_EQ(FormatProgress(progress, fork_end), "0%, 0 reads, 0 reads/s");

  progress.written_task_count = 1;
  EXPECT_EQ(FormatProgress(progress, fork_end + 30s),
            "25%, 1,200,000 reads, 40,000 reads/s, 1m30s left");
  progress.tasks[0].progress_fraction.reset();
  EXPECT_EQ(FormatProgress(progress, fork_end + 30s), "1,200,000 reads, 40,000 reads/s");

  progress.timeline.end = fork_end + 30s;
  EXPECT_EQ(FormatSummary(progress),
            "1,200,000 reads in 40.0 s, 30,000 reads/s; tasks: 1, repeated: 1; fork f");
}

}  // namespace
}  // namespace flockfork
