#include "output/index_publication.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "base/text_file.h"
#include "output/output_path.h"

namespace flockfork {
namespace {

// Returns whether the index is published if the output's path has `content` after the rename.
bool PublishesIndex(const std::string& content, bool may_be_copy = true) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.GetPath();
  EXPECT_OK(WriteTextFile(path / "data", "records"));
  EXPECT_OK(WriteTextFile(path / "index", "offsets"));
  struct statx staged_status = GetValue(ReadCurrentStatus(path / "data"));
  --staged_status.stx_mtime.tv_sec;
  EXPECT_OK(WriteTextFile(path / "out.bam", content));
  EXPECT_OK(PublishIndexFile(path / "index", path / "out.bam.bai",
                             InspectRenamedOutput(path / "out.bam", staged_status, may_be_copy)));
  return exists(path / "out.bam.bai");
}

TEST(IndexPublicationTest, RenameThatCopiesTheOutputKeepsItsIndex) {
  EXPECT_TRUE(PublishesIndex("records"));
  EXPECT_FALSE(PublishesIndex("another job's records"));
}

TEST(IndexPublicationTest, OtherOutputOfEqualSizeGetsNoIndex) {
  EXPECT_FALSE(PublishesIndex("RECORDS", /*may_be_copy=*/false));
}

}  // namespace
}  // namespace flockfork
