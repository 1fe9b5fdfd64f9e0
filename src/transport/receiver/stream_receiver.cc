#include "transport/receiver/stream_receiver.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace flockfork {
namespace {

constexpr Duration kMinScanInterval = 1ms;
// A frame that this much of the stream has overtaken counts as lost, however late others have been.
// The sender's window would close before a later repair arrives.
constexpr size_t kMaxReorderingBytes = 16 << 20;
constexpr Duration kMaxReordering = 1s;
constexpr Duration kMaxEarlyArrival = 1s;
constexpr Duration kMinReorderingDecayTime = 500ms;
// The fragments of a frame travel back to back.
constexpr Duration kFragmentTimeout = 2ms;
// A sibling that lacks a datagram does not answer, so the first attempts must be short.
constexpr Duration kMaxRepairTimeout = 25ms;
constexpr Duration kMaxRetryInterval = 100ms;
constexpr int kMaxRangesPerRequest = 80;
// Bounds the burst with which siblings answer one scan.
constexpr size_t kMaxRequestedBytesPerScan = 128 << 10;
constexpr Duration kOtherRelayTimeout = 100ms;
constexpr Duration kAbandonTimeout = 3s;

}  // namespace

StreamReceiver::StreamReceiver(PeerContext& context, DatagramKind kind, const SenderId& stream_id,
                               Sequence start_sequence)
    : context_(context),
      cipher_(context.config.secret, kind, stream_id),
      start_sequence_(start_sequence),
      ordered_end_sequence_(start_sequence),
      gaps_(start_sequence),
      delay_sample_time_(context.now),
      reordering_(kind == DatagramKind::kGroupStream ? 10ms : 1ms),
      last_scan_time_(context.now),
      last_arrival_time_(context.now) {}

StreamReceiver::Result StreamReceiver::HandleDatagram(const InboundDatagram& datagram) {
  const auto fragment = FragmentHeader::Parse(DatagramCipher::GetPayload(datagram.bytes));
  const Sequence sequence = datagram.header.sequence;
  if (!fragment || fragment->index > sequence ||
      !IsInWindow(uint64_t{sequence} + fragment->count)) {
    ++context_.counters.malformed_datagrams;
    return {};
  }
  if (!gaps_.IsMissing(sequence)) return {.is_authentic = HandleDuplicate(datagram, *fragment)};
  const auto entry = OpenFragment(datagram, *fragment);
  if (entry == partial_frames_.end()) return {};
  CountArrival(datagram);
  CloseGap(datagram);
  has_unreported_change_ = true;
  last_arrival_time_ = context_.now;

  Result result{.is_authentic = true, .new_fragment = fragment};
  if (--entry->second.missing_count > 0) {
    AwaitFragments(datagram, fragment->index + 1 == fragment->count, entry->second);
  } else {
    result.completed_frame = std::move(entry->second.bytes);
    partial_frames_.erase(entry);
  }
  return result;
}

// A forged datagram writes only to the position of a missing fragment, and changes no other state.
StreamReceiver::FrameMap::iterator StreamReceiver::OpenFragment(const InboundDatagram& datagram,
                                                                const FragmentHeader& fragment) {
  const Sequence first_sequence = datagram.header.sequence - fragment.index;
  const auto [entry, is_new] = partial_frames_.try_emplace(first_sequence);
  PartialFrame& frame = entry->second;
  if (is_new) {
    frame = {.bytes = ByteBuffer(fragment.frame_bytes),
             .fragment_count = fragment.count,
             .missing_count = fragment.count};
    frame.bytes.Resize(fragment.frame_bytes);
  } else if (frame.bytes.size() != fragment.frame_bytes || frame.fragment_count != fragment.count) {
    ++context_.counters.malformed_datagrams;
    return partial_frames_.end();
  }
  if (!cipher_.OpenDatagram(
          datagram.bytes,
          std::span(frame.bytes).subspan(fragment.GetOffset(), fragment.GetLength()))) {
    ++context_.counters.forged_datagrams;
    if (is_new) partial_frames_.erase(entry);
    return partial_frames_.end();
  }
  if (is_new) {
    const TimePoint due_time = context_.now + kMaxEarlyArrival;
    gaps_.AddBoundary(first_sequence, due_time);
    gaps_.AddBoundary(first_sequence + fragment.count, due_time);
    next_scan_time_ = std::min(next_scan_time_, due_time);
  }
  return entry;
}

bool StreamReceiver::HandleDuplicate(const InboundDatagram& datagram,
                                     const FragmentHeader& fragment) {
  if (!cipher_.OpenDatagram(datagram.bytes, ByteBuffer(fragment.GetLength()).GetSpareBytes())) {
    ++context_.counters.forged_datagrams;
    return false;
  }
  CountArrival(datagram);
  ++context_.counters.replayed_datagrams;
  context_.counters.duplicate_bytes += datagram.bytes.size();
  duplicate_bytes_ += datagram.bytes.size();
  if (datagram.header.hop.IsRepair()) {
    // A second repair shows that the timeout expired before the first could arrive.
    repair_timeout_.AddSample(GetRepairTimeout());
  } else if (fragment.index == 0 && datagram.header.sequence >= start_sequence_) {
    // The original has arrived after its repair, so the request was premature.
    RecordReordering(reordering_ * 5 / 4 + 1ms);
  }
  return true;
}

