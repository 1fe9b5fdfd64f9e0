#pragma once

#include <map>
#include <optional>
#include <vector>

#include "transport/receiver/bulk_fetcher.h"
#include "transport/receiver/fault_tracker.h"
#include "transport/receiver/group_client.h"
#include "transport/receiver/mtu_black_hole_detector.h"
#include "transport/receiver/page_tracker.h"

namespace flockfork {

// The role of every host but the one with the snapshot: finds the server, and gets pages from it
// and from siblings.
class Receiver {
 public:
  explicit Receiver(PeerContext& context);

  void RequestPage(PageIndex page) { fault_tracker_.AddFault(page); }
  void HandleGroupUpdate();
  // While this host serves, it follows no other server and gets pages from siblings only.
  void SetServing(bool is_serving);

  void HandleMessage(Endpoint sender, const proto::ControlMessage& message, TimePoint arrival_time);
  void HandleStreamDatagram(const InboundDatagram& datagram);
  void RunDueActions(Wakeup& wakeup);
  void SendLeaveNotice();

  // A server announces a membership or a removal only to a host that it has heard from.
  bool HasReachedServer() const {
    return group_client_ && (group_client_->GetStream() != nullptr || group_client_->IsRemoved());
  }
  bool HasServerReportedMiss() const { return has_server_reported_miss_; }
  bool NeedsUplink(Wakeup& wakeup) const {
    return group_client_ && group_client_->NeedsUplink(wakeup);
  }
  PageTracker& GetPageTracker() { return page_tracker_; }
  const PageTracker& GetPageTracker() const { return page_tracker_; }

 private:
  struct UnicastStream {
    Endpoint source;
    StreamReceiver receiver;
  };

  void HandleAnnouncement(Endpoint server, const proto::Announcement& announcement,
                          TimePoint arrival_time);
  bool ShouldFollow(Endpoint server) const;
  void HandleUnicastDatagram(const InboundDatagram& datagram);
  UnicastStream& AddUnicastStream(UnicastStream stream);
  // Returns whether a clone was blocked on a page of `frame`.
  bool HandleFrame(ByteBuffer frame, DatagramKind stream_kind);

  // Whether the host lacks many pages that most members have had without a transfer, and has not
  // started to copy them. Their number grows while offers are looked up.
  bool IsColdInWarmGroup() const;
  // Whether the host is expected to use what the earlier clones of a warm group have used.
  bool NeedsWarmPages() const;
  SourceView GetSources(Wakeup& wakeup) const;
  proto::ReceiverStatus GetStatus() const;
  void SearchForServer(Wakeup& wakeup);
  void PollUnicastStreams(Wakeup& wakeup);
  void UpdateMulticastMembership();

  PeerContext& context_;
  PageTracker page_tracker_;
  FaultTracker fault_tracker_;
  BulkFetcher bulk_fetcher_;
  MtuBlackHoleDetector black_hole_detector_{context_};
  std::optional<GroupClient> group_client_;
  std::map<SenderId, UnicastStream> unicast_streams_;

  std::vector<Endpoint> siblings_;
  bool is_standby_ = false;
  bool is_serving_ = false;
  bool has_server_reported_miss_ = false;
  bool is_multicast_member_ = false;
  bool has_multicast_probe_ = false;  // From before the first announcement.
  bool is_catch_up_reported_ = false;
  // The announced warm page count when the last copy from warm helpers started.
  uint64_t copied_warm_page_count_ = 0;
  TimePoint open_time_;
  TimePoint next_search_time_;
  Duration search_interval_ = 2ms;
  // Faults of a member that needed a unicast reply, since the last catch-up.
  uint32_t missed_fault_count_ = 0;
};

}  // namespace flockfork
