#include "transport/receiver/group_client.h"

#include <gtest/gtest.h>

#include "transport/congestion/stream_log.h"
#include "transport/testing/recording_peer_io.h"

namespace flockfork {
namespace {

constexpr Endpoint kServer{1, 1};
constexpr Endpoint kMember{2, 1};
constexpr Endpoint kSibling{3, 1};
constexpr size_t kFrameBytes = 60'000;

class GroupClientTest : public testing::Test {
 protected:
  GroupClientTest() {
    proto::Announcement announcement;
    announcement.set_start_sequence(0);
    MemberListLog member_list;
    for (const Endpoint member : {kMember, kSibling}) member_list.ToggleMember(member);
    member_list.WriteUpdate(/*known_version=*/0, *announcement.mutable_member_list_update());
    client_.HandleAnnouncement(announcement, TimePoint{});
  }

  // Returns the sequence of the frame's only datagram.
  Sequence ReceiveFrame() {
    const SentFrame& frame = log_.Append(Bytes(kFrameBytes), 0, kMaxBatchBytes, context_.now);
    const SealedDatagram bytes = frame.datagrams.at(0);
    EXPECT_TRUE(
        client_.HandleDatagram({.header = ParseDatagramHeader(bytes).value(), .bytes = bytes}));
    return frame.first_sequence;
  }

  bool CanRepair(Sequence sequence) {
    proto::RepairRequest request;
    request.add_ranges()->set_first(sequence);
    request.mutable_ranges(0)->set_count(1);
    io_.batches.clear();
    client_.HandleRepairRequest(kSibling, request);
    return !io_.batches.empty();
  }

  RecordingPeerIo io_;
  PeerContext context_{{.endpoint = kMember, .mtu = kMinMtu}, {}, io_, TimePoint{} + 1h};
  StreamLog log_{DatagramCipher({}, DatagramKind::kGroupStream, {})};
  GroupClient client_{context_, kServer, log_.GetStreamId()};
};

TEST_F(GroupClientTest, HistoryPausesWithoutLossAndResumesAtASiblingsRequest) {
  EXPECT_TRUE(CanRepair(ReceiveFrame()));
  for (size_t size_bytes = 0; size_bytes < 16 << 20; size_bytes += kFrameBytes) ReceiveFrame();
  EXPECT_FALSE(CanRepair(ReceiveFrame()));
  EXPECT_TRUE(CanRepair(ReceiveFrame()));
}

}  // namespace
}  // namespace flockfork