void StreamReceiver::CountArrival(const InboundDatagram& datagram) {
  received_bytes_ += datagram.bytes.size();
  arrival_time_us_ = ToWireTime(datagram.arrival_time);
  peak_rate_meter_.RecordBytes(datagram.bytes.size(), context_.now);
}

void StreamReceiver::CloseGap(const InboundDatagram& datagram) {
  const HopHeader& hop = datagram.header.hop;
  const Gap gap = gaps_.Remove(datagram.header.sequence);
  if (!hop.IsRepair()) {
    RecordReordering(datagram.arrival_time - gap.due_time);
  } else if (gap.attempt_count == 1) {
    repair_timeout_.AddSample(datagram.arrival_time - gap.request_time);
  }
  if (hop.route == Route::kDeliver) {
    AdvanceOrderedEnd(datagram.header.sequence + 1);
  }
  // In the group stream, repairs and datagrams for this host as a relay have taken other paths.
  if (hop.route <= Route::kEarly || datagram.header.kind == DatagramKind::kUnicastStream) {
    delay_meter_.AddSample(hop.send_time_us, datagram.arrival_time);
    delay_sample_time_ = context_.now;
  } else if (!hop.IsRepair()) {
    relay_delay_meter_.AddSample(hop.send_time_us, datagram.arrival_time);
  }
}

void StreamReceiver::AwaitFragments(const InboundDatagram& datagram, bool is_last_fragment,
                                    PartialFrame& frame) {
  // A repair can overtake its frame, so only an original shows that the rest is overdue.
  if (datagram.header.hop.IsRepair()) return;
  frame.request_time = context_.now + (is_last_fragment ? Duration{} : kFragmentTimeout);
  if (!datagram.is_multicast) frame.source = datagram.source;
  next_scan_time_ = std::min(next_scan_time_, *frame.request_time);
}

void StreamReceiver::AdvanceOrderedEnd(Sequence sequence) {
  if (sequence <= ordered_end_sequence_) return;
  SequenceGaps::GapMap& gaps = gaps_.GetGaps();
  for (auto entry = gaps.upper_bound(ordered_end_sequence_);
       entry != gaps.end() && entry->first <= sequence; ++entry) {
    Gap& gap = entry->second;
    gap.due_time = std::min(gap.due_time, context_.now);
    next_scan_time_ = std::min(next_scan_time_, GetRequestTime(gap, nullptr));
  }
  ordered_end_sequence_ = sequence;
}

bool StreamReceiver::IsInWindow(uint64_t sequence) const {
  return sequence <= std::min<uint64_t>(uint64_t{gaps_.GetFirstMissing()} + kMaxWindowDatagramCount,
                                        std::numeric_limits<Sequence>::max());
}

void StreamReceiver::RecordReordering(Duration lateness) {
  const Duration limit =
      GetTransmissionTime(kMaxReorderingBytes, std::max(1.0, peak_rate_meter_.GetRate()));
  reordering_ = std::min({std::max(lateness, reordering_), limit, kMaxReordering});
}

void StreamReceiver::HandleProbe(Sequence end_sequence) {
  if (!IsInWindow(end_sequence)) return;
  gaps_.AddBoundary(end_sequence, context_.now);
  AdvanceOrderedEnd(end_sequence);
  // The sender has stopped and nothing is arriving, so what is missing is not merely late.
  if (std::exchange(probed_bytes_, received_bytes_) == received_bytes_) {
    next_scan_time_ = silent_probe_time_ = context_.now;
  }
  has_unreported_change_ = true;
  last_arrival_time_ = context_.now;
}

