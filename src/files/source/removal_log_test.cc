#include "files/source/removal_log.h"

#include <gtest/gtest.h>
#include <sys/fanotify.h>

#include "base/test_support.h"
#include "files/source/removed_names.h"

namespace flockfork {
namespace {

using Names = RemovalLog::Names;

void DeleteFiles(RemovalLog& log, const std::string& directory, int count) {
  for (int index = 0; index < count; ++index) {
    log.RecordEvent({FAN_DELETE, directory, std::to_string(index)});
  }
}

TEST(RemovalLogTest, EachWatchGetsTheNamesOfItsOwnStart) {
  RemovalLog log({});
  const uint64_t first = log.AddWatch();
  log.RecordEvent({FAN_DELETE | FAN_ONDIR, "job", "old"});
  log.RecordEvent({FAN_CREATE, "job", "new"});
  const uint64_t second = log.AddWatch();
  log.RecordEvent({FAN_DELETE, "job", "new"});
  EXPECT_EQ(log.ListRemovedNames(first, "job"), (Names{{"old", true}}));
  EXPECT_EQ(log.ListRemovedNames(second, "job"), (Names{{"new", false}}));
  log.RemoveWatch(first);
  EXPECT_EQ(log.ListRemovedNames(second, "job"), (Names{{"new", false}}));
}

TEST(RemovalLogTest, HardLinkMakesOnlyTheRenamesOfItsBatchReplacements) {
  RemovalLog log({.max_inode_count = 1});
  const uint64_t start = log.AddWatch();
  log.RecordEvent({FAN_ATTRIB, "linked"});
  log.RecordEvent({FAN_CREATE, "job", "backup", 0, "linked"});
  log.RecordEvent({FAN_RENAME, "staging", "first", 0, "first", "job", "input"});
  log.RecordEvent({FAN_RENAME, "staging", "second", 0, "second", "job", "output", true});
  EXPECT_EQ(log.ListRemovedNames(start, "job"), (Names{{"input", false}}));
}

TEST(RemovalLogTest, AttributeChangesOfEndedWatchesUseNoRoom) {
  RemovalLog log({.max_inode_count = 1});
  const uint64_t first = log.AddWatch();
  log.RecordEvent({FAN_ATTRIB, "job", "a", 0, "a"});
  const uint64_t second = log.AddWatch();
  log.RemoveWatch(first);
  log.RecordEvent({FAN_ATTRIB, "job", "b", 0, "b"});
  EXPECT_FALSE(log.HasAttributeChange(second, "a"));
  EXPECT_TRUE(log.HasAttributeChange(second, "b"));
}

TEST(RemovalLogTest, MassDeletionSparesOtherDirectories) {
  RemovalLog log({.max_removal_bytes = 8192});
  const uint64_t start = log.AddWatch();
  for (int index = 0; index < 100; ++index) {
    DeleteFiles(log, std::to_string(index), 10);
    log.RecordEvent({FAN_DELETE_SELF | FAN_ONDIR, std::to_string(index), "."});
  }
  DeleteFiles(log, "large", 1000);
  log.RecordEvent({FAN_DELETE, "job", "old.log"});
  EXPECT_EQ(log.ListRemovedNames(start, "job"), (Names{{"old.log", false}}));
  EXPECT_EQ(log.ListRemovedNames(log.AddWatch(), "large"), Names());
}

TEST(RemovalLogTest, RemovalBeyondTheLimitsFailsItsLookupAndItsListing) {
  RemovalLog log({.max_changed_name_count = 10, .max_removal_bytes = 8192});
  const uint64_t start = log.AddWatch();
  DeleteFiles(log, "large", 1000);
  const auto get_state = [&](const std::string& name, const proto::FileAttributes& /*attributes*/) {
    return log.GetNameState(start, "large", name);
  };
  proto::FileQuery query;
  query.set_path("/large/999");
  proto::FileAnswer answer;
  answer.set_error_number(ENOENT);
  EXPECT_TRUE(absl::IsDataLoss(CheckLookup(query, answer, get_state)));

  const std::optional<Names> names = log.ListRemovedNames(start, "large");
  query.set_path("/large");
  query.set_kind(proto::FileQuery::INDEX);
  answer.Clear();
  answer.set_is_exhaustive(true);
  ASSERT_OK(AddRemovedNames(query, names, get_state, answer));
  EXPECT_EQ(answer.error_number(), EOVERFLOW);
  EXPECT_FALSE(answer.is_exhaustive());
  query.set_kind(proto::FileQuery::LISTING);
  EXPECT_TRUE(absl::IsDataLoss(AddRemovedNames(query, names, get_state, answer)));
}

}  // namespace
}  // namespace flockfork
