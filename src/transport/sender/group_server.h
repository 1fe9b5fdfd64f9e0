#pragma once

#include <optional>
#include <span>

#include "transport/sender/group_membership.h"
#include "transport/sender/page_scheduler.h"
#include "transport/sender/relay_selector.h"
#include "transport/sender/stream_sender.h"

namespace flockfork {

// The role of the one host that serves a generation: sends the group stream by multicast or relay.
class GroupServer final : private StreamSender::Delegate {
 public:
  explicit GroupServer(PeerContext& context);

  // Returns the requested pages that `receiver` is to be sent by unicast.
  PageList HandleFaultRequest(Endpoint receiver, const proto::FaultRequest& request);
  // Returns `request`, a pull with the scope SHARED, without the pages that the stream will bring.
  proto::PullRequest ShareMissedPages(Endpoint receiver, const proto::PullRequest& request);
  // `request` has the scope GROUP.
  void HandlePullRequest(Endpoint receiver, const proto::PullRequest& request);
  void RunDueActions(Wakeup& wakeup);

  // Whether the group stream needs the link.
  bool IsBusy() const { return !membership_.GetMemberList().empty() && stream_.IsBusy(); }
  // Whether the unicast stream to `receiver` must pause because of the repairs that are charged.
  bool IsUnicastPaused(Endpoint receiver, Wakeup& wakeup) const;
  void ChargeUnicastRepairs(Endpoint receiver, size_t size_bytes);
  GroupMembership& GetMembership() { return membership_; }
  StreamSender& GetStream() { return stream_; }

 private:
  bool SubmitBulkFrame() override { return scheduler_.SubmitBulkFrame(); }
  void HandlePreparedFrame(const FrameOrder& order, const PageList& failed_pages) override {
    scheduler_.HandleFailedPages(order, failed_pages);
  }
  void SendFrame(const PreparedFrame& prepared, SentFrame& frame) override;
  void SendRepair(const Repair& repair) override;

  // Whether `receiver` is removed or degraded, while the group stream needs the link.
  bool IsUnicastLimited(Endpoint receiver) const;
  double GetUnicastRateLimit() const;
  bool IsRelayed() const;
  void CheckSiblingPaths();
  // Sends to the multicast group or to each member.
  void SendDirectly(std::span<const SealedDatagram> datagrams, Route route);
  void SendToRelay(Endpoint relay, std::span<const SealedDatagram> datagrams, Route route,
                   std::optional<Endpoint> blocked_receiver);

  PeerContext& context_;
  StreamSender stream_;
  GroupMembership membership_;
  PageScheduler scheduler_;
  RelaySelector relay_selector_;
  TokenBucket unicast_bucket_{128};
  Pacer unicast_repair_pacer_;
  bool is_started_ = false;
  bool are_members_isolated_ = false;
  TimePoint next_sibling_check_time_;
};

}  // namespace flockfork
