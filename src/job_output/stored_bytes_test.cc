#include "job_output/stored_bytes.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "job_files/local_job_file_pool.h"
#include "job_output/result_log.h"

namespace flockfork {
namespace {

class JobFileFormatTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  LocalJobFilePool pool_{directory_.GetPath(), {"a", "b"}};
  JobFileClient writer_{pool_.GetSocketPath("a"), JobFileClient::GenerateToken()};
  JobFileClient reader_{pool_.GetSocketPath("b"), writer_.GetToken()};
};

TEST_F(JobFileFormatTest, SlicesAreReadAndVerifiedSeparately) {
  constexpr size_t kChunkBytes = StoredBytesEncoder::kChunkBytes;
  std::string text;
  while (text.size() < 3 * kChunkBytes) absl::StrAppend(&text, text.size() * text.size(), "\n");
  for (const bool should_compress : {false, true}) {
    proto::StoredBytes bytes = EncodeBytes(text, should_compress);
    std::optional<JobFile> file;
    MoveToJobFile(bytes, writer_, file);
    ASSERT_TRUE(bytes.has_file());
    for (const size_t offset : {size_t{0}, size_t{7}, kChunkBytes - 1, kChunkBytes}) {
      for (const size_t size : {size_t{0}, size_t{2}, kChunkBytes, text.size() - offset}) {
        EXPECT_TRUE(GetValue(LoadBytes(SliceBytes(bytes, offset, size), reader_)) ==
                    text.substr(offset, size));
      }
    }
    ASSERT_EQ(pwrite(file->fd.Get(), "corrupt", 7, 100), 7);
    JobFileLosses losses;
    EXPECT_TRUE(absl::IsDataLoss(LoadBytes(bytes, reader_, {.losses = &losses}).status()));
    EXPECT_THAT(losses.missing_file_ids, testing::ElementsAre(file->name.file_id()));
    EXPECT_TRUE(LoadBytes(SliceBytes(bytes, kChunkBytes, 9), reader_).ok());
  }
}

TEST_F(JobFileFormatTest, ResultLogSurvivesATruncatedEntryAndAHostWithoutOne) {
  AppendToResultLog(writer_, "first", "old");
  AppendToResultLog(writer_, "truncated", "output");
  const JobFile log = GetValue(writer_.OpenFile(kResultLogFileId));
  ASSERT_EQ(ftruncate(log.fd.Get(), lseek(log.fd.Get(), 0, SEEK_END) - 3), 0);
  AppendToResultLog(writer_, "first", "new");
  const std::vector<std::string> hosts = {"a", "b"};
  const auto results = ReadResultLogs(reader_, hosts, 1min);
  ASSERT_THAT(results, testing::ElementsAre(testing::Key("first")));
  EXPECT_EQ(results.at("first").output, "new");
  EXPECT_EQ(results.at("first").host, "a");
}

}  // namespace
}  // namespace flockfork
