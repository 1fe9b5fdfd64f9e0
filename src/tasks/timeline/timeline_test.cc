#include <gmock/gmock.h>

#include "admin/testing/admin_fixture.h"
#include "store/fork_catalog.h"
#include "tasks/timeline/timeline_recorder.h"

namespace flockfork {
namespace {

using Timeline = proto::TaskTimeline;

constexpr int kTaskHostCount = 256;

EndedTaskRun MakeRun(int64_t task_id) {
  return {absl::StrCat("host", task_id % kTaskHostCount), static_cast<uint64_t>(task_id),
          (task_id + 1) * 1000, (task_id + 8) * 1000};
}

uint64_t CountRuns(const Timeline& timeline) {
  uint64_t run_count = 0;
  for (const Timeline::Series& series : timeline.series()) {
    for (const Timeline::Span& span : series.spans()) run_count += span.run_count();
  }
  return run_count;
}

TEST(TimelineBuilderTest, KeepsEachRunUpToItsLimit) {
  TimelineBuilder builder;
  for (int id = 0; id < int{TimelineBuilder::kMaxOrdinarySpanCount}; ++id) {
    builder.AddRun(MakeRun(id));
  }
  const Timeline timeline = builder.BuildTimeline();
  EXPECT_EQ(CountRuns(timeline), TimelineBuilder::kMaxOrdinarySpanCount);
  for (const Timeline::Series& series : timeline.series()) {
    for (const Timeline::Span& span : series.spans()) {
      ASSERT_EQ(span.start_ms(), span.first_task_id());
      ASSERT_EQ(span.duration_ms(), 7);
    }
  }
}

TEST(TimelineBuilderTest, StaysSmallAndKeepsALostRunAmongManyOthers) {
  constexpr int kRunCount = 200'000;
  constexpr int kLostTaskId = 12'345;
  TimelineBuilder builder;
  for (int id = 0; id < kRunCount; ++id) {
    EndedTaskRun run = MakeRun(id);
    if (id == kLostTaskId) run.outcome = Timeline::LOST;
    builder.AddRun(run);
  }
  const Timeline timeline = builder.BuildTimeline();
  EXPECT_EQ(CountRuns(timeline), kRunCount);
  EXPECT_LT(timeline.ByteSizeLong(), 80 << 10);
  const Timeline::Series& lost_series = *timeline.series().rbegin();
  ASSERT_EQ(lost_series.outcome(), Timeline::LOST);
  EXPECT_EQ(lost_series.spans(0).start_ms(), kLostTaskId);
  EXPECT_EQ(lost_series.spans(0).duration_ms(), 7);
}

using TimelineRecorderTest = AdminFixture;

TEST_F(TimelineRecorderTest, StoresTheRunsOfEachIncarnationUntilTheForkIsRemoved) {
  constexpr int kRunCount = 1000;
  CreateFork(MakeTestRecord("f", 2));
  const int64_t first_revision = ReadFork().revision;
  JobCatalog catalog(etcd_.GetClient());
  for (const uint64_t incarnation : {1, 2}) {
    TimelineRecorder recorder(etcd_.GetClient(), incarnation);
    for (int id = 0; id < kRunCount; ++id) recorder.RecordRun("f", MakeRun(id));
    recorder.FinishFork("f");
    EXPECT_TRUE(WaitUntil([&] {
      const auto timelines = GetValue(catalog.ReadTimelines("f", GetTestDeadline()));
      return timelines.size() == incarnation && CountRuns(timelines.back()) == kRunCount;
    }));
  }
  EXPECT_LT(ReadFork().revision - first_revision, kRunCount / 10);

  GetValue(ForkCatalog(etcd_.GetClient()).DeleteFork(ReadFork(), GetTestDeadline()));
  ASSERT_OK(catalog.WriteTimeline("f", /*incarnation=*/3, {}, GetTestDeadline()));
  EXPECT_TRUE(GetValue(catalog.ReadTimelines("f", GetTestDeadline())).empty());
}

}  // namespace
}  // namespace flockfork
