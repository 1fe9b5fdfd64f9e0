#include "files/source/holder_table.h"

#include <gtest/gtest.h>

#include <map>

namespace flockfork {
namespace {

std::string AssignHolderName(HolderTable& table, int host_index, TimePoint now = {}) {
  proto::HostReference host;
  host.set_name(std::to_string(host_index));
  host.set_incarnation(host_index);
  return table.AssignHolder("digest", host, now).value_or(proto::HostReference()).name();
}

TEST(HolderTableTest, ParentHostSendsOnceAndEachOtherHostAtMostTwice) {
  HolderTable table;
  std::map<std::string, int> send_counts;
  for (int index = 0; index < 64; ++index) ++send_counts[AssignHolderName(table, index)];
  EXPECT_EQ(send_counts[""], 1);
  for (const auto& [name, send_count] : send_counts) EXPECT_LE(send_count, 2) << name;
}

TEST(HolderTableTest, RepeatedRequestNeverGoesToALaterRequester) {
  HolderTable table;
  for (int index = 0; index < 8; ++index) AssignHolderName(table, index);
  EXPECT_EQ(AssignHolderName(table, 0), "");
  EXPECT_EQ(AssignHolderName(table, 1), "0");
}

TEST(HolderTableTest, FailedHolderGetsNoRequesterUntilItHasRecovered) {
  HolderTable table;
  AssignHolderName(table, 0);
  table.ExcludeHost("0", {});
  EXPECT_EQ(AssignHolderName(table, 0), "");
  EXPECT_EQ(AssignHolderName(table, 1), "");
  const TimePoint later_time = TimePoint() + HolderTable::kExclusionDuration;
  EXPECT_EQ(AssignHolderName(table, 0, later_time), "1");
  AssignHolderName(table, 2, later_time);
  EXPECT_EQ(AssignHolderName(table, 3, later_time), "0");
}

}  // namespace
}  // namespace flockfork