void StreamReceiver::RequestRepairs(RepairSourceSelector select_source, Wakeup& wakeup) {
  const TimePoint now = context_.now;
  SequenceGaps::GapMap& gaps = gaps_.GetGaps();
  if (gaps.empty() || now - last_arrival_time_ > kAbandonTimeout ||
      !wakeup.IsDue(std::max(next_scan_time_, last_scan_time_ + kMinScanInterval))) {
    return;
  }
  const double decay =
      std::min(0.1, ToSeconds(now - last_scan_time_) /
                        ToSeconds(std::max(kMinReorderingDecayTime, 8 * reordering_)));
  reordering_ -= FromSeconds(ToSeconds(reordering_) * decay);
  last_scan_time_ = now;
  next_scan_time_ = kNever;

  absl::btree_map<Endpoint, proto::ControlMessage> messages;
  Sequence remaining_count =
      std::min<size_t>(DivideRoundingUp(kMaxRequestedBytesPerScan, context_.GetMaxDatagramBytes()),
                       kMaxRangesPerRequest);
  for (auto entry = gaps.begin(); entry != gaps.end(); ++entry) {
    const Sequence first = entry->second.first;
    const PartialFrame* frame = FindPartialFrame(first);
    if (remaining_count > 0 && GetRequestTime(entry->second, frame) <= context_.input_time) {
      const Sequence count = std::min(entry->first - first, remaining_count);
      gaps_.SplitGap(first + count);
      entry = gaps.find(first + count);
      const Endpoint source = select_source(frame != nullptr ? frame->source : std::nullopt,
                                            entry->second.attempt_count, count);
      // If every attempt for a late frame were made, the sender's window would close first.
      const bool is_retry_slow = frame == nullptr && reordering_ / 2 > 2 * kMaxRepairTimeout;
      entry->second.attempt_count += is_retry_slow ? kSiblingAttemptCount : 1;
      proto::SequenceRange& range = *messages[source].mutable_repair_request()->add_ranges();
      range.set_first(first);
      range.set_count(count);
      entry->second.request_time = now;
      remaining_count -= count;
      context_.counters.repair_requests += count;
    }
    next_scan_time_ = std::min(next_scan_time_, GetRequestTime(entry->second, frame));
  }
  for (auto& [source, message] : messages) {
    message.mutable_repair_request()->set_stream_id(EncodeSenderId(GetStreamId()));
    context_.SendMessage(source, message);
  }
  wakeup.RequestWakeup(std::max(next_scan_time_, now + kMinScanInterval));
}

const StreamReceiver::PartialFrame* StreamReceiver::FindPartialFrame(Sequence sequence) const {
  auto entry = partial_frames_.upper_bound(sequence);
  if (entry == partial_frames_.begin()) return nullptr;
  --entry;
  return sequence - entry->first < entry->second.fragment_count ? &entry->second : nullptr;
}

TimePoint StreamReceiver::GetRequestTime(const Gap& gap, const PartialFrame* frame) const {
  if (std::max(gap.due_time, gap.request_time) < silent_probe_time_) return silent_probe_time_;
  const std::optional<TimePoint> fragment_time =
      frame != nullptr ? frame->request_time : std::nullopt;
  if (gap.attempt_count == 0) {
    return fragment_time.value_or(gap.due_time + reordering_ * 5 / 4 + kFragmentTimeout);
  }
  // A frame of which no original has arrived may be waiting in a relay that lacks CPU.
  const Duration timeout =
      std::max(GetRepairTimeout(), fragment_time ? Duration{} : reordering_ / 2);
  const Duration backoff = GetRepairTimeout() * (1 << std::min(gap.attempt_count / 2, 8U));
  return gap.request_time + std::max(timeout, std::min(backoff, kMaxRetryInterval));
}

Duration StreamReceiver::GetRepairTimeout() const {
  return std::min(repair_timeout_.GetTimeout(0), kMaxRepairTimeout);
}

bool StreamReceiver::IsFeedbackDue(uint64_t backlog_bytes, Duration interval,
                                   Wakeup& wakeup) const {
  return (has_unreported_change_ || backlog_bytes != reported_backlog_bytes_) &&
         wakeup.IsDue(feedback_time_ + interval);
}

void StreamReceiver::WriteFeedback(uint64_t backlog_bytes, proto::StreamFeedback& feedback) {
  WritePosition(feedback);
  const auto relay_delay_us = relay_delay_meter_.TakeMinDelayUs();
  if (const auto delay_us = delay_meter_.TakeMinDelayUs()) {
    feedback.set_queue_delay_us(*delay_us);
    feedback.set_echo_time_us(delay_meter_.GetEchoTimeUs(context_.now));
  } else if (relay_delay_us && context_.now - delay_sample_time_ > kOtherRelayTimeout) {
    feedback.set_queue_delay_us(*relay_delay_us);
    feedback.set_echo_time_us(relay_delay_meter_.GetEchoTimeUs(context_.now));
  }
  feedback.set_received_bytes(received_bytes_);
  feedback.set_duplicate_bytes(duplicate_bytes_);
  feedback.set_arrival_time_us(arrival_time_us_);
  feedback.set_backlog_bytes(backlog_bytes);
  has_unreported_change_ = false;
  reported_backlog_bytes_ = backlog_bytes;
  feedback_time_ = context_.now;
}

void StreamReceiver::WritePosition(proto::StreamFeedback& feedback) const {
  feedback.set_stream_id(EncodeSenderId(GetStreamId()));
  feedback.set_start_sequence(start_sequence_);
  feedback.set_cumulative_sequence(gaps_.GetFirstMissing());
  feedback.set_end_sequence(std::max(ordered_end_sequence_, gaps_.GetFirstMissing()));
}

}  // namespace flockfork
