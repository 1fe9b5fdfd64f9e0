#include "transport/peer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

// The first standby takes over after this much silence, and each later one waits a step longer.
constexpr Duration kTakeoverTimeout = 5 * kHeartbeatInterval + 50ms;
constexpr Duration kTakeoverTimeoutStep = 2 * kHeartbeatInterval;
// A host whose snapshot has died stops serving, so that the standby takes over.
constexpr uint32_t kMaxReadFailureCount = 8;
// A cold host repeats its unfinished pull requests several times within this time.
constexpr Duration kWarmCopyTimeout = 500ms;
// Each unicast stream has its own initial and minimum rate, so many of them overflow a link.
constexpr int kMaxBulkStreamCount = 4;

}  // namespace

Peer::Peer(const TransportOptions& options, SessionConfig config, PeerIo& io, TimePoint now)
    : context_(options, std::move(config), io, now),
      message_reader_(context_),
      predecessor_contact_time_(now) {
  if (context_.config.snapshot == nullptr) receiver_.emplace(context_);
  Wakeup wakeup(now);
  UpdateServerRole(wakeup);
}

void Peer::RequestPage(PageIndex page) {
  if (receiver_) receiver_->RequestPage(page);
}

void Peer::PrefetchPages(PageRange range) {
  if (receiver_) receiver_->GetPageTracker().AddNeededPages(ClipToImage(range));
}

void Peer::ForgetPages(PageRange range) {
  if (receiver_) receiver_->GetPageTracker().ForgetPages(ClipToImage(range));
}

void Peer::AddStandbyPages(PageRange range) {
  if (receiver_) receiver_->GetPageTracker().AddStandbyPages(ClipToImage(range));
}

void Peer::UpdateGroup(PeerGroup group) {
  if (GetServerRank(context_.GetEndpoint()) == context_.config.group.servers.size()) {
    predecessor_contact_time_ = context_.now;
  }
  context_.config.group = std::move(group);
  if (receiver_) receiver_->HandleGroupUpdate();
  if (server_) server_->GetMembership().HandleGroupUpdate();
}

void Peer::HandleDatagram(const InboundDatagram& datagram) {
  context_.counters.received_bytes += datagram.bytes.size();
  if (datagram.header.kind != DatagramKind::kControl) {
    const Endpoint destination =
        datagram.is_multicast ? kMulticastDestination : context_.GetEndpoint();
    if (!context_.hop_authenticator.VerifyTag(destination, datagram.bytes)) {
      ++context_.counters.forged_datagrams;
    } else if (receiver_) {
      receiver_->HandleStreamDatagram(datagram);
    } else {
      ++context_.counters.foreign_datagrams;
    }
    return;
  }
  const auto message = message_reader_.ReadMessage(datagram.header, datagram.bytes);
  if (!message) return;
  const Endpoint sender = DecodeEndpoint(message->sender());
  if (sender == context_.GetEndpoint() || sender == kMulticastDestination) return;
  const auto [incarnation, is_first] = incarnations_.try_emplace(sender, datagram.header.sender_id);
  if (std::exchange(incarnation->second, datagram.header.sender_id) != datagram.header.sender_id) {
    HandleDeparture(sender);
  }
  HandleMessage(sender, *message, datagram.arrival_time);
}

void Peer::HandleMessage(Endpoint sender, const proto::ControlMessage& message,
                         TimePoint arrival_time) {
  const auto unicast_sender = unicast_senders_.find(sender);
  StreamSender* unicast_stream =
      unicast_sender != unicast_senders_.end() ? &unicast_sender->second->GetStream() : nullptr;
  switch (message.body_case()) {
    case proto::ControlMessage::kStatus:
      if (server_) server_->GetMembership().HandleStatus(sender, message.status());
      return;
    case proto::ControlMessage::kFaultRequest:
      return HandleFaultRequest(sender, message.fault_request());
    case proto::ControlMessage::kPullRequest:
      return HandlePullRequest(sender, message.pull_request());
    case proto::ControlMessage::kFeedback:
      if (unicast_stream != nullptr) unicast_stream->HandleFeedback(sender, message.feedback());
      return;
    case proto::ControlMessage::kLeaveNotice:
      return HandleDeparture(sender);
    case proto::ControlMessage::kRepairRequest:
      // Each stream ignores a request that has another stream's ID.
      if (unicast_stream != nullptr) {
        unicast_stream->HandleRepairRequest(sender, message.repair_request());
      }
      if (server_) server_->GetStream().HandleRepairRequest(sender, message.repair_request());
      break;
    case proto::ControlMessage::kAnnouncement:
      if (GetServerRank(sender) < GetServerRank(context_.GetEndpoint())) {
        predecessor_contact_time_ = context_.now;
      }
      break;
    default:
      break;
  }
  if (receiver_) receiver_->HandleMessage(sender, message, arrival_time);
}

