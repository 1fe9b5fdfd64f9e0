#include "transport/receiver/receiver.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "transport/congestion/flow_controller.h"
#include "transport/sender/warm_majority.h"

namespace flockfork {
namespace {

constexpr Duration kServerTimeout = 3 * kHeartbeatInterval + 50ms;
constexpr Duration kMaxSearchInterval = 100ms;
constexpr size_t kMaxUnicastStreamCount = 256;
// This many faults on pages that the group had been sent show that the sink has dropped pages.
constexpr uint32_t kCatchUpFaultCount = 16;
constexpr uint64_t kWarmCopyFaultCount = 32;

}  // namespace

Receiver::Receiver(PeerContext& context)
    : context_(context),
      page_tracker_(context),
      fault_tracker_(context, page_tracker_),
      bulk_fetcher_(context, page_tracker_),
      open_time_(context.now) {
  HandleGroupUpdate();
}

void Receiver::HandleGroupUpdate() {
  const PeerGroup& group = context_.config.group;
  is_standby_ = absl::c_linear_search(group.servers, context_.GetEndpoint());
  siblings_ = group.receivers;
  for (const Endpoint server : group.servers) {
    if (!absl::c_linear_search(siblings_, server)) siblings_.push_back(server);
  }
  std::erase(siblings_, context_.GetEndpoint());
  // If all hosts queried their siblings in the same order, they would all load the same one.
  std::ranges::shuffle(siblings_, context_.random);
}

void Receiver::SetServing(bool is_serving) {
  if (is_serving && !is_serving_) {
    SendLeaveNotice();
    group_client_.reset();
  }
  is_serving_ = is_serving;
}

void Receiver::HandleMessage(Endpoint sender, const proto::ControlMessage& message,
                             TimePoint arrival_time) {
  if (message.has_announcement()) {
    HandleAnnouncement(sender, message.announcement(), arrival_time);
  } else if (message.has_fault_miss()) {
    const std::vector<Endpoint>& servers = context_.config.group.servers;
    has_server_reported_miss_ |= !servers.empty() && sender == servers.front();
    fault_tracker_.HandleMiss(message.fault_miss());
  } else if (message.has_pull_reply()) {
    bulk_fetcher_.HandleReply(message.pull_reply());
  } else if (message.stream_probe().is_unicast()) {
    const SenderId stream_id = DecodeSenderId(message.stream_probe().stream_id());
    const auto entry = unicast_streams_.find(stream_id);
    UnicastStream& stream =
        entry != unicast_streams_.end()
            ? entry->second
            : AddUnicastStream({sender, {context_, DatagramKind::kUnicastStream, stream_id, 0}});
    stream.source = sender;
    stream.receiver.HandleProbe(message.stream_probe().end_sequence());
  } else if (!group_client_) {
    // An early answer lets the server send even the first pages by multicast.
    if (message.has_multicast_probe() && !std::exchange(has_multicast_probe_, true)) {
      next_search_time_ = context_.now;
    }
  } else if (message.has_stream_probe()) {
    group_client_->HandleStreamProbe(message.stream_probe());
  } else if (message.has_multicast_probe() && sender == group_client_->GetServer()) {
    group_client_->HandleMulticastProbe();
  } else if (message.has_repair_request() &&
             DecodeSenderId(message.repair_request().stream_id()) == group_client_->GetStreamId()) {
    group_client_->HandleRepairRequest(sender, message.repair_request());
  }
}

void Receiver::HandleAnnouncement(Endpoint server, const proto::Announcement& announcement,
                                  TimePoint arrival_time) {
  if (!ShouldFollow(server)) return;
  black_hole_detector_.HandleAnnouncement();
  const SenderId stream_id = DecodeSenderId(announcement.stream_id());
  if (!group_client_ || group_client_->GetStreamId() != stream_id) {
    if (group_client_ && group_client_->GetServer() != server) SendLeaveNotice();
    group_client_.emplace(context_, server, stream_id);
  }
  const bool was_member = group_client_->GetStream() != nullptr;
  if (group_client_->HandleAnnouncement(announcement, arrival_time)) bulk_fetcher_.StartCatchUp();
  if (was_member != (group_client_->GetStream() != nullptr)) fault_tracker_.RestartRequests();
}

bool Receiver::ShouldFollow(Endpoint server) const {
  if (is_serving_) return false;
  if (!group_client_ || context_.now - group_client_->GetContactTime() > kServerTimeout)
    return true;
  const std::vector<Endpoint>& servers = context_.config.group.servers;
  return server == group_client_->GetServer() ||
         std::ranges::find(servers, server) <
             std::ranges::find(servers, group_client_->GetServer());
}

void Receiver::HandleStreamDatagram(const InboundDatagram& datagram) {
  black_hole_detector_.HandleStreamDatagram(datagram.bytes.size(), datagram.header.hop.IsRepair());
  if (datagram.header.kind == DatagramKind::kUnicastStream) {
    HandleUnicastDatagram(datagram);
  } else if (!group_client_ || group_client_->GetStreamId() != datagram.header.sender_id) {
    ++context_.counters.foreign_datagrams;
  } else if (std::optional<ByteBuffer> frame = group_client_->HandleDatagram(datagram)) {
    HandleFrame(*std::move(frame), DatagramKind::kGroupStream);
  }
}

void Receiver::HandleUnicastDatagram(const InboundDatagram& datagram) {
  StreamReceiver::Result result;
  const SenderId& stream_id = datagram.header.sender_id;
  if (const auto entry = unicast_streams_.find(stream_id); entry != unicast_streams_.end()) {
    result = entry->second.receiver.HandleDatagram(datagram);
  } else {
    UnicastStream stream{datagram.source, {context_, DatagramKind::kUnicastStream, stream_id, 0}};
    result = stream.receiver.HandleDatagram(datagram);
    if (result.is_authentic) AddUnicastStream(std::move(stream));
  }
  if (!result.completed_frame ||
      !HandleFrame(*std::move(result.completed_frame), DatagramKind::kUnicastStream))
    return;
  if (bulk_fetcher_.IsCaughtUp() && ++missed_fault_count_ >= kCatchUpFaultCount) {
    missed_fault_count_ = 0;
    bulk_fetcher_.StartCatchUp();
  }
}

// Finished streams are kept for as long as there is room, so that their replays are recognized.
Receiver::UnicastStream& Receiver::AddUnicastStream(UnicastStream stream) {
  if (unicast_streams_.size() >= kMaxUnicastStreamCount) {
    unicast_streams_.erase(absl::c_min_element(unicast_streams_, [](auto& left, auto& right) {
      return left.second.receiver.GetLastArrivalTime() < right.second.receiver.GetLastArrivalTime();
    }));
  }
  const SenderId stream_id = stream.receiver.GetStreamId();
  return unicast_streams_.emplace(stream_id, std::move(stream)).first->second;
}

bool Receiver::HandleFrame(ByteBuffer frame, DatagramKind stream_kind) {
  return page_tracker_.HandleFrame(std::move(frame), stream_kind,
                                   [&](PageIndex page) { return fault_tracker_.HasFault(page); });
}

void Receiver::RunDueActions(Wakeup& wakeup) {
  UpdateMulticastMembership();
  if (group_client_ && !bulk_fetcher_.IsCatchingUp() && IsColdInWarmGroup() && NeedsWarmPages()) {
    copied_warm_page_count_ = group_client_->GetWarmPageCount();
    bulk_fetcher_.StartCatchUp();
  }
  const SourceView sources = GetSources(wakeup);
  if (!sources.server && !is_serving_) SearchForServer(wakeup);
  fault_tracker_.RunDueActions(sources, wakeup);
  bulk_fetcher_.RunDueActions(sources, wakeup);
  if (group_client_) {
    if (std::exchange(is_catch_up_reported_, bulk_fetcher_.IsCatchingUp()) !=
        bulk_fetcher_.IsCatchingUp()) {
      group_client_->ScheduleStatus();
    }
    group_client_->RunDueActions(GetStatus(), page_tracker_.GetBacklogBytes(), wakeup);
  }
  PollUnicastStreams(wakeup);
}

void Receiver::SendLeaveNotice() {
  if (!group_client_) return;
  proto::ControlMessage message;
  message.mutable_leave_notice();
  context_.SendMessage(group_client_->GetServer(), message);
}

bool Receiver::NeedsWarmPages() const {
  return is_standby_ || page_tracker_.GetNeededPages().GetSize() > 0 ||
         !context_.config.image.prefetch_ranges.empty() ||
         context_.counters.requested_pages >= kWarmCopyFaultCount;
}

bool Receiver::IsColdInWarmGroup() const {
  if (!group_client_) return false;
  const uint64_t page_count =
      page_tracker_.GetMaxPresentCount(group_client_->GetOfferedPageCount());
  return std::max(page_count, copied_warm_page_count_) <
         GetMinWarmPageCount(group_client_->GetWarmPageCount());
}

SourceView Receiver::GetSources(Wakeup& wakeup) const {
  SourceView sources{.is_catching_up = bulk_fetcher_.IsCatchingUp(),
                     .siblings = siblings_,
                     .is_standby = is_standby_};
  const TimePoint contact_time = group_client_ ? group_client_->GetContactTime() : open_time_;
  sources.is_server_lost = is_serving_ || wakeup.IsDue(contact_time + kServerTimeout);
  if (group_client_ && !sources.is_server_lost) {
    sources.stream = group_client_->GetStream();
    sources.helpers = group_client_->GetHelpers();
    sources.is_catch_up_paused = group_client_->IsCatchUpPaused();
    sources.is_group_warm = group_client_->GetWarmPageCount() > 0;
    sources.awaits_warm_copy =
        (sources.is_group_warm && sources.is_catching_up) || IsColdInWarmGroup();
    // Until the server has admitted or removed the host, it would answer each fault by unicast.
    if (sources.stream != nullptr || group_client_->IsRemoved()) {
      sources.server = group_client_->GetServer();
    }
  }
  return sources;
}

proto::ReceiverStatus Receiver::GetStatus() const {
  proto::ReceiverStatus status;
  status.set_max_datagram_bytes(context_.GetMaxDatagramBytes());
  status.set_has_cached_pages(page_tracker_.AcceptsOffers());
  status.set_reusable_page_count(context_.reusable_pages.GetSize());
  status.set_speculative_hit_count(page_tracker_.GetSpeculativeHitCount());
  status.set_offered_page_count(page_tracker_.GetGroupOfferCounts().offered_count);
  status.set_reused_page_count(page_tracker_.GetGroupOfferCounts().reused_count);
  status.set_received_bytes(context_.counters.received_bytes);
  status.set_is_catching_up(bulk_fetcher_.IsCatchingUp());
  return status;
}

// Reports to every listed server. The one that is serving answers with an announcement.
void Receiver::SearchForServer(Wakeup& wakeup) {
  if (!wakeup.IsPeriodDue(next_search_time_, search_interval_)) return;
  search_interval_ = std::min(2 * search_interval_, kMaxSearchInterval);
  proto::ControlMessage message;
  *message.mutable_status() = GetStatus();
  message.mutable_status()->set_multicast_datagram_count(has_multicast_probe_ ? 1 : 0);
  for (const Endpoint server : context_.config.group.servers) {
    if (server != context_.GetEndpoint()) context_.SendMessage(server, message);
  }
}

void Receiver::PollUnicastStreams(Wakeup& wakeup) {
  for (auto& [stream_id, stream] : unicast_streams_) {
    const Endpoint source = stream.source;
    stream.receiver.RequestRepairs([&](auto&&... /*unused*/) { return source; }, wakeup);
    // A backlog that the group stream causes is no news for a source that has stopped sending.
    const bool is_recent = context_.now - stream.receiver.GetLastArrivalTime() < kHeartbeatInterval;
    if (is_recent && stream.receiver.IsFeedbackDue(page_tracker_.GetBacklogBytes(),
                                                   GetFeedbackInterval(1), wakeup)) {
      proto::ControlMessage message;
      stream.receiver.WriteFeedback(page_tracker_.GetBacklogBytes(), *message.mutable_feedback());
      context_.SendMessage(source, message);
    }
  }
}

// A removed host leaves the multicast group, whose traffic would fill its link.
void Receiver::UpdateMulticastMembership() {
  const FanOut fan_out = context_.options.fan_out;
  const bool is_member = (fan_out == FanOut::kAuto || fan_out == FanOut::kMulticast) &&
                         !is_serving_ && !(group_client_ && group_client_->IsRemoved());
  if (std::exchange(is_multicast_member_, is_member) != is_member) {
    context_.io.SetMulticastMembership(is_member);
  }
}

}  // namespace flockfork
