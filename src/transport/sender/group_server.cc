#include "transport/sender/group_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

// The log is not trimmed below this size, so that a host that joins soon after the others can still
// get the startup pages as repairs.
constexpr uint64_t kRetainedStartBytes = 4 << 20;
// The largest burst that a relay may be asked to send at once.
constexpr size_t kMaxUnpacedBytes = 640 << 10;
// While the group needs the link, unicast replies to removed and degraded hosts may take this
// share.
constexpr double kMaxUnicastRateShare = 0.01;
constexpr Duration kRelayRetryInterval = 30s;
constexpr Duration kRelayTrialDuration = 1s;

}  // namespace

GroupServer::GroupServer(PeerContext& context)
    : context_(context),
      stream_(context, DatagramKind::kGroupStream, *this),
      membership_(context, stream_),
      scheduler_(context, stream_, membership_.GetOfferPolicy()),
      relay_selector_(context, membership_, stream_.GetFlowController()) {}

PageList GroupServer::HandleFaultRequest(Endpoint receiver, const proto::FaultRequest& request) {
  const auto& members = stream_.GetFlowController().GetMembers();
  PageScheduler::Fault fault{.receiver = receiver};
  proto::StreamFeedback position = request.position();
  if (const auto member = members.find(receiver); member != members.end()) {
    if (DecodeSenderId(position.stream_id()) != stream_.GetLog().GetStreamId() ||
        position.start_sequence() != member->second.start_sequence) {
      // The announcement of its membership has not reached the receiver yet.
      position.set_cumulative_sequence(member->second.start_sequence);
      position.set_end_sequence(member->second.start_sequence);
    }
    fault.position = &position;
  }

  PageList missed_pages;
  for (const auto* pages :
       {&request.pages(), &request.cacheable_pages(), &request.isolated_pages()}) {
    fault.is_isolated = pages == &request.isolated_pages();
    fault.is_cacheable = pages == &request.cacheable_pages();
    for (const PageIndex page : *pages) {
      fault.page = page;
      const PageScheduler::FaultResult result = scheduler_.HandleFault(fault);
      if (result == PageScheduler::FaultResult::kMerged) ++context_.counters.merged_requests;
      if (result == PageScheduler::FaultResult::kMissed ||
          result == PageScheduler::FaultResult::kUnavailable) {
        missed_pages.push_back(page);
      }
    }
  }
  if (IsUnicastLimited(receiver)) {
    const Duration interval = GetTransmissionTime(kPageSize, GetUnicastRateLimit());
    std::erase_if(missed_pages, [&](PageIndex /*page*/) {
      return !unicast_bucket_.TakeToken(interval, context_.now);
    });
  }
  return missed_pages;
}

bool GroupServer::IsUnicastPaused(Endpoint receiver, Wakeup& wakeup) const {
  return IsUnicastLimited(receiver) && !wakeup.IsDue(unicast_repair_pacer_.GetSendTime());
}

void GroupServer::ChargeUnicastRepairs(Endpoint receiver, size_t size_bytes) {
  if (size_bytes == 0 || !IsUnicastLimited(receiver)) return;
  unicast_repair_pacer_.ChargeBytes(size_bytes, GetUnicastRateLimit(), context_.now);
}

bool GroupServer::IsUnicastLimited(Endpoint receiver) const {
  const auto& members = stream_.GetFlowController().GetMembers();
  const auto member = members.find(receiver);
  return IsBusy() && (member == members.end() || member->second.is_degraded);
}

double GroupServer::GetUnicastRateLimit() const {
  return kMaxUnicastRateShare * stream_.GetFlowController().GetRate();
}

proto::PullRequest GroupServer::ShareMissedPages(Endpoint receiver,
                                                 const proto::PullRequest& request) {
  proto::PullRequest remainder = request;
  const auto& members = stream_.GetFlowController().GetMembers();
  const auto member = members.find(receiver);
  if (member == members.end() || request.is_offer()) return remainder;
  const auto get_shared_word = [&](uint64_t index) { return context_.shared_pages.GetWord(index); };
  for (const PageIndex page : ListPulledPages(request, get_shared_word)) {
    if (!scheduler_.ShareMissedPage(receiver, member->second.cumulative_sequence, page)) continue;
    const uint64_t bit_index = page - request.first_page();
    char& bits = (*remainder.mutable_bitmap())[bit_index / 8];
    bits = static_cast<char>(bits & ~(1 << bit_index % 8));
  }
  return remainder;
}

void GroupServer::HandlePullRequest(Endpoint receiver, const proto::PullRequest& request) {
  proto::ControlMessage message;
  proto::PullReply& reply = *message.mutable_pull_reply();
  reply.set_request_id(request.request_id());
  reply.set_state(proto::PullReply::DONE);
  const FlowController& flow_controller = stream_.GetFlowController();
  const auto has_processed_stream = [&](Endpoint member) {
    return flow_controller.HasProcessedStream(flow_controller.GetMembers().at(member));
  };
  const PageList pages = scheduler_.ListUnscheduledPages(request);
  if (request.is_offer()) {
    for (const PageIndex page : pages) scheduler_.PrefetchPage(page);
    return context_.SendMessage(receiver, message);
  }
  switch (membership_.GetOfferPolicy().HandleMisses(receiver, scheduler_.CountOfferedPages(pages),
                                                    has_processed_stream)) {
    case OfferPolicy::MissAction::kSendToGroup:
      for (const PageIndex page : pages) scheduler_.QueueMissedPage(page);
      break;
    case OfferPolicy::MissAction::kRemoveMember:
      membership_.RemoveMember(receiver);
      break;
    case OfferPolicy::MissAction::kDefer:
      reply.set_state(proto::PullReply::DEFERRED);
      break;
  }
  context_.SendMessage(receiver, message);
}

