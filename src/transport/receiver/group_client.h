#pragma once

#include <optional>
#include <vector>

#include "transport/receiver/datagram_history.h"
#include "transport/receiver/relay_forwarder.h"
#include "transport/receiver/stream_receiver.h"

namespace flockfork {

// A host's side of one server's group stream: follows the announcements, receives, relays and
// repairs while it is a member, and reports its status.
class GroupClient {
 public:
  GroupClient(PeerContext& context, Endpoint server, const SenderId& stream_id);

  // Returns true if the host has just learned that the group has pages that it was not sent.
  bool HandleAnnouncement(const proto::Announcement& announcement, TimePoint arrival_time);
  // Returns the frame that `datagram` completes, if any.
  std::optional<ByteBuffer> HandleDatagram(const InboundDatagram& datagram);
  void HandleStreamProbe(const proto::StreamProbe& probe);
  void HandleMulticastProbe();
  void HandleRepairRequest(Endpoint sibling, const proto::RepairRequest& request);

  // `status` has the fields that do not concern the stream.
  void RunDueActions(const proto::ReceiverStatus& status, uint64_t backlog_bytes, Wakeup& wakeup);
  // Makes the next RunDueActions send the status.
  void ScheduleStatus() { is_status_due_ = true; }

  Endpoint GetServer() const { return server_; }
  const SenderId& GetStreamId() const { return stream_id_; }
  // When the server was last heard from.
  TimePoint GetContactTime() const;
  // See proto::Announcement.
  const std::vector<Endpoint>& GetHelpers() const { return helpers_; }
  uint64_t GetWarmPageCount() const { return warm_page_count_; }
  uint64_t GetOfferedPageCount() const { return offered_page_count_; }
  // Whether the server has removed this host from the group.
  bool IsCatchUpPaused() const { return is_catch_up_paused_; }
  bool IsRemoved() const { return is_removed_; }
  // Whether the host's unicast streams must pause. Only one host waits for each of them, but all
  // members wait for what this host forwards and reports.
  bool NeedsUplink(Wakeup& wakeup) const;
  // Null unless the host is a member.
  const StreamReceiver* GetStream() const { return stream_ ? &*stream_ : nullptr; }

 private:
  Endpoint SelectRepairSource(std::optional<Endpoint> frame_source, uint32_t attempt_count,
                              uint32_t datagram_count);
  bool IsSiblingRepairEnabled() const;
  const MemberList& GetMemberList() const { return member_list_replica_.GetMemberList(); }

  PeerContext& context_;
  Endpoint server_;
  SenderId stream_id_;
  uint64_t announcement_number_ = 0;
  TimePoint announcement_time_;
  std::vector<Endpoint> helpers_;
  std::vector<Endpoint> degraded_members_;
  uint64_t warm_page_count_ = 0;
  uint64_t offered_page_count_ = 0;
  bool is_catch_up_paused_ = false;
  bool is_removed_ = false;

  MemberListReplica member_list_replica_;
  std::optional<StreamReceiver> stream_;
  DatagramHistory history_;
  uint64_t lossless_bytes_ = 0;  // Received since the last repair, or a sibling's request for one.
  RelayForwarder forwarder_;
  const double max_sibling_request_budget_;
  // How many more datagrams may be requested from siblings, which answer without pacing.
  double sibling_request_budget_;
  uint32_t multicast_datagram_count_ = 0;
  uint32_t status_count_ = 0;
  // Arrival time minus send time of the last datagram from the server itself.
  uint32_t server_offset_us_ = 0;
  bool is_status_due_ = true;
  // Since the last datagram from a sibling or by multicast.
  uint64_t server_repair_count_ = 0;
  TimePoint first_server_repair_time_;
};

}  // namespace flockfork