void Peer::HandleFaultRequest(Endpoint sender, const proto::FaultRequest& request) {
  ++context_.counters.served_requests;
  const bool is_for_server = server_ && !request.is_for_sibling();
  const PageList pages = is_for_server ? server_->HandleFaultRequest(sender, request)
                                       : PageList(request.pages().begin(), request.pages().end());
  if (pages.empty()) return;
  UnicastSender* unicast_sender = GetUnicastSender(sender, request.max_datagram_bytes());
  for (const PageIndex page : pages) {
    if (unicast_sender != nullptr) unicast_sender->ServeFault(page);
    // A standby that took over with an incomplete copy looks for the page among the siblings.
    if (is_for_server && !context_.HasPage(page)) RequestPage(page);
  }
}

void Peer::HandlePullRequest(Endpoint sender, const proto::PullRequest& request) {
  if (request.scope() == proto::PullRequest::GROUP) {
    if (server_) server_->HandlePullRequest(sender, request);
  } else if (auto* unicast_sender = GetUnicastSender(sender, request.max_datagram_bytes())) {
    const bool may_share = server_ && request.scope() == proto::PullRequest::SHARED;
    unicast_sender->HandlePullRequest(may_share ? server_->ShareMissedPages(sender, request)
                                                : request);
    if (request.scope() == proto::PullRequest::WARM)
      warm_copy_deadline_ = context_.now + kWarmCopyTimeout;
  }
}

void Peer::HandleDeparture(Endpoint host) {
  unicast_senders_.erase(host);
  if (server_) server_->GetMembership().HandleDeparture(host);
}

UnicastSender* Peer::GetUnicastSender(Endpoint receiver, size_t max_datagram_bytes) {
  if (unicast_senders_.size() >= kMaxGroupSize && !unicast_senders_.contains(receiver)) {
    return nullptr;
  }
  std::unique_ptr<UnicastSender>& sender = unicast_senders_[receiver];
  if (!sender ||
      sender->GetStream().GetMaxDatagramBytes() > context_.GetDatagramBytes(max_datagram_bytes)) {
    sender = std::make_unique<UnicastSender>(context_, receiver, max_datagram_bytes);
  }
  return sender.get();
}

TimePoint Peer::RunDueActions() {
  Wakeup wakeup(context_.now);
  UpdateServerRole(wakeup);
  if (server_) server_->RunDueActions(wakeup);
  if (receiver_) receiver_->RunDueActions(wakeup);
  if (!unicast_senders_.empty() &&
      wakeup.IsPeriodDue(next_expiry_check_time_, kHeartbeatInterval)) {
    absl::erase_if(unicast_senders_, [](const auto& entry) { return entry.second->IsExpired(); });
  }
  const bool is_group_busy = server_ && server_->IsBusy();
  const bool is_uplink_needed =
      !unicast_senders_.empty() && receiver_ && receiver_->NeedsUplink(wakeup);
  int64_t bulk_stream_count = absl::c_count_if(
      unicast_senders_, [](const auto& entry) { return entry.second->IsSendingBulkData(); });
  for (const auto& [receiver, sender] : unicast_senders_) {
    bulk_stream_count -= sender->IsSendingBulkData() ? 1 : 0;
    sender->AllowBulkData(bulk_stream_count < kMaxBulkStreamCount);
    sender->GetStream().SetPaused(is_uplink_needed ||
                                  (server_ && server_->IsUnicastPaused(receiver, wakeup)));
    const uint64_t repair_bytes = context_.counters.repair_bytes;
    sender->RunDueActions(is_group_busy, wakeup);
    bulk_stream_count += sender->IsSendingBulkData() ? 1 : 0;
    if (server_)
      server_->ChargeUnicastRepairs(receiver, context_.counters.repair_bytes - repair_bytes);
  }
  return wakeup.GetTime();
}

void Peer::LeaveGroup() {
  if (receiver_) receiver_->SendLeaveNotice();
}

PageRange Peer::ClipToImage(PageRange range) const {
  const uint64_t page_count = context_.config.image.page_count;
  const PageIndex first_page = std::min(range.first_page, page_count);
  return {first_page, std::min(range.page_count, page_count - first_page)};
}

size_t Peer::GetServerRank(Endpoint host) const {
  const std::vector<Endpoint>& servers = context_.config.group.servers;
  return std::ranges::find(servers, host) - servers.begin();
}

// Two hosts may serve at once, for example on both sides of a partition. That is safe, because the
// image is frozen.
void Peer::UpdateServerRole(Wakeup& wakeup) {
  const size_t rank = GetServerRank(context_.GetEndpoint());
  const bool is_eligible = rank < context_.config.group.servers.size() &&
                           context_.read_failure_count < kMaxReadFailureCount;
  const bool should_serve =
      is_eligible && (rank == 0 || wakeup.IsDue(predecessor_contact_time_ + kTakeoverTimeout +
                                                (rank - 1) * kTakeoverTimeoutStep));
  if (should_serve == IsServing()) return;
  if (receiver_) receiver_->SetServing(should_serve);
  if (!should_serve) {
    server_.reset();
    return;
  }
  server_.emplace(context_);
  if (receiver_) {
    ++context_.counters.takeovers;
    spdlog::info("taking over as memory server, with {} of {} pages",
                 context_.present_pages.GetSize(), context_.data_pages.GetSize());
  }
}

}  // namespace flockfork
