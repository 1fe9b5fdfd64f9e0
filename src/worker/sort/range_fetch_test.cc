#include "worker/sort/range_fetch.h"

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(RangeFetchTest, TransferWithMissingOrRepeatedChunkIsLost) {
  const std::vector<std::vector<uint64_t>> offsets_by_file = {
      {0, 1, 2}, {0, 2}, {1, 2}, {0, 0, 1, 2}};
  RangeFetch fetch(*CreateSpoolFile());
  for (uint64_t file_id = 0; file_id < offsets_by_file.size(); ++file_id) {
    fetch.AddTransfer(file_id);
    for (const uint64_t offset : offsets_by_file[file_id]) {
      fetch.WriteChunk(file_id, /*total_bytes=*/3, offset, "x");
    }
  }
  const auto range = fetch.PollResult(1h).value_or(absl::UnknownError("a transfer is pending"));
  ASSERT_OK(range.status());
  EXPECT_EQ(range->lost_file_ids, std::vector<uint64_t>({1, 2, 3}));
}

}  // namespace
}  // namespace flockfork
