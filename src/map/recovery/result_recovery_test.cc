#include "map/recovery/result_recovery.h"

#include "base/test_support.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

// The files that a lost `map` has left after its script had continued.
class UnneededLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path output_path = directory_.GetPath() / "out";
    output_.mutable_shared_file()->set_real_path(output_path);
    output_.mutable_shared_file()->mutable_staging_directory()->set_path(directory_.GetPath() /
                                                                         ".flockfork-map-1");
    ASSERT_TRUE(create_directory(link_directory_));
    ASSERT_OK(WriteTextFile(link_directory_ / "out", "result"));
    ASSERT_OK(WriteTextFile(input_path_, "reads"));
    const RecoveryPlan plan{
        .input_versions_by_path = {{input_path_, ReadInputVersion(input_path_)}},
        .results = {{link_directory_ / "out", output_path}},
        .link_directory = link_directory_};
    ASSERT_OK(WriteTextFile(plan_path_, plan.SerializePlan()));
  }

  bool IsLinkKept(bool is_published) const {
    DeleteUnneededLink(output_, is_published);
    return exists(link_directory_);
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path input_path_ = directory_.GetPath() / "reads.fa";
  const std::filesystem::path link_directory_ = directory_.GetPath() / ".flockfork-output-1";
  const std::filesystem::path plan_path_ = link_directory_ / ".flockfork-plan";
  proto::Destination output_;
};

TEST_F(UnneededLinkTest, DeletesLinkIfInputIsUnchanged) {
  EXPECT_FALSE(IsLinkKept(/*is_published=*/false));
}

TEST_F(UnneededLinkTest, KeepsLinkAfterChangeOfInputUntilOutputIsPublished) {
  ASSERT_OK(WriteTextFile(input_path_, ""));
  EXPECT_TRUE(IsLinkKept(/*is_published=*/false));
  EXPECT_FALSE(IsLinkKept(/*is_published=*/true));
}

TEST_F(UnneededLinkTest, KeepsLinkIfPowerCutHasLeftZerosOrNothingOfPlan) {
  for (const size_t size_bytes : {file_size(plan_path_), size_t{0}}) {
    ASSERT_OK(WriteTextFile(plan_path_, std::string(size_bytes, '\0')));
    EXPECT_TRUE(IsLinkKept(/*is_published=*/false)) << size_bytes;
  }
}

TEST_F(UnneededLinkTest, KeepsLinkIfPlanEndsBeforeItsInputs) {
  resize_file(plan_path_, link_directory_.native().size() + 1);
  EXPECT_TRUE(IsLinkKept(/*is_published=*/false));
}

}  // namespace
}  // namespace flockfork
