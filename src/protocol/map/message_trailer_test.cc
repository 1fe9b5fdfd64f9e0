#include "protocol/map/message_trailer.h"

#include "base/test_support.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

TEST(MessageTrailerTest, RemovesTrailersInReverseOrder) {
  proto::RunSummary runs;
  runs.set_checksum(7);
  const std::string message =
      "data" + SerializeTrailer(proto::EncodingSummary()) + SerializeTrailer(runs);
  std::string_view bytes = message;
  EXPECT_EQ(GetValue(TakeTrailer<proto::RunSummary>(bytes)).checksum(), 7);
  EXPECT_FALSE(GetValue(TakeTrailer<proto::EncodingSummary>(bytes)).has_output());
  EXPECT_EQ(bytes, "data");
}

// A BGZF file ends with nine zeros.
TEST(MessageTrailerTest, RejectsDataThatEndsWithZeros) {
  for (const size_t size : {0, 7, 8, 28}) {
    const std::string zeros(size, '\0');
    std::string_view bytes = zeros;
    EXPECT_TRUE(absl::IsDataLoss(TakeTrailer<proto::RangeSummary>(bytes).status())) << size;
  }
}

}  // namespace
}  // namespace flockfork
