#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "transport/receiver/receiver.h"
#include "transport/sender/group_server.h"
#include "transport/sender/unicast_sender.h"
#include "transport/wire/control_message_reader.h"

namespace flockfork {

// The whole protocol for one host in one generation, free of threads, sockets and clocks. The
// caller sets the time, passes events, and then calls RunDueActions. Not thread-safe. It must
// outlive the work items that it submits, whose `finish` functions are events too.
class Peer {
 public:
  Peer(const TransportOptions& options, SessionConfig config, PeerIo& io, TimePoint now);

  // `now` must never decrease. Datagrams that arrived within `input_delay` before it may not have
  // been passed yet.
  void SetTime(TimePoint now, Duration input_delay = {}) {
    context_.now = now;
    context_.input_time = now - input_delay;
  }

  // See Session.
  void RequestPage(PageIndex page);
  void PrefetchPages(PageRange range);
  void ForgetPages(PageRange range);
  void AddStandbyPages(PageRange range);
  void AddReadablePages(PageRange range) { context_.readable_pages.Insert(ClipToImage(range)); }
  void UpdateGroup(PeerGroup group);

  void HandleDatagram(const InboundDatagram& datagram);

  // Sends what is due, and returns the time of the next call if no event comes first.
  TimePoint RunDueActions();

  // Tells the server that this host is leaving, which spares it a timeout.
  void LeaveGroup();

  bool IsComplete() const { return !receiver_ || receiver_->GetPageTracker().IsComplete(); }
  bool HasReachedServer() const { return receiver_ && receiver_->HasReachedServer(); }
  bool HasServerReportedMiss() const { return receiver_ && receiver_->HasServerReportedMiss(); }
  bool IsHelpingColdHost() const { return context_.now < warm_copy_deadline_; }
  bool IsServing() const { return server_.has_value(); }
  const TransportCounters& GetCounters() const { return context_.counters; }

 private:
  void HandleMessage(Endpoint sender, const proto::ControlMessage& message, TimePoint arrival_time);
  void HandleFaultRequest(Endpoint sender, const proto::FaultRequest& request);
  void HandlePullRequest(Endpoint sender, const proto::PullRequest& request);
  void HandleDeparture(Endpoint host);
  // Returns null if there are too many.
  UnicastSender* GetUnicastSender(Endpoint receiver, size_t max_datagram_bytes);
  PageRange ClipToImage(PageRange range) const;

  // The position of `host` in PeerGroup::servers, or the size of that list.
  size_t GetServerRank(Endpoint host) const;
  void UpdateServerRole(Wakeup& wakeup);

  PeerContext context_;
  ControlMessageReader message_reader_;
  std::optional<Receiver> receiver_;
  std::optional<GroupServer> server_;
  absl::btree_map<Endpoint, std::unique_ptr<UnicastSender>> unicast_senders_;
  TimePoint next_expiry_check_time_;
  TimePoint warm_copy_deadline_;
  // The ID under which each host sends control messages. It changes when the host reopens.
  absl::flat_hash_map<Endpoint, SenderId> incarnations_;
  // When a preferred server was last heard from, or when this host became a standby.
  TimePoint predecessor_contact_time_;
};

}  // namespace flockfork
