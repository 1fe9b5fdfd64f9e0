#include "transport/receiver/relay_forwarder.h"

#include <gtest/gtest.h>

#include "transport/congestion/stream_log.h"
#include "transport/testing/recording_peer_io.h"

namespace flockfork {
namespace {

constexpr Endpoint kRelay{1, 1};
constexpr Endpoint kMember{2, 1};

// The relay has received fragments 0 and 2 of a frame of three.
class RelayForwarderTest : public testing::Test {
 protected:
  RelayForwarderTest() {
    AddFragment(0, Route::kForward, /*is_frame_complete=*/false);
    AddFragment(2, Route::kForward, /*is_frame_complete=*/false);
  }

  void AddFragment(size_t index, Route route, bool is_frame_complete) {
    const SealedDatagram bytes = frame_.datagrams[index];
    InboundDatagram datagram{
        .header = ParseDatagramHeader(bytes).value(), .bytes = bytes, .arrival_time = context_.now};
    datagram.header.hop.route = route;
    forwarder_.AddDatagram(datagram,
                           FragmentHeader::Parse(DatagramCipher::GetPayload(bytes)).value(),
                           is_frame_complete, member_list_);
  }

  void PollAfter(Duration elapsed_time) {
    context_.now += elapsed_time;
    Wakeup wakeup(context_.now);
    forwarder_.RunDueActions(wakeup);
  }

  RecordingPeerIo io_;
  PeerContext context_{{.endpoint = kRelay, .mtu = kMinMtu}, {}, io_, TimePoint{} + 1h};
  StreamLog log_{DatagramCipher({}, DatagramKind::kGroupStream, {})};
  const SentFrame& frame_ = log_.Append(Bytes(3000), 0, kMinDatagramBytes, context_.now);
  MemberList member_list_ = std::make_shared<std::vector<Endpoint>>(std::vector{kRelay, kMember});
  RelayForwarder forwarder_{context_};
};

TEST_F(RelayForwarderTest, ForwardsAFrameInOneBatchOnceItHasBeenRepaired) {
  PollAfter(20ms);
  EXPECT_TRUE(io_.batches.empty());
  AddFragment(1, Route::kRepair, /*is_frame_complete=*/true);
  PollAfter(0ms);
  ASSERT_EQ(io_.batches.size(), 1);
  EXPECT_EQ(io_.batches[0].destination, kMember);
  EXPECT_EQ(io_.batches[0].bytes.size(), frame_.buffer.size());
  EXPECT_EQ(ParseDatagramHeader(io_.batches[0].bytes).value().hop.route, Route::kDeliver);
}

TEST_F(RelayForwarderTest, ForwardsALateRepairAfterTheRestOfItsFrame) {
  PollAfter(200ms);
  AddFragment(1, Route::kForwardRepair, /*is_frame_complete=*/true);
  PollAfter(0ms);
  std::vector<Sequence> sequences;
  for (const RecordingPeerIo::Batch& batch : io_.batches) {
    sequences.push_back(ParseDatagramHeader(batch.bytes).value().sequence);
  }
  EXPECT_EQ(sequences, std::vector<Sequence>({0, 2, 1}));
}

}  // namespace
}  // namespace flockfork