void GroupServer::RunDueActions(Wakeup& wakeup) {
  membership_.RunDueActions(wakeup);
  if (!membership_.IsAssembled()) return;
  if (!std::exchange(is_started_, true)) scheduler_.QueueInitialPages();
  if (stream_.GetLog().GetEndOffset().wire_bytes > kRetainedStartBytes) stream_.TrimLog();
  CheckSiblingPaths();
  stream_.SetRelayed(IsRelayed());
  // Pages that were sent to nobody would have to be unicast to each host that joins later.
  if (!membership_.GetMemberList().empty()) stream_.RunDueActions(wakeup);
}

void GroupServer::SendFrame(const PreparedFrame& prepared, SentFrame& frame) {
  const FrameOrder& order = prepared.order;
  scheduler_.HandleSentFrame(order, frame.GetEndSequence());
  const size_t size_bytes = GetTotalBytes(frame.datagrams);
  const bool is_relayed = IsRelayed();
  if (is_relayed) {
    const bool is_urgent = order.priority == Priority::kUrgent;
    frame.relay =
        relay_selector_.SelectRelay(size_bytes, is_urgent ? order.blocked_receiver : std::nullopt);
    membership_.GetPath(*frame.relay)
        .RecordRelayedDatagrams(frame.datagrams.size(), /*is_repair=*/false);
    SendToRelay(*frame.relay, frame.datagrams, is_urgent ? Route::kForwardUrgent : Route::kForward,
                order.blocked_receiver);
  } else {
    SendDirectly(frame.datagrams, Route::kDeliver);
  }
  const size_t copy_count =
      is_relayed || membership_.IsMulticast() ? 1 : membership_.GetMemberList().size();
  context_.counters.group_payload_bytes += copy_count * prepared.encoded.size();
}

void GroupServer::SendRepair(const Repair& repair) {
  const size_t size_bytes = GetTotalBytes(repair.datagrams);
  const std::optional<Endpoint> relay = repair.frame->relay;
  if (repair.is_for_group && !IsRelayed()) {
    SendDirectly(repair.datagrams, Route::kRepair);
  } else if (repair.is_for_group) {
    if (relay) relay_selector_.RecordFailure(*relay, repair.frame->first_sequence);
    const Endpoint new_relay = relay_selector_.SelectRepairRelay(size_bytes, repair.requester);
    SendToRelay(new_relay, repair.datagrams, Route::kForwardRepair, repair.requester);
    // Another member may have the datagrams, and then does not forward them.
    if (new_relay != repair.requester) {
      context_.SendDatagrams(repair.requester, repair.datagrams, {.route = Route::kRepair});
    }
  } else if (repair.requester == relay) {
    membership_.GetPath(*relay).RecordRelayedDatagrams(repair.datagrams.size(), /*is_repair=*/true);
    // What the relay misses, the other members miss too.
    SendToRelay(*relay, repair.datagrams, Route::kForwardRepair, std::nullopt);
  } else {
    context_.SendDatagrams(repair.requester, repair.datagrams, {.route = Route::kRepair});
  }
}

bool GroupServer::IsRelayed() const {
  return membership_.GetMemberList().size() > 1 && !membership_.IsMulticast() &&
         context_.options.fan_out != FanOut::kUnicast && !are_members_isolated_;
}

// Behind a firewall or on isolated switch ports, members reach the server but not each other.
void GroupServer::CheckSiblingPaths() {
  if (context_.now < next_sibling_check_time_) return;
  next_sibling_check_time_ = context_.now + kRelayTrialDuration;
  if (std::exchange(are_members_isolated_, false) || !IsRelayed()) return;
  const std::vector<Endpoint>& members = membership_.GetMemberList();
  const size_t isolated_count = std::ranges::count_if(members, [&](Endpoint member) {
    return membership_.GetHost(member).status.lacks_sibling_datagrams();
  });
  if (2 * isolated_count <= members.size()) return;
  spdlog::warn(
      "{} of {} receivers get no datagram from the others, so each is sent its own copy; open "
      "page_port between all hosts",
      isolated_count, members.size());
  are_members_isolated_ = true;
  next_sibling_check_time_ = context_.now + kRelayRetryInterval;
}

void GroupServer::SendDirectly(std::span<const SealedDatagram> datagrams, Route route) {
  const HopHeader hop{.route = route, .send_time_us = ToWireTime(context_.now)};
  const std::vector<Endpoint>& member_list = membership_.GetMemberList();
  if (membership_.IsMulticast() && member_list.size() > 1) {
    context_.SendDatagrams(kMulticastDestination, datagrams, hop);
    return;
  }
  for (const Endpoint member : member_list) context_.SendDatagrams(member, datagrams, hop);
}

void GroupServer::SendToRelay(Endpoint relay, std::span<const SealedDatagram> datagrams,
                              Route route, std::optional<Endpoint> blocked_receiver) {
  const std::vector<Endpoint>& member_list = membership_.GetMemberList();
  const bool is_latency_bound =
      stream_.IsInStartupPhase() || (route == Route::kForwardUrgent && !stream_.IsBusy());
  const bool is_paced =
      !is_latency_bound || GetTotalBytes(datagrams) * member_list.size() > kMaxUnpacedBytes;
  HopHeader hop{.route = route,
                .rate = is_paced ? stream_.GetFlowController().GetLinkRate() : 0,
                .send_time_us = ToWireTime(context_.now)};
  if (blocked_receiver) {
    const auto entry = std::ranges::lower_bound(member_list, *blocked_receiver);
    if (entry != member_list.end() && *entry == *blocked_receiver) {
      hop.first_receiver = entry - member_list.begin();
    }
  }
  context_.SendDatagrams(relay, datagrams, hop);
}

}  // namespace flockfork
