#include "transport/sender/group_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "transport/sender/degraded_members.h"
#include "transport/sender/helper_assignment.h"
#include "transport/sender/warm_majority.h"

namespace flockfork {
namespace {

// Receivers open a generation at different times, and all need its first pages. The stream waits
// for as long as they keep joining, because each late one would need a copy of its own.
constexpr Duration kAssemblyIdleTimeout = 30ms;
constexpr Duration kAssemblyTimeout = 1s;
// Changes within an interval share one round of announcements.
constexpr Duration kMinAnnouncementInterval = 4ms;
constexpr Duration kAnnouncementIntervalPerHost = 100us;
constexpr Duration kAnnouncementRetryInterval = 20ms;
constexpr Duration kCheckInterval = 10ms;
// Within this time, a host that has rejoined with a slow link falls behind again.
constexpr Duration kRejoinDegradedDuration = 400ms;
constexpr size_t kMaxAnnouncedDegradedCount = 8;

}  // namespace

GroupMembership::GroupMembership(PeerContext& context, StreamSender& stream)
    : context_(context),
      stream_(stream),
      multicast_detector_(context),
      offer_policy_(context.data_pages.GetSize()),
      has_predecessor_(context.shared_pages.GetSize() > 0) {
  HandleGroupUpdate();
}

void GroupMembership::HandleGroupUpdate() {
  const PeerGroup& group = context_.config.group;
  for (auto& [endpoint, host] : hosts_) host.is_listed = false;
  for (const std::vector<Endpoint>* endpoints : {&group.servers, &group.receivers}) {
    for (const Endpoint endpoint : *endpoints) {
      if (endpoint != context_.GetEndpoint()) hosts_[endpoint].is_listed = true;
    }
  }
  has_due_announcement_ = true;
}

void GroupMembership::HandleStatus(Endpoint endpoint, const proto::ReceiverStatus& status) {
  if (!hosts_.contains(endpoint) && hosts_.size() >= kMaxGroupSize) return;
  HostState& host = hosts_[endpoint];
  const bool needs_helpers = status.is_catching_up() && !host.status.is_catching_up();
  // The logged datagrams cannot reach a member that has lowered its MTU, so it joins again.
  if (status.max_datagram_bytes() < host.status.max_datagram_bytes()) RemoveMember(endpoint);
  host.status = status;
  host.status_time = context_.now;
  host.path.HandleStatus(status, context_.now);
  if (IsMember(endpoint)) {
    stream_.HandleFeedback(endpoint, status.feedback());
    multicast_detector_.HandleReport(endpoint, status.multicast_datagram_count(),
                                     status.feedback().end_sequence());
    offer_policy_.UpdateMember(endpoint, status);
  } else if (MayJoin(host)) {
    AddMember(endpoint, host);
    return;
  }
  if (needs_helpers) AssignHelpers();
  const bool is_current =
      IsMember(endpoint)
          ? status.has_feedback() && status.member_list_version() == member_list_log_.GetVersion()
          : !status.has_feedback();
  if (!is_current && context_.now - host.announcement_time > kAnnouncementRetryInterval) {
    host.is_announcement_due = has_due_announcement_ = true;
  }
}

void GroupMembership::HandleDeparture(Endpoint endpoint) {
  const auto host = hosts_.find(endpoint);
  if (host == hosts_.end()) return;
  EraseMember(endpoint);
  host->second = {.is_listed = host->second.is_listed, .is_announcement_due = false};
  AssignHelpers();
}

void GroupMembership::RemoveMember(Endpoint endpoint) {
  if (!IsMember(endpoint)) return;
  HostState& host = hosts_.at(endpoint);
  host.rejoin_policy.HandleRemoval(context_.now);
  host.is_announcement_due = has_due_announcement_ = true;
  EraseMember(endpoint);
  AssignHelpers();
}

bool GroupMembership::IsMember(Endpoint endpoint) const {
  return stream_.GetFlowController().GetMembers().contains(endpoint);
}

RejoinPolicy::Traffic GroupMembership::GetTraffic(const HostState& host) const {
  return {host.status.received_bytes(), stream_.GetLog().GetEndOffset().wire_bytes,
          hosts_.size() <= kMaxSmallGroupSize};
}

// All removed hosts share the one uplink that the relays can spare, so their rates outside a large
// group do not show whether their links have recovered.
bool GroupMembership::IsTrialAllowed(const HostState& host) const {
  return hosts_.size() > kMaxSmallGroupSize && host.rejoin_policy.HasTrialsLeft();
}

bool GroupMembership::MayJoin(const HostState& host) const {
  if (stream_.IsBusy() && host.rejoin_policy.HasFailed()) {
    // A status without a number is from a host that does not hear the server.
    if (host.status.number() == 0) return false;
    if (IsTrialAllowed(host)) return host.rejoin_policy.HasBackoffEnded(host.status, context_.now);
    if (!host.helpers.empty() && host.path.IsDegraded(context_.now)) return false;
  }
  const auto traffic = stream_.IsBusy() ? std::optional(GetTraffic(host)) : std::nullopt;
  return host.rejoin_policy.MayJoin(host.status, traffic, context_.now);
}

void GroupMembership::AddMember(Endpoint endpoint, HostState& host) {
  // While the log still has the whole stream, repairs are the quickest way to catch up.
  const StreamLog& log = stream_.GetLog();
  const bool is_from_start =
      log.GetBeginSequence() == 0 && !host.rejoin_policy.HasBeenRemoved() &&
      context_.GetDatagramBytes(host.status.max_datagram_bytes()) >= largest_datagram_bytes_;
  stream_.GetFlowController().AddMember(endpoint, is_from_start ? 0 : log.GetEndSequence(),
                                        context_.now);
  if (host.rejoin_policy.IsRemoved()) {
    spdlog::info("receiver {} rejoins the group: is_catching_up={}", FormatEndpoint(endpoint),
                 host.status.is_catching_up());
  }
  if (IsTrialAllowed(host)) {
    host.path.StartProbation(context_.now + kRejoinDegradedDuration);
  } else if (host.rejoin_policy.HasFailed()) {
    host.path.MarkDegraded(context_.now, kRejoinDegradedDuration);
  }
  host.rejoin_policy.HandleJoin(context_.now);
  multicast_detector_.AddMember(endpoint);
  offer_policy_.UpdateMember(endpoint, host.status);
  if (!first_join_time_) first_join_time_ = context_.now;
  last_join_time_ = context_.now;
  HandleMemberListChange(endpoint);
  if (host.rejoin_policy.HasBeenRemoved()) UpdateDegradedMembers();
  if (HasMissedPages(endpoint)) AssignHelpers();
  // Before the first frame, every member is sent the complete list.
  if (is_assembled_) SendAnnouncement(endpoint, host);
}

void GroupMembership::EraseMember(Endpoint endpoint) {
  if (!IsMember(endpoint)) return;
  stream_.GetFlowController().RemoveMember(endpoint);
  multicast_detector_.RemoveMember(endpoint);
  offer_policy_.RemoveMember(endpoint);
  HandleMemberListChange(endpoint);
}

void GroupMembership::HandleMemberListChange(Endpoint endpoint) {
  member_list_log_.ToggleMember(endpoint);
  if (GetMemberList().empty()) return;
  size_t max_datagram_bytes = kMaxBatchBytes;
  for (const Endpoint member : GetMemberList()) {
    HostState& host = hosts_.at(member);
    host.is_announcement_due = has_due_announcement_ = true;
    max_datagram_bytes = std::min<size_t>(max_datagram_bytes, host.status.max_datagram_bytes());
  }
  max_datagram_bytes = context_.GetDatagramBytes(max_datagram_bytes);
  largest_datagram_bytes_ = std::max(largest_datagram_bytes_, max_datagram_bytes);
  stream_.SetMaxDatagramBytes(max_datagram_bytes);
  multicast_detector_.SetProbeBytes(max_datagram_bytes);
}

void GroupMembership::RunDueActions(Wakeup& wakeup) {
  const FlowController& flow_controller = stream_.GetFlowController();
  const bool is_active = flow_controller.GetStableSequence() < stream_.GetLog().GetEndSequence();
  multicast_detector_.RunDueActions(is_active, wakeup);
  if (wakeup.IsDue(check_time_ + (is_active ? kCheckInterval : kHeartbeatInterval))) CheckHosts();
  UpdateAssembly(wakeup);
  if (wakeup.IsPeriodDue(next_heartbeat_time_, kHeartbeatInterval)) {
    for (auto& [endpoint, host] : hosts_) SendAnnouncement(endpoint, host);
  }
  if (is_assembled_ && has_due_announcement_ && wakeup.IsDue(next_announcement_time_)) {
    SendDueAnnouncements();
  }
}

void GroupMembership::UpdateAssembly(Wakeup& wakeup) {
  if (is_assembled_ || !first_join_time_) return;
  const bool have_all_joined = std::ranges::all_of(
      context_.config.group.receivers,
      [&](Endpoint endpoint) { return endpoint == context_.GetEndpoint() || IsMember(endpoint); });
  // Multicast that has reached the first members will probably reach the last within a round trip.
  is_assembled_ = (have_all_joined && !multicast_detector_.ReachesOnlySomeMembers()) ||
                  wakeup.IsDue(std::min(last_join_time_ + kAssemblyIdleTimeout,
                                        *first_join_time_ + kAssemblyTimeout));
  if (is_assembled_) AssignHelpers();
}

void GroupMembership::CheckHosts() {
  check_time_ = context_.now;
  FlowController& flow_controller = stream_.GetFlowController();
  flow_controller.AssessMembers(!stream_.GetPipeline().IsEmpty(), context_.now);
  for (const Endpoint endpoint : flow_controller.FindFailedMembers(context_.now)) {
    const MemberProgress& member = flow_controller.GetMembers().at(endpoint);
    spdlog::info(
        "receiver {} is slow or unresponsive, and leaves the group until it has caught up: "
        "silence_ms={} queue_delay_ms={} backlog_kib={} received={:.1f} of {:.1f} MB/s",
        FormatEndpoint(endpoint),
        ToMicroseconds(flow_controller.GetSilence(member, context_.now)) / 1000,
        ToMicroseconds(member.queue_delay) / 1000, member.backlog_bytes >> 10,
        member.rate_meter.GetMeanRate() / 1e6, flow_controller.GetRate() / 1e6);
    ++context_.counters.slow_receivers;
    HostState& host = hosts_.at(endpoint);
    host.rejoin_policy.HandleFailure(member.is_too_slow, member.up_to_date_time, GetTraffic(host),
                                     context_.now);
    RemoveMember(endpoint);
  }
  for (auto entry = hosts_.begin(); entry != hosts_.end();) {
    const auto& [endpoint, host] = *entry;
    const bool is_silent = !host.IsAlive(context_.now);
    if (is_silent) RemoveMember(endpoint);
    entry = is_silent && !host.is_listed ? hosts_.erase(entry) : std::next(entry);
  }
  UpdateDegradedMembers();
  AssignHelpers();
}

void GroupMembership::UpdateDegradedMembers() {
  SelectDegradedMembers(hosts_, stream_.GetFlowController(), IsMulticast(), context_.now);
  degraded_members_.clear();
  for (const auto& [endpoint, member] : stream_.GetFlowController().GetMembers()) {
    offer_policy_.SetDegraded(endpoint, member.is_degraded);
    if (member.is_degraded && degraded_members_.size() < kMaxAnnouncedDegradedCount) {
      degraded_members_.push_back(endpoint);
    }
  }
}

void GroupMembership::AssignHelpers() {
  const bool was_warm = std::exchange(warm_page_count_, offer_policy_.GetWarmPageCount()) > 0;
  HelperAssignment assignment(context_, hosts_, stream_.GetFlowController().GetMembers(),
                              {stream_.IsBusy(), warm_page_count_});
  for (auto& [endpoint, host] : hosts_) {
    // A host may forget pages at any time, so even one that has missed none may need a helper.
    if (host.IsAlive(context_.now) && (HasMissedPages(endpoint) || host.status.is_catching_up())) {
      assignment.AddHelpers(endpoint);
    }
    // Until a cold host learns of a warm group, it asks the group for its pages.
    host.is_announcement_due |=
        !was_warm && host.status.reusable_page_count() < GetMinWarmPageCount(warm_page_count_);
    has_due_announcement_ |= host.is_announcement_due;
  }
}

bool GroupMembership::HasMissedPages(Endpoint endpoint) const {
  const auto& members = stream_.GetFlowController().GetMembers();
  const auto member = members.find(endpoint);
  return has_predecessor_ || member == members.end() || member->second.start_sequence > 0;
}

void GroupMembership::SendDueAnnouncements() {
  Duration interval{};
  for (auto& [endpoint, host] : hosts_) {
    if (!host.is_announcement_due) continue;
    SendAnnouncement(endpoint, host);
    interval += kAnnouncementIntervalPerHost;
  }
  has_due_announcement_ = false;
  next_announcement_time_ = context_.now + std::max(kMinAnnouncementInterval, interval);
}

void GroupMembership::SendAnnouncement(Endpoint endpoint, HostState& host) {
  host.is_announcement_due = false;
  host.announcement_time = context_.now;
  proto::ControlMessage message;
  proto::Announcement& announcement = *message.mutable_announcement();
  announcement.set_stream_id(EncodeSenderId(stream_.GetLog().GetStreamId()));
  announcement.set_number(++announcement_count_);
  announcement.set_send_time_us(ToWireTime(context_.now));
  announcement.set_stable_sequence(stream_.GetLog().GetBeginSequence());
  announcement.set_is_removed(host.rejoin_policy.IsRemoved());
  announcement.set_has_missed_pages(HasMissedPages(endpoint));
  for (const Endpoint helper : host.helpers) announcement.add_helpers(EncodeEndpoint(helper));
  announcement.set_warm_page_count(warm_page_count_);
  announcement.set_offered_page_count(offer_policy_.GetOfferedPageCount());
  if (!IsMember(endpoint)) return context_.SendMessage(endpoint, message);

  announcement.set_start_sequence(
      stream_.GetFlowController().GetMembers().at(endpoint).start_sequence);
  for (const Endpoint member : degraded_members_)
    announcement.add_degraded_members(EncodeEndpoint(member));
  announcement.set_is_catch_up_paused(
      hosts_.size() > kMaxSmallGroupSize && stream_.IsBusy() &&
      stream_.GetFlowController().GetMembers().at(endpoint).is_degraded);
  announcement.set_member_count(GetMemberList().size());
  uint32_t member_list_version = host.status.member_list_version();
  do {
    member_list_version = member_list_log_.WriteUpdate(member_list_version,
                                                       *announcement.mutable_member_list_update());
    context_.SendMessage(endpoint, message);
  } while (member_list_version != member_list_log_.GetVersion());
}

}  // namespace flockfork
