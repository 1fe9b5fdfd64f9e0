#pragma once

#include <optional>
#include <vector>

#include "transport/sender/host_state.h"
#include "transport/sender/multicast_detector.h"
#include "transport/sender/offer_policy.h"
#include "transport/sender/stream_sender.h"
#include "transport/wire/member_list.h"

namespace flockfork {

// The server's side of group membership: admits the hosts that report to it, removes slow and
// unresponsive ones, gives helpers to each host that has missed pages, and announces the result.
class GroupMembership {
 public:
  GroupMembership(PeerContext& context, StreamSender& stream);

  void HandleGroupUpdate();
  void HandleStatus(Endpoint endpoint, const proto::ReceiverStatus& status);
  // Forgets a host that has closed or restarted its session.
  void HandleDeparture(Endpoint endpoint);
  // The host catches up from a helper, and then joins again.
  void RemoveMember(Endpoint endpoint);
  void RunDueActions(Wakeup& wakeup);

  // Whether the listed receivers have joined, or have had time to.
  bool IsAssembled() const { return is_assembled_; }
  bool IsMulticast() const { return multicast_detector_.IsMulticast(); }
  OfferPolicy& GetOfferPolicy() { return offer_policy_; }
  // The members in ascending order.
  const std::vector<Endpoint>& GetMemberList() const { return member_list_log_.GetMembers(); }
  const HostState& GetHost(Endpoint member) const { return hosts_.at(member); }
  PathMonitor& GetPath(Endpoint member) { return hosts_.at(member).path; }

 private:
  bool IsMember(Endpoint endpoint) const;
  RejoinPolicy::Traffic GetTraffic(const HostState& host) const;
  // Whether `host` may rejoin without evidence that it can keep up.
  bool IsTrialAllowed(const HostState& host) const;
  bool MayJoin(const HostState& host) const;
  void AddMember(Endpoint endpoint, HostState& host);
  void EraseMember(Endpoint endpoint);
  void HandleMemberListChange(Endpoint endpoint);
  void CheckHosts();
  void AssignHelpers();
  void UpdateDegradedMembers();
  bool HasMissedPages(Endpoint endpoint) const;
  void UpdateAssembly(Wakeup& wakeup);
  void SendDueAnnouncements();
  void SendAnnouncement(Endpoint endpoint, HostState& host);

  PeerContext& context_;
  StreamSender& stream_;
  MulticastDetector multicast_detector_;
  OfferPolicy offer_policy_;
  const bool has_predecessor_;
  HostStateMap hosts_;
  MemberListLog member_list_log_;
  // As they are announced.
  std::vector<Endpoint> degraded_members_;
  uint64_t warm_page_count_ = 0;

  size_t largest_datagram_bytes_ = 0;  // That the stream has ever been allowed.
  bool is_assembled_ = false;
  std::optional<TimePoint> first_join_time_;
  TimePoint last_join_time_;
  bool has_due_announcement_ = true;
  uint64_t announcement_count_ = 0;
  TimePoint next_announcement_time_;
  TimePoint next_heartbeat_time_;
  TimePoint check_time_;
};

}  // namespace flockfork
