#include "files/view/read_history.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

TEST(ReadPredictorTest, PredictsEachLaterBlockOnceAndOnlyForItsUser) {
  std::vector<BlockName> blocks(1000);
  for (uint64_t index = 0; index < blocks.size(); ++index) blocks[index] = {"/data", index * 7};
  ReadHistory history;
  const auto predict_blocks = [&](uid_t uid) {
    ReadPredictor predictor(history, uid);
    std::vector<BlockName> predicted;
    for (const BlockName& block : blocks) {
      std::ranges::copy(predictor.RecordRead(block), std::back_inserter(predicted));
    }
    return predicted;
  };
  EXPECT_THAT(predict_blocks(1), testing::IsEmpty());
  EXPECT_THAT(predict_blocks(2), testing::IsEmpty());
  EXPECT_EQ(predict_blocks(1), std::vector(blocks.begin() + 1, blocks.end()));
}

}  // namespace
}  // namespace flockfork
