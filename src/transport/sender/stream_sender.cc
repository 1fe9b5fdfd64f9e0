#include "transport/sender/stream_sender.h"

#include <algorithm>

namespace flockfork {
namespace {

// A frame holds this much of the stream, which is what an urgent reply can wait behind.
constexpr Duration kFrameDuration = 1500us;
// A relay takes that time for each member, so large groups have smaller frames.
constexpr Duration kMaxRelayDuration = 96ms;
// On a link that is limited by CPU time, frames of several sends share their fixed cost.
constexpr Duration kLargeFrameDuration = 400us;
constexpr size_t kMinFrameBytes = 9 << 10;
// Prepared frames cover a scheduling delay of the workers of up to this long.
constexpr Duration kPipelineDuration = 16ms;
constexpr size_t kMinPipelineFrameCount = 6;
constexpr size_t kMaxPipelineFrameCount = 48;
constexpr double kMaxPipelineBytes = 6 << 20;
constexpr uint64_t kStartupBytes = 512 << 10;
constexpr Duration kBusyDuration = 50ms;
constexpr uint32_t kMaxRepairCountPerRequest = 4096;

}  // namespace

StreamSender::StreamSender(PeerContext& context, DatagramKind kind, Delegate& delegate)
    : context_(context),
      kind_(kind),
      delegate_(delegate),
      log_(DatagramCipher(context.config.secret, kind, context.io.GenerateSenderId())),
      flow_controller_(log_, context.options.queue_delay_target,
                       context.data_pages.GetSize() * kPageSize),
      repair_queue_(log_),
      pipeline_(context,
                [&delegate](const FrameOrder& order, const PageList& failed_pages) {
                  delegate.HandlePreparedFrame(order, failed_pages);
                }),
      uplink_(context) {}

void StreamSender::RunDueActions(Wakeup& wakeup) {
  FillPipeline();
  if (is_idle_) pacer_.ResumeAfterIdle(context_.now);
  if (cpu_wait_start_time_) {
    interval_.cpu_wait += context_.now - *std::exchange(cpu_wait_start_time_, std::nullopt);
  }
  if (!std::exchange(was_busy_, IsBusy())) interval_ = {.start_time = context_.now};
  while (SendNext(wakeup)) FillPipeline();
  is_idle_ = is_paused_ || (pipeline_.IsEmpty() && repair_queue_.IsEmpty());

  if (IsBusy() && wakeup.IsDue(interval_.start_time + flow_controller_.GetControlInterval())) {
    EndControlInterval();
  }
  flow_controller_.CheckRepairLoad(context_.now);
  ProbeLaggingMembers(wakeup);
}

void StreamSender::FillPipeline() {
  const double pipeline_bytes =
      std::min(flow_controller_.GetRate() * ToSeconds(kPipelineDuration), kMaxPipelineBytes);
  const size_t frame_count = std::clamp(static_cast<size_t>(pipeline_bytes) / GetFrameBytes(),
                                        kMinPipelineFrameCount, kMaxPipelineFrameCount);
  while (pipeline_.GetFrameCount(Priority::kBulk) < frame_count && delegate_.SubmitBulkFrame()) {
  }
}

bool StreamSender::SendNext(Wakeup& wakeup) {
  const double rate = flow_controller_.GetRate();
  const std::optional<Priority> priority = pipeline_.GetNextPriority();
  if (priority == Priority::kUrgent && flow_controller_.IsWindowOpen(/*is_urgent=*/true)) {
    const size_t sent_bytes = SendNextFrame();
    // The group's scheduler limits urgent frames. A single receiver's faults have no such limit,
    // and would starve the bulk data that ends them.
    if (kind_ == DatagramKind::kGroupStream) pacer_.ChargeBytes(sent_bytes, rate, context_.now);
    interval_.urgent_bytes += sent_bytes;
    return true;
  }
  if (is_paused_) return false;
  const bool has_frame = priority && flow_controller_.IsWindowOpen(/*is_urgent=*/false);
  if (!has_frame && repair_queue_.IsEmpty()) {
    if (!flow_controller_.IsWindowOpen(/*is_urgent=*/false)) {
      interval_.is_window_limited = true;
    } else if (pipeline_.GetFrameCount(Priority::kBulk) > 0 && wakeup.IsDue(pacer_.GetSendTime())) {
      cpu_wait_start_time_ = context_.now;
    }
    return false;
  }
  if (!wakeup.IsDue(pacer_.GetSendTime())) return false;

  if (kind_ == DatagramKind::kGroupStream)
    uplink_.SampleQueue(flow_controller_.GetSharedLinkRate());
  size_t sent_bytes = 0;
  // Repairs for one member must not starve the others of frames.
  const bool is_repair_due = !has_frame || 2 * interval_.repair_bytes <= interval_.paced_bytes;
  if (is_repair_due && !repair_queue_.IsEmpty()) {
    const Repair repair =
        repair_queue_.PopRepair(flow_controller_.GetHealthyStableSequence(), context_.now);
    // The requester may have used up its repair window, or been removed, since it asked.
    if (!repair.is_for_group && !flow_controller_.ShouldRepair(repair.requester)) {
      return true;
    }
    delegate_.SendRepair(repair);
    sent_bytes = GetTotalBytes(repair.datagrams);
    flow_controller_.RecordRepair(repair.requester, repair.frame->relay, sent_bytes);
    context_.counters.repair_bytes += sent_bytes;
    interval_.repair_bytes += sent_bytes;
  } else {
    sent_bytes = SendNextFrame();
    last_paced_time_ = context_.now;
  }
  uplink_.ChargePacer(pacer_, sent_bytes, rate);
  flow_controller_.GetRateController().HandleTransmission(sent_bytes, uplink_.IsFull(),
                                                          flow_controller_.GetControlInterval());
  interval_.paced_bytes += sent_bytes;
  return true;
}

size_t StreamSender::SendNextFrame() {
  const PreparedFrame prepared = pipeline_.PopFrame();
  const FrameOrder& order = prepared.order;
  SentFrame& frame =
      log_.Append(prepared.encoded,
                  ComputeBacklogBytes(order.encoding, order.pages.size(), prepared.encoded.size()),
                  max_datagram_bytes_, context_.now);
  TransportCounters& counters = context_.counters;
  (order.encoding == Encoding::kOffer ? counters.offered_pages : counters.sent_pages) +=
      order.pages.size();
  last_frame_time_ = context_.now;
  if (kind_ == DatagramKind::kGroupStream)
    context_.io.GetLinkUsage().uplink.RecordBytes(log_.GetStreamId(), prepared.encoded.size(),
                                                  context_.now);
  delegate_.SendFrame(prepared, frame);
  return GetTotalBytes(frame.datagrams);
}

void StreamSender::EndControlInterval() {
  const Duration duration = context_.now - interval_.start_time;
  flow_controller_.SetRelayDuration(GetRelayDuration());
  if (kind_ == DatagramKind::kGroupStream && cross_traffic_meter_.IsSampleDue(context_.now)) {
    cross_traffic_meter_.AddSample(context_.io.ReadInterfaceCounters(), context_.now);
    flow_controller_.SetCrossTraffic(cross_traffic_meter_.GetCrossTraffic());
  }
  // Urgent frames are not paced, so a queue that they cause says nothing about the rate. Those of a
  // unicast stream have no limit, however, and would keep a low rate from ever rising.
  if (interval_.paced_bytes >= interval_.urgent_bytes ||
      (kind_ == DatagramKind::kUnicastStream && interval_.paced_bytes > 0)) {
    const auto sent_bytes = static_cast<double>(interval_.paced_bytes + interval_.urgent_bytes);
    const Competition competition =
        kind_ == DatagramKind::kGroupStream
            ? context_.io.GetLinkUsage().uplink.GetCompetition(log_.GetStreamId(), context_.now)
            : Competition{};
    flow_controller_.UpdateRate(
        {.interval = duration,
         .sent_rate = sent_bytes / ToSeconds(duration),
         .received_rate =
             (sent_bytes - static_cast<double>(interval_.repair_bytes)) / ToSeconds(duration),
         .is_window_limited = interval_.is_window_limited,
         .competition = competition},
        context_.now);
    pipeline_.GetCompressionPolicy().RecordCpuWait(ToSeconds(interval_.cpu_wait) /
                                                   ToSeconds(duration));
  }
  interval_ = {.start_time = context_.now};
}

// A receiver detects a loss when a later datagram arrives. After the last one, a probe stands in.
void StreamSender::ProbeLaggingMembers(Wakeup& wakeup) {
  const auto& members = flow_controller_.GetMembers();
  const auto has_processed_stream = [&](const auto& entry) {
    return flow_controller_.HasProcessedStream(entry.second);
  };
  const Duration interval = GetFlightTime() + GetFeedbackInterval(members.size());
  if (std::ranges::all_of(members, has_processed_stream) ||
      !wakeup.IsDue(last_frame_time_ + interval) ||
      !wakeup.IsPeriodDue(next_probe_time_, interval)) {
    return;
  }
  proto::ControlMessage message;
  proto::StreamProbe& probe = *message.mutable_stream_probe();
  probe.set_stream_id(EncodeSenderId(log_.GetStreamId()));
  probe.set_end_sequence(log_.GetEndSequence());
  probe.set_is_unicast(kind_ == DatagramKind::kUnicastStream);
  for (const auto& entry : members) {
    if (!has_processed_stream(entry)) context_.SendMessage(entry.first, message);
  }
}

std::pair<Encoding, size_t> StreamSender::PlanDataFrame() {
  CompressionPolicy& policy = pipeline_.GetCompressionPolicy();
  const Encoding encoding = policy.SelectEncoding();
  return {encoding,
          std::min(GetFrameBytes() / policy.EstimatePageBytes(encoding), kMaxDataFramePageCount)};
}

void StreamSender::HandleFeedback(Endpoint receiver, const proto::StreamFeedback& feedback) {
  if (DecodeSenderId(feedback.stream_id()) != log_.GetStreamId()) return;
  flow_controller_.HandleFeedback(receiver, feedback, context_.now);
}

void StreamSender::HandleRepairRequest(Endpoint receiver, const proto::RepairRequest& request) {
  if (DecodeSenderId(request.stream_id()) != log_.GetStreamId() ||
      !flow_controller_.ShouldRepair(receiver)) {
    return;
  }
  // Receivers that ask their siblings first rarely ask the sender for a datagram that others have.
  const size_t member_count = flow_controller_.GetMembers().size();
  repair_queue_.SetGroupRequesterCount(std::max<size_t>(
      2, context_.options.repair_source == RepairSource::kSiblings ? 0 : member_count / 2));
  uint32_t remaining_count = kMaxRepairCountPerRequest;
  for (const proto::SequenceRange& range : request.ranges()) {
    for (uint32_t index = 0; index < range.count() && remaining_count > 0; ++index) {
      repair_queue_.AddRequest(range.first() + index, receiver, GetFlightTime(), context_.now);
      --remaining_count;
    }
  }
}

void StreamSender::RepairOverdueFrame(Endpoint receiver, Sequence sequence) {
  const SentFrame* frame = log_.FindFrame(sequence);
  // Larger frames are left to the probes. Relays and hosts that lack CPU can hold them for long.
  if (frame == nullptr || GetTotalBytes(frame->datagrams) >= 2 * kPageSize ||
      !flow_controller_.ShouldRepair(receiver) ||
      context_.now - frame->send_time < GetFlightTime()) {
    return;
  }
  for (sequence = frame->first_sequence; sequence < frame->GetEndSequence(); ++sequence) {
    repair_queue_.AddRequest(sequence, receiver, GetFlightTime(), context_.now);
  }
}

void StreamSender::TrimLog() {
  log_.DiscardDatagramsBefore(flow_controller_.GetStableSequence());
  repair_queue_.DiscardObsoleteRequests();
}

bool StreamSender::IsInStartupPhase() const {
  return kind_ == DatagramKind::kGroupStream && log_.GetEndOffset().wire_bytes < kStartupBytes;
}

bool StreamSender::IsBusy() const {
  return pipeline_.GetFrameCount(Priority::kBulk) + pipeline_.GetFrameCount(Priority::kFault) > 0 ||
         context_.now - last_paced_time_ < kBusyDuration;
}

// At most a whole number of segmented sends, which have the lowest cost per byte.
size_t StreamSender::GetFrameBytes() const {
  const size_t batch_bytes =
      kMaxBatchBytes / max_datagram_bytes_ * (max_datagram_bytes_ - kFragmentOverheadBytes);
  if (IsInStartupPhase()) return kMinFrameBytes;
  const size_t copy_count = is_relayed_ ? flow_controller_.GetMembers().size() : 1;
  // Smaller frames would cost receivers that are short of CPU time still more of it.
  const double rate = flow_controller_.GetSharedLinkRate();
  const double size_bytes = std::min(rate * ToSeconds(kFrameDuration),
                                     flow_controller_.GetLinkRate() * ToSeconds(kMaxRelayDuration) /
                                         static_cast<double>(copy_count));
  const size_t batch_count =
      is_relayed_ ? 1
                  : std::clamp<size_t>(
                        static_cast<size_t>(rate * ToSeconds(kLargeFrameDuration)) / batch_bytes, 1,
                        kMaxFrameBytes / kMaxBatchBytes);
  return std::clamp(static_cast<size_t>(size_bytes), kMinFrameBytes, batch_count * batch_bytes);
}

Duration StreamSender::GetRelayDuration() const {
  if (!is_relayed_) return {};
  return GetTransmissionTime(GetFrameBytes() * flow_controller_.GetMembers().size(),
                             flow_controller_.GetLinkRate());
}

Duration StreamSender::GetFlightTime() const {
  // A relay may have an earlier frame to finish.
  const bool is_recently_busy = IsBusy() || context_.now - last_paced_time_ < 2 * kMaxRelayDuration;
  const Duration relay_duration = is_recently_busy ? GetRelayDuration() : Duration{};
  return 2 * std::max(flow_controller_.GetFeedbackDelay(), relay_duration) + 10ms;
}

}  // namespace flockfork
