#include "transport/sender/frame_pipeline.h"

#include <gtest/gtest.h>

#include "transport/testing/recording_peer_io.h"

namespace flockfork {
namespace {

struct UniformSnapshot : PageSource {
  absl::Status ReadPages(PageIndex /*first_page*/, std::span<std::byte> destination) override {
    std::ranges::fill(destination, value);
    return absl::OkStatus();
  }

  std::byte value{};
};

TEST(FramePipelineTest, ReclaimedPageIsSentWithTheDigestOfItsNewBytes) {
  const auto snapshot = std::make_shared<UniformSnapshot>();
  RecordingPeerIo io;
  PeerContext context({}, {.image = {.page_count = 1}, .snapshot = snapshot}, io, TimePoint{});
  FramePipeline pipeline(context, [](const FrameOrder& /*order*/, const PageList& /*failed*/) {});
  for (const std::byte value : {std::byte{7}, std::byte{0}}) {
    snapshot->value = value;
    pipeline.SubmitFrame({.pages = {0}});
    io.work_items.back().run();
    io.work_items.back().finish();
    const PreparedFrame prepared = pipeline.PopFrame();
    const Frame frame = ParseFrame(prepared.encoded, 1).value_or(Frame{});
    std::vector<PageDigest> expected_digests(1);
    ComputePageDigests(frame.payload, expected_digests);
    EXPECT_EQ(frame.digests, expected_digests);
  }
  // A standby that holds either version must not take it for corrupt.
  EXPECT_EQ(context.digests.FindDigests(PageList{0}), std::nullopt);
}

}  // namespace
}  // namespace flockfork
