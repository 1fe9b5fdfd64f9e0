#include "map/checks/read_file_versions.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

struct Read {
  std::string boot_id;
  int64_t time_ns = 0;
  bool is_local = false;
  uint64_t inode = 0;
};

class ReadFileVersionsTest : public testing::Test {
 protected:
  bool AddTask(const Read& read) {
    proto::ReadFileList list;
    list.set_boot_id(read.boot_id);
    proto::ReadFileList::File& file = *list.add_files();
    file.set_path("/data/reference");
    file.set_modification_time_ns(read.time_ns);
    file.set_update_time_ns(read.time_ns);
    file.set_inode(read.inode);
    file.set_is_local(read.is_local);
    file.set_is_current(true);
    return versions_.AddTask(list.SerializeAsString(), program_).ok();
  }

  proto::ProgramDescription program_;
  ReadFileVersions versions_;
};

TEST_F(ReadFileVersionsTest, SharedFileHasOneVersionOnAllMachines) {
  EXPECT_TRUE(AddTask({.boot_id = "a", .time_ns = 1, .inode = 7}));
  EXPECT_TRUE(AddTask({.boot_id = "b", .time_ns = 1}));
  EXPECT_FALSE(AddTask({.boot_id = "b", .time_ns = 2}));
  EXPECT_FALSE(AddTask({.boot_id = "b", .time_ns = 1, .inode = 8}));
}

TEST_F(ReadFileVersionsTest, EachMachineHasItsOwnCopyOfALocalFile) {
  EXPECT_TRUE(AddTask({.boot_id = "a", .time_ns = 1, .is_local = true}));
  EXPECT_TRUE(AddTask({.boot_id = "b", .time_ns = 2, .is_local = true}));
  EXPECT_FALSE(AddTask({.boot_id = "a", .time_ns = 2, .is_local = true}));
}

TEST_F(ReadFileVersionsTest, OnlyLocalFilesOfOtherMachinesMayFollowTheCapture) {
  program_.set_capture_time_ns(5);
  program_.set_capture_boot_id("a");
  EXPECT_FALSE(AddTask({.boot_id = "b", .time_ns = 6}));
  EXPECT_FALSE(AddTask({.boot_id = "a", .time_ns = 6, .is_local = true}));
  EXPECT_TRUE(AddTask({.boot_id = "b", .time_ns = 6, .is_local = true}));
  EXPECT_TRUE(AddTask({.boot_id = "b", .time_ns = 5}));
}

}  // namespace
}  // namespace flockfork
