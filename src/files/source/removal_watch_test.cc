#include "files/source/removal_watch.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/test_support.h"
#include "checkpoint/files/fanotify_group.h"
#include "files/source/removed_names.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using NameState = RemovalWatch::NameState;

class RemovalWatchTest : public testing::TestWithParam<RemovalWatch::Limits> {};

TEST_P(RemovalWatchTest, RemovalBeyondALimitFailsItsLookupAndItsListing) {
  const TemporaryDirectory directory;
  for (const char* name : {"changed", "other"}) create_directory(directory.GetPath() / name);
  std::ofstream(directory.GetPath() / "changed/input").flush();
  const auto get_handle = [&](const char* name) {
    return GetFileHandle(UniqueFd(open((directory.GetPath() / name).c_str(), O_PATH)).Get());
  };
  const UniqueFd root(open("/", O_PATH | O_CLOEXEC));
  const RemovalWatch watch(root.Get(), MountTable(GetValue(ReadProcFile(getpid(), "mountinfo"))),
                           GetParam());
  remove(directory.GetPath() / "changed/input");
  std::ofstream(directory.GetPath() / "other/log").flush();

  EXPECT_EQ(watch.GetNameState(get_handle("other"), "log"), NameState::kNotRemoved);
  EXPECT_EQ(watch.ListRemovedNames(get_handle("other")), RemovalWatch::Names());
  const std::string handle = get_handle("changed");
  const auto get_state = [&](const std::string& name) { return watch.GetNameState(handle, name); };
  proto::FileQuery query;
  query.set_path("/changed/input");
  proto::FileAnswer answer;
  answer.set_error_number(ENOENT);
  EXPECT_TRUE(absl::IsDataLoss(CheckLookup(query, answer, get_state)));

  query.set_path("/changed");
  query.set_kind(proto::FileQuery::INDEX);
  answer.Clear();
  answer.set_is_exhaustive(true);
  ASSERT_OK(AddRemovedNames(query, watch.ListRemovedNames(handle), get_state, answer));
  EXPECT_EQ(answer.error_number(), EOVERFLOW);
  EXPECT_FALSE(answer.is_exhaustive());
  query.set_kind(proto::FileQuery::LISTING);
  EXPECT_TRUE(
      absl::IsDataLoss(AddRemovedNames(query, watch.ListRemovedNames(handle), get_state, answer)));
}

INSTANTIATE_TEST_SUITE_P(Limits, RemovalWatchTest,
                         testing::Values(RemovalWatch::Limits{.max_changed_name_count = 0},
                                         RemovalWatch::Limits{.max_removed_name_bytes = 0}));

}  // namespace
}  // namespace flockfork
