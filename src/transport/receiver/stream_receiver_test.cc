#include "transport/receiver/stream_receiver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "transport/congestion/stream_log.h"
#include "transport/testing/recording_peer_io.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SenderId kStreamId{std::byte{7}};
constexpr Endpoint kSender{1, 1};
constexpr size_t kFragmentCount = 5;

class StreamReceiverTest : public testing::Test {
 protected:
  StreamReceiverTest() {
    std::minstd_rand random;
    std::ranges::generate(frame_, [&] { return static_cast<std::byte>(random()); });
  }

  std::span<const SealedDatagram> SealFrame() {
    return log_.Append(frame_, /*backlog_bytes=*/0, kMinDatagramBytes, context_.now).datagrams;
  }

  StreamReceiver::Result DeliverDatagram(std::span<const std::byte> datagram) {
    return receiver_.HandleDatagram({.header = ParseDatagramHeader(datagram).value(),
                                     .bytes = datagram,
                                     .source = kSender,
                                     .arrival_time = context_.now});
  }

  // Advances the time, and returns the length of each range that is then requested.
  std::vector<uint32_t> CollectRequests(Duration elapsed_time, Duration input_delay = {}) {
    context_.now += elapsed_time;
    context_.input_time = context_.now - input_delay;
    std::vector<uint32_t> counts;
    Wakeup wakeup(context_.now);
    receiver_.RequestRepairs(
        [&](auto /*frame_source*/, auto /*attempt_count*/, uint32_t datagram_count) {
          counts.push_back(datagram_count);
          return kSender;
        },
        wakeup);
    return counts;
  }

  Bytes frame_ = Bytes(kFragmentCount * (kMinDatagramBytes - kFragmentOverheadBytes) - 3);
  RecordingPeerIo io_;
  PeerContext context_{{.mtu = kMinMtu}, {}, io_, TimePoint{} + 1h};
  StreamLog log_{DatagramCipher({}, DatagramKind::kGroupStream, kStreamId)};
  StreamReceiver receiver_{context_, DatagramKind::kGroupStream, kStreamId, 0};
};

TEST_F(StreamReceiverTest, CorruptedDatagramsLeaveNoTraceInTheFrame) {
  const auto datagrams = SealFrame();
  std::optional<ByteBuffer> frame;
  for (const size_t index : {3, 0, 4, 1, 2}) {
    // Every fragment is corrupted in every authenticated byte, before and after its arrival.
    for (const SealedDatagram original : datagrams) {
      for (size_t offset = kDatagramHeaderBytes - 4; offset < original.size() - kHopTagBytes;
           ++offset) {
        Bytes corrupted(original.begin(), original.end());
        corrupted[offset] ^= std::byte{1};
        ASSERT_FALSE(DeliverDatagram(corrupted).is_authentic) << "offset=" << offset;
      }
    }
    frame = DeliverDatagram(datagrams[index]).completed_frame;
  }
  ASSERT_TRUE(frame.has_value());
  EXPECT_TRUE(frame && std::ranges::equal(*frame, frame_));
  EXPECT_THAT(CollectRequests(2s), IsEmpty());
}

TEST_F(StreamReceiverTest, RequestsEachMissingRangeOnce) {
  const auto first_frame = SealFrame();
  SealFrame();
  SealFrame();
  const auto last_frame = SealFrame();
  for (const SealedDatagram datagram : {first_frame[0], first_frame[3], last_frame[1]}) {
    EXPECT_TRUE(DeliverDatagram(datagram).new_fragment);
    EXPECT_FALSE(DeliverDatagram(datagram).new_fragment);
  }
  EXPECT_THAT(CollectRequests(100ms), ElementsAre(2, 1, 2 * kFragmentCount, 1, 3));
  EXPECT_THAT(CollectRequests(1ms), IsEmpty());
}

TEST_F(StreamReceiverTest, RequestsNothingWhileEarlierInputIsUnread) {
  DeliverDatagram(SealFrame()[0]);
  EXPECT_THAT(CollectRequests(100ms, /*input_delay=*/100ms), IsEmpty());
  EXPECT_THAT(CollectRequests(1ms), ElementsAre(kFragmentCount - 1));
}

TEST_F(StreamReceiverTest, FragmentsCarryTheStartOfTheSendersLog) {
  SealFrame();
  SealFrame();
  log_.DiscardDatagramsBefore(kFragmentCount);
  const auto fragment = DeliverDatagram(SealFrame()[2]).new_fragment;
  EXPECT_EQ(fragment.value_or(FragmentHeader{}).GetStableSequence(2 * kFragmentCount + 2),
            kFragmentCount);
}

TEST_F(StreamReceiverTest, SecondProbeWithoutAnArrivalEndsTheWaitForALateFrame) {
  for (const SealedDatagram datagram : SealFrame()) DeliverDatagram(datagram);
  SealFrame();
  receiver_.RecordReordering(500ms);
  receiver_.HandleProbe(log_.GetEndSequence());
  EXPECT_THAT(CollectRequests(30ms), IsEmpty());
  receiver_.HandleProbe(log_.GetEndSequence());
  EXPECT_THAT(CollectRequests(1ms), ElementsAre(kFragmentCount));
}

}  // namespace
}  // namespace flockfork
