#include "report/fork_report.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace flockfork {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

std::string RenderReport(const std::string& fork_text,
                         std::span<const proto::TaskTimeline> timelines = {}) {
  proto::ForkDetails fork;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(fork_text, &fork));
  return RenderForkReport(fork, timelines, /*now_unix_us=*/9'000'000);
}

TEST(ForkReportTest, ShowsEachAttemptWithItsTimesStallsAndEscapedText) {
  const std::string html = RenderReport(R"pb(
    record {
      created_unix_us: 1000000
      start_us: 50000
      command: "a <b> & c"
      clone_hosts {}
    }
    members {}
    members {
      attempt: 2
      host { name: "host2" }
      started_unix_us: 4000000
      earlier_attempts { host_name: "host1" failure_reason: "<exit 3>" ended_unix_us: 3000000 }
      paging { samples { elapsed_ms: 100 received_bytes: 1048576 stalled_ms: 40 } }
    })pb");
  EXPECT_THAT(html, HasSubstr("<td>1<td>1<td>host1<td>failed<td>0.050<td>2.000"));
  EXPECT_THAT(html, HasSubstr("<td>1<td>2<td>host2<td>running<td>3.000<td>8.000"));
  EXPECT_THAT(html, HasSubstr("waited for pages for 40 of 100 ms"));
  EXPECT_THAT(html, HasSubstr("a &lt;b&gt; &amp; c"));
  EXPECT_THAT(html, Not(HasSubstr("<exit 3>")));
}

TEST(ForkReportTest, DrawsTheTasksOfEachHostAndMarksRepeatedAndLostRuns) {
  proto::TaskTimeline timeline;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"pb(
        origin_unix_us: 2000000
        series {
          host_name: "host1"
          spans { duration_ms: 1500 run_count: 1 }
          spans { start_ms: 1000 duration_ms: 2000 first_task_id: 2 run_count: 3 }
        }
        series {
          host_name: "host1"
          is_repeat: true
          spans { start_ms: 3000 duration_ms: 500 first_task_id: 1 run_count: 1 }
        }
        series {
          host_name: "<host3>"
          outcome: LOST
          spans { duration_ms: 3000 first_task_id: 1 run_count: 1 }
        })pb",
      &timeline));
  const std::string html = RenderReport(
      R"pb(record {
             created_unix_us: 1000000
             clone_hosts { name: "host1" }
             clone_hosts { name: "host2" }
           }
           members {}
           members {}
           members {})pb",
      {&timeline, 1});
  EXPECT_THAT(html, HasSubstr("Completed tasks: 5. Runs: 1 repeated, 0 redundant, 1 lost"));
  EXPECT_THAT(html, HasSubstr(">host1 (5)<"));
  EXPECT_THAT(html, HasSubstr(">host2 (0)<"));
  EXPECT_THAT(html, HasSubstr("class='task counted' x='200.0' y='0.0' width='300.0'"));
  EXPECT_THAT(html, HasSubstr("class='task counted' x='400.0' y='7.0' width='400.0'"));
  EXPECT_THAT(html, HasSubstr("class='task repeated' x='800.0' y='0.0' width='100.0'"));
  EXPECT_THAT(html, HasSubstr("task 1 on &lt;host3&gt;: lost, 3.000 s"));
}

TEST(ForkReportTest, ShowsWhyAForkWasAborted) {
  EXPECT_THAT(RenderReport(R"pb(record { phase: ABORTED abort_reason: "too few hosts" })pb"),
              HasSubstr("No clone has started. too few hosts"));
}

}  // namespace
}  // namespace flockfork
