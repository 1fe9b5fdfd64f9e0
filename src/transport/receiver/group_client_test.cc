#include "transport/receiver/group_client.h"

#include <gtest/gtest.h>

#include "transport/sender/stream_log.h"
#include "transport/testing/recording_peer_io.h"

namespace flockfork {
namespace {

constexpr Endpoint kServer{1, 1};
constexpr Endpoint kMember{2, 1};
constexpr Endpoint kSibling{3, 1};
constexpr size_t kBlockBytes = 60'000;

class GroupClientTest : public testing::Test {
 protected:
  GroupClientTest() {
    proto::Announcement announcement;
    announcement.set_start_sequence(0);
    RosterLog roster;
    for (const Endpoint member : {kMember, kSibling}) roster.ToggleMember(member);
    roster.WriteUpdate(/*known_version=*/0, *announcement.mutable_roster_update());
    client_.HandleAnnouncement(announcement, TimePoint{});
  }

  // Returns the sequence of the block's only datagram.
  Sequence ReceiveBlock() {
    const SentBlock& block = log_.Append(Bytes(kBlockBytes), 0, kMaxBatchBytes, context_.now);
    const StoredDatagram bytes = block.datagrams.at(0);
    EXPECT_TRUE(
        client_.HandleDatagram({.header = ParseDatagramHeader(bytes).value(), .bytes = bytes}));
    return block.first_sequence;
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
  EXPECT_TRUE(CanRepair(ReceiveBlock()));
  for (size_t size_bytes = 0; size_bytes < 16 << 20; size_bytes += kBlockBytes) ReceiveBlock();
  EXPECT_FALSE(CanRepair(ReceiveBlock()));
  EXPECT_TRUE(CanRepair(ReceiveBlock()));
}

}  // namespace
}  // namespace flockfork
