#include "files/source/stored_files.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(StoredFilesTest, FullStoreKeepsTheResultsOfAnotherHostButNoFurtherOneOfItsOwn) {
  const auto read_block = [](const proto::FileQuery&) -> absl::StatusOr<proto::FileResult> {
    proto::FileResult result;
    result.mutable_data()->resize(StoredFiles::kMaxBytes / 3);
    return result;
  };
  StoredFiles files(read_block);
  StoredFiles other_files(read_block);
  const auto read_files = [](StoredFiles& store, const char* prefix) {
    for (int index = 0; index < 3; ++index) {
      proto::FileQuery query;
      query.set_path(absl::StrCat(prefix, index));
      EXPECT_TRUE(store.AnswerQuery(query).ok());
    }
  };
  read_files(files, "/first");
  read_files(other_files, "/second");
  EXPECT_EQ(files.ListResults().results_size(), 2);
  files.AddResults(other_files.ListResults());
  read_files(files, "/third");
  EXPECT_EQ(files.ListResults().results_size(), 4);
}

TEST(StoredFilesTest, StoredResultReplacesThatOfTheOrigin) {
  proto::FileResult result;
  result.set_data("later");
  StoredFiles files([&](const proto::FileQuery&) { return result; });
  EXPECT_EQ(files.AnswerQuery({})->data(), "later");
  proto::FileReply stored;
  stored.add_results()->set_data("stored");
  files.AddResults(stored);
  EXPECT_EQ(files.AnswerQuery({})->data(), "stored");
}

}  // namespace
}  // namespace flockfork
