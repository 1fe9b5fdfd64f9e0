#include "report/fork_report.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace flockfork {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

std::string RenderReport(const std::string& fork_text) {
  proto::ForkDetails fork;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(fork_text, &fork));
  return RenderForkReport(fork, /*now_unix_us=*/9'000'000);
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

TEST(ForkReportTest, ShowsWhyAForkWasAborted) {
  EXPECT_THAT(RenderReport(R"pb(record { phase: ABORTED abort_reason: "too few hosts" })pb"),
              HasSubstr("No clone has started. too few hosts"));
}

}  // namespace
}  // namespace flockfork
