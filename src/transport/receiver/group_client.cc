#include "transport/receiver/group_client.h"

#include <absl/algorithm/container.h>
#include <absl/types/span.h>

#include <algorithm>

#include "transport/congestion/flow_controller.h"

namespace flockfork {
namespace {

// The history costs a copy of each datagram, so it pauses once this much has needed no repair.
constexpr uint64_t kMaxLosslessHistoryBytes = 16 << 20;
constexpr Duration kReorderingPerMember = 750us;
// Heavier loss is congestion, which siblings would worsen, or is common to all members.
constexpr double kSiblingRequestsPerDatagram = 0.4;
// A burst of losses may have this many datagrams or bytes, whichever is more.
constexpr size_t kSiblingBurstCount = 128;
constexpr size_t kSiblingBurstBytes = 1 << 20;
constexpr uint64_t kMinIsolatedRepairCount = 32;
constexpr Duration kMinIsolatedDuration = 2s;
constexpr Duration kActiveStreamDuration = 100ms;
constexpr Duration kMaxSendQueueDuration = 1ms;
constexpr Duration kSendQueuePollInterval = 500us;

}  // namespace

GroupClient::GroupClient(PeerContext& context, Endpoint server, const SenderId& stream_id)
    : context_(context),
      server_(server),
      stream_id_(stream_id),
      announcement_time_(context.now),
      forwarder_(context),
      max_sibling_request_budget_(static_cast<double>(
          std::max(kSiblingBurstCount, kSiblingBurstBytes / context.GetMaxDatagramBytes()))),
      sibling_request_budget_(max_sibling_request_budget_) {}

bool GroupClient::HandleAnnouncement(const proto::Announcement& announcement,
                                     TimePoint arrival_time) {
  if (announcement.number() < announcement_number_) return false;
  announcement_number_ = announcement.number();
  announcement_time_ = context_.now;
  server_offset_us_ = ToWireTime(arrival_time) - announcement.send_time_us();
  is_status_due_ = true;
  helpers_ = DecodeEndpoints(absl::MakeConstSpan(announcement.helpers()));
  degraded_members_ = DecodeEndpoints(absl::MakeConstSpan(announcement.degraded_members()));
  is_catch_up_paused_ = announcement.is_catch_up_paused();
  warm_page_count_ = announcement.warm_page_count();
  offered_page_count_ = announcement.offered_page_count();
  history_.DiscardDatagramsBefore(announcement.stable_sequence());

  const bool was_removed = std::exchange(is_removed_, announcement.is_removed());
  if (!announcement.has_start_sequence()) {
    stream_.reset();
    history_ = {};
    return is_removed_ && !was_removed;
  }
  member_list_replica_.ApplyUpdate(announcement.member_list_update());
  if (stream_ && stream_->GetStartSequence() == announcement.start_sequence()) return false;
  stream_.emplace(context_, DatagramKind::kGroupStream, stream_id_, announcement.start_sequence());
  // Relays let frames of different sizes overtake each other, the more so in a large group.
  stream_->RecordReordering(announcement.member_count() * kReorderingPerMember);
  history_ = {};
  multicast_datagram_count_ = 0;
  return announcement.has_missed_pages();
}

std::optional<ByteBuffer> GroupClient::HandleDatagram(const InboundDatagram& datagram) {
  if (!stream_) return std::nullopt;
  StreamReceiver::Result result = stream_->HandleDatagram(datagram);
  if (!result.new_fragment) return std::nullopt;
  sibling_request_budget_ =
      std::min(sibling_request_budget_ + kSiblingRequestsPerDatagram, max_sibling_request_budget_);
  if (datagram.source == server_ && !datagram.header.hop.IsRepair()) {
    server_offset_us_ = ToWireTime(datagram.arrival_time) - datagram.header.hop.send_time_us;
  }
  if (datagram.source != server_ || datagram.is_multicast) {
    server_repair_count_ = 0;
  } else if (datagram.header.hop.route == Route::kRepair && server_repair_count_++ == 0) {
    first_server_repair_time_ = context_.now;
  }
  if (datagram.is_multicast && !datagram.header.hop.IsRepair()) ++multicast_datagram_count_;
  history_.DiscardDatagramsBefore(result.new_fragment->GetStableSequence(datagram.header.sequence));
  lossless_bytes_ = datagram.header.hop.IsRepair() ? 0 : lossless_bytes_ + datagram.bytes.size();
  if (IsSiblingRepairEnabled() && lossless_bytes_ < kMaxLosslessHistoryBytes) {
    history_.AddDatagram(datagram.header.sequence, datagram.bytes);
  }
  forwarder_.AddDatagram(datagram, *result.new_fragment, result.completed_frame.has_value(),
                         GetMemberList());
  if (result.completed_frame)
    context_.io.GetLinkUsage().downlink.RecordBytes(stream_id_, result.completed_frame->size(),
                                                    context_.now);
  return std::move(result.completed_frame);
}

void GroupClient::HandleStreamProbe(const proto::StreamProbe& probe) {
  if (stream_ && DecodeSenderId(probe.stream_id()) == stream_id_) {
    stream_->HandleProbe(probe.end_sequence());
  }
}

void GroupClient::HandleMulticastProbe() {
  if (multicast_datagram_count_++ == 0) is_status_due_ = true;
}

void GroupClient::HandleRepairRequest(Endpoint sibling, const proto::RepairRequest& request) {
  lossless_bytes_ = 0;
  const std::vector<SealedDatagram> datagrams = history_.FindDatagrams(request);
  context_.SendDatagrams(sibling, datagrams, {.route = Route::kRepair});
  context_.counters.repair_bytes += GetTotalBytes(datagrams);
}

void GroupClient::RunDueActions(const proto::ReceiverStatus& status, uint64_t backlog_bytes,
                                Wakeup& wakeup) {
  forwarder_.RunDueActions(wakeup);
  if (stream_) {
    stream_->RequestRepairs(
        [&](std::optional<Endpoint> frame_source, uint32_t attempt_count, uint32_t datagram_count) {
          return SelectRepairSource(frame_source, attempt_count, datagram_count);
        },
        wakeup);
    is_status_due_ |=
        stream_->IsFeedbackDue(backlog_bytes, GetFeedbackInterval(GetMemberList()->size()), wakeup);
  }
  if (!std::exchange(is_status_due_, false)) return;

  proto::ControlMessage message;
  proto::ReceiverStatus& report = *message.mutable_status();
  report = status;
  if (stream_) {
    stream_->WriteFeedback(backlog_bytes, *report.mutable_feedback());
    const Competition competition =
        context_.io.GetLinkUsage().downlink.GetCompetition(stream_id_, context_.now);
    report.mutable_feedback()->set_competitor_count(competition.stream_count);
    report.mutable_feedback()->set_competitor_rate(static_cast<float>(competition.max_rate));
  }
  report.set_number(++status_count_);
  report.set_echo_time_us(ToWireTime(context_.now) - server_offset_us_);
  report.set_member_list_version(member_list_replica_.GetVersion());
  report.set_multicast_datagram_count(multicast_datagram_count_);
  report.set_lacks_sibling_datagrams(server_repair_count_ >= kMinIsolatedRepairCount &&
                                     context_.now - first_server_repair_time_ >
                                         kMinIsolatedDuration);
  report.set_forward_backlog_bytes(forwarder_.GetBacklogBytes());
  context_.SendMessage(server_, message);
}

bool GroupClient::NeedsUplink(Wakeup& wakeup) const {
  if (forwarder_.GetBacklogBytes() > 0) return true;
  if (!stream_ || context_.now - stream_->GetLastArrivalTime() > kActiveStreamDuration)
    return false;
  const auto max_queue_bytes =
      static_cast<size_t>(stream_->GetPeakRate() * ToSeconds(kMaxSendQueueDuration));
  const bool is_queue_long =
      context_.io.GetSendQueueBytes() > std::max(max_queue_bytes, context_.GetMaxDatagramBytes());
  if (is_queue_long) wakeup.RequestWakeup(context_.now + kSendQueuePollInterval);
  return is_queue_long;
}

TimePoint GroupClient::GetContactTime() const {
  return stream_ ? std::max(announcement_time_, stream_->GetLastArrivalTime()) : announcement_time_;
}

Endpoint GroupClient::SelectRepairSource(std::optional<Endpoint> frame_source,
                                         uint32_t attempt_count, uint32_t datagram_count) {
  if (!IsSiblingRepairEnabled() || frame_source == server_ ||
      sibling_request_budget_ < datagram_count)
    return server_;
  const uint32_t sibling_attempt_count =
      std::min<uint32_t>(kSiblingAttemptCount, GetMemberList()->size() - 1);
  // After the first attempts the server and the siblings alternate, as either may be unreachable.
  if (attempt_count >= sibling_attempt_count && (attempt_count - sibling_attempt_count) % 2 == 0) {
    return server_;
  }
  sibling_request_budget_ -= datagram_count;
  const auto can_repair = [&](Endpoint member) {
    return member != context_.GetEndpoint() && !absl::c_linear_search(degraded_members_, member);
  };
  if (attempt_count == 0 && frame_source && can_repair(*frame_source)) return *frame_source;
  const std::vector<Endpoint>& members = *GetMemberList();
  const size_t first_index = context_.random() % members.size();
  for (size_t offset = 0; offset < members.size(); ++offset) {
    const Endpoint member = members[(first_index + offset) % members.size()];
    if (can_repair(member)) return member;
  }
  return server_;
}

bool GroupClient::IsSiblingRepairEnabled() const {
  return context_.options.repair_source == RepairSource::kSiblings && GetMemberList()->size() > 1;
}

}  // namespace flockfork
