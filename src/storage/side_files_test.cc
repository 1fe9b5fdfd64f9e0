#include "storage/side_files.h"

#include <gtest/gtest.h>

#include "base/test_support.h"
#include "base/text_file.h"
#include "output/path_lock.h"

namespace flockfork {
namespace {

class SideFilesTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(WriteTextFile(path_, "old"));
    SideFiles side_files;
    ASSERT_OK(side_files.StageContent(path_, "new", {}));
    side_files.AddRename(GetValue(StageStaleName(path_)));
    files_ = side_files.GetStagedFiles();
    EXPECT_EQ(GetValue(ReadTextFile(path_)), "old");
  }

  int64_t CountFiles() const {
    return std::distance(std::filesystem::directory_iterator(directory_.GetPath()), {});
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() / "report.json";
  proto::StagedFiles files_;
};

TEST_F(SideFilesTest, PublishesAtMostOnce) {
  ASSERT_OK(PublishStagedFiles(files_, {}));
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "new");
  ASSERT_OK(WriteTextFile(path_, "of a later job"));
  EXPECT_OK(PublishStagedFiles(files_, {}, /*is_repeated=*/true));
  EXPECT_FALSE(PublishStagedFiles(files_, {}).ok());
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "of a later job");
  EXPECT_EQ(GetValue(ReadTextFile(path_ + ".stale")), "old");
  EXPECT_EQ(CountFiles(), 2);
}

TEST_F(SideFilesTest, DiscardFencesThePublication) {
  ASSERT_OK(DiscardStagedFiles(files_, {}));
  EXPECT_FALSE(PublishStagedFiles(files_, {}).ok());
  EXPECT_EQ(GetValue(ReadTextFile(path_)), "old");
  EXPECT_EQ(CountFiles(), 1);
}

}  // namespace
}  // namespace flockfork
