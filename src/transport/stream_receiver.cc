#include "transport/stream_receiver.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

// Above the datagram count of the sender's window.
constexpr Sequence kMaxWindowDatagramCount = 1 << 17;
constexpr Duration kMinScanInterval = 1ms;
constexpr Duration kMaxReordering = 1s;
constexpr Duration kMaxEarlyArrival = 1s;
constexpr Duration kMinReorderingDecayTime = 500ms;
// The fragments of a block travel back to back.
constexpr Duration kFragmentTimeout = 2ms;
// A sibling that lacks a datagram does not answer, so the first attempts must be short.
constexpr Duration kMaxRepairTimeout = 25ms;
constexpr int kMaxRangesPerRequest = 80;
// Bounds the burst with which siblings answer one scan.
constexpr size_t kMaxRequestedBytesPerScan = 128 << 10;
constexpr Duration kAbandonTimeout = 3s;

void AddSequence(Sequence sequence, proto::RepairRequest& request) {
  auto& ranges = *request.mutable_ranges();
  if (ranges.empty() || ranges.rbegin()->first() + ranges.rbegin()->count() != sequence) {
    ranges.Add()->set_first(sequence);
  }
  ranges.rbegin()->set_count(ranges.rbegin()->count() + 1);
}

}  // namespace

StreamReceiver::StreamReceiver(PeerContext& context, DatagramKind kind, const SenderId& stream_id,
                               Sequence start_sequence)
    : context_(context),
      cipher_(context.config.secret, kind, stream_id),
      start_sequence_(start_sequence),
      end_sequence_(start_sequence),
      ordered_end_sequence_(start_sequence),
      reordering_(kind == DatagramKind::kGroupStream ? 10ms : 1ms),
      last_scan_time_(context.now),
      last_arrival_time_(context.now) {}

StreamReceiver::Result StreamReceiver::HandleDatagram(const InboundDatagram& datagram) {
  TransportCounters& counters = context_.counters;
  if (!cipher_.Open(datagram.stored.bytes, plaintext_)) {
    ++counters.forged_datagrams;
    return {};
  }
  const auto fragment = FragmentHeader::Parse(plaintext_);
  const Sequence sequence = datagram.header.sequence;
  if (!fragment || fragment->index > sequence ||
      sequence >= uint64_t{GetCumulativeSequence()} + kMaxWindowDatagramCount) {
    ++counters.malformed_datagrams;
    return {};
  }
  received_bytes_ += datagram.stored.bytes.size();
  arrival_time_us_ = ToWireTime(datagram.arrival_time);
  if (!RecordArrival(datagram, *fragment)) {
    ++counters.replayed_datagrams;
    counters.duplicate_bytes += datagram.stored.bytes.size();
    return {.is_authentic = true};
  }
  has_news_ = true;
  last_arrival_time_ = context_.now;
  return {.is_authentic = true,
          .new_fragment = fragment,
          .completed_block = AddFragment(datagram, *fragment)};
}

bool StreamReceiver::RecordArrival(const InboundDatagram& datagram,
                                   const FragmentHeader& fragment) {
  const HopHeader& hop = datagram.header.hop;
  const Sequence sequence = datagram.header.sequence;
  if (sequence >= end_sequence_) {
    AddGaps(sequence);
    end_sequence_ = sequence + 1;
  } else if (const auto gap = gaps_.find(sequence); gap == gaps_.end()) {
    // A second repair shows that the timeout expired before the first could arrive.
    if (hop.IsRepair()) repair_timeout_.AddSample(GetRepairTimeout());
    // The original has arrived after its repair, so the request was premature.
    if (!hop.IsRepair() && fragment.index == 0 && sequence >= start_sequence_) {
      RecordReordering(reordering_ * 5 / 4 + 1ms);
    }
    return false;
  } else {
    if (!hop.IsRepair()) {
      RecordReordering(datagram.arrival_time - gap->second.due_time);
    } else if (gap->second.attempt_count == 1) {
      repair_timeout_.AddSample(datagram.arrival_time - gap->second.request_time);
    }
    gaps_.erase(gap);
  }
  if (hop.route == Route::kDeliver) AdvanceOrderedEnd(sequence + 1);
  // In the group stream, repairs and datagrams for this host as a relay have taken other paths.
  if (hop.route <= Route::kEarly || datagram.header.kind == DatagramKind::kUnicastStream)
    delay_meter_.AddSample(hop.send_time_us, datagram.arrival_time);
  return true;
}

void StreamReceiver::AddGaps(Sequence sequence) {
  const TimePoint due_time = context_.now + kMaxEarlyArrival;
  for (; end_sequence_ < sequence; ++end_sequence_) {
    gaps_.emplace_hint(gaps_.end(), end_sequence_, Gap{.due_time = due_time});
    next_scan_time_ = std::min(next_scan_time_, due_time);
  }
}

void StreamReceiver::AdvanceOrderedEnd(Sequence sequence) {
  if (sequence <= ordered_end_sequence_) return;
  for (auto gap = gaps_.lower_bound(ordered_end_sequence_);
       gap != gaps_.end() && gap->first < sequence; ++gap) {
    gap->second.due_time = std::min(gap->second.due_time, context_.now);
    next_scan_time_ = std::min(next_scan_time_, GetRequestTime(gap->second, nullptr));
  }
  ordered_end_sequence_ = sequence;
}

Sequence StreamReceiver::GetCumulativeSequence() const {
  return gaps_.empty() ? end_sequence_ : gaps_.begin()->first;
}

void StreamReceiver::RecordReordering(Duration lateness) {
  reordering_ = std::clamp(lateness, reordering_, kMaxReordering);
}

std::optional<Bytes> StreamReceiver::AddFragment(const InboundDatagram& datagram,
                                                 const FragmentHeader& fragment) {
  const auto [entry, is_first] =
      partial_blocks_.try_emplace(datagram.header.sequence - fragment.index);
  PartialBlock& block = entry->second;
  if (is_first) {
    block = {.bytes = Bytes(fragment.block_bytes),
             .fragment_count = fragment.count,
             .missing_count = fragment.count};
  } else if (block.bytes.size() != fragment.block_bytes || block.fragment_count != fragment.count) {
    ++context_.counters.malformed_datagrams;
    return std::nullopt;
  }
  std::memcpy(&block.bytes[fragment.GetOffset()], &plaintext_[FragmentHeader::kSize],
              fragment.GetLength());
  if (--block.missing_count == 0) return std::move(partial_blocks_.extract(entry).mapped().bytes);

  // A relay's repair can overtake its block, so only an original shows that the rest is overdue.
  if (datagram.header.hop.IsRepair()) return std::nullopt;
  block.request_time =
      context_.now + kFragmentTimeout +
      (datagram.header.hop.is_block_incomplete ? 3 * GetRepairTimeout() : Duration{});
  if (!datagram.is_multicast) block.source = datagram.source;
  next_scan_time_ = std::min(next_scan_time_, context_.now + kFragmentTimeout);
  return std::nullopt;
}

void StreamReceiver::HandleProbe(Sequence end_sequence) {
  if (end_sequence > uint64_t{GetCumulativeSequence()} + kMaxWindowDatagramCount) return;
  AddGaps(end_sequence);
  AdvanceOrderedEnd(end_sequence);
  has_news_ = true;
  last_arrival_time_ = context_.now;
}

void StreamReceiver::RequestRepairs(RepairSourceSelector select_source, Wakeup& wakeup) {
  const TimePoint now = context_.now;
  if ((gaps_.empty() && partial_blocks_.empty()) || now - last_arrival_time_ > kAbandonTimeout ||
      !wakeup.IsDue(std::max(next_scan_time_, last_scan_time_ + kMinScanInterval))) {
    return;
  }
  const double decay =
      std::min(0.1, ToSeconds(now - last_scan_time_) /
                        ToSeconds(std::max(kMinReorderingDecayTime, 8 * reordering_)));
  reordering_ -= FromSeconds(ToSeconds(reordering_) * decay);
  last_scan_time_ = now;
  next_scan_time_ = kNever;
  if (!partial_blocks_.empty()) {
    const auto& [first_sequence, last_block] = *partial_blocks_.rbegin();
    AddGaps(first_sequence + last_block.fragment_count);
  }

  absl::btree_map<Endpoint, proto::ControlMessage> messages;
  size_t remaining_count =
      std::min<size_t>(DivideRoundingUp(kMaxRequestedBytesPerScan, context_.GetMaxDatagramBytes()),
                       kMaxRangesPerRequest);
  for (auto& [sequence, gap] : gaps_) {
    const PartialBlock* block = FindPartialBlock(sequence);
    if (remaining_count > 0 && GetRequestTime(gap, block) <= now) {
      const Endpoint source =
          select_source(block != nullptr ? block->source : std::nullopt, gap.attempt_count++);
      AddSequence(sequence, *messages[source].mutable_repair_request());
      gap.request_time = now;
      --remaining_count;
      ++context_.counters.repair_requests;
    }
    next_scan_time_ = std::min(next_scan_time_, GetRequestTime(gap, block));
  }
  for (auto& [source, message] : messages) {
    message.mutable_repair_request()->set_stream_id(EncodeSenderId(GetStreamId()));
    context_.SendMessage(source, message);
  }
  wakeup.Request(std::max(next_scan_time_, now + kMinScanInterval));
}

const StreamReceiver::PartialBlock* StreamReceiver::FindPartialBlock(Sequence sequence) const {
  auto entry = partial_blocks_.upper_bound(sequence);
  if (entry == partial_blocks_.begin()) return nullptr;
  --entry;
  return sequence - entry->first < entry->second.fragment_count ? &entry->second : nullptr;
}

TimePoint StreamReceiver::GetRequestTime(const Gap& gap, const PartialBlock* block) const {
  if (gap.attempt_count > 0) {
    // A block of which nothing has arrived may be waiting in a relay that lacks CPU.
    const Duration timeout =
        std::max(GetRepairTimeout(), block == nullptr ? reordering_ / 2 : Duration{});
    return gap.request_time + timeout * (1 + gap.attempt_count / 4);
  }
  if (block != nullptr && block->request_time) return *block->request_time;
  return gap.due_time + reordering_ * 5 / 4 + kFragmentTimeout;
}

Duration StreamReceiver::GetRepairTimeout() const {
  return std::min(repair_timeout_.GetTimeout(0), kMaxRepairTimeout);
}

bool StreamReceiver::IsFeedbackDue(uint64_t backlog_bytes, Duration interval,
                                   Wakeup& wakeup) const {
  return (has_news_ || backlog_bytes != reported_backlog_bytes_) &&
         wakeup.IsDue(feedback_time_ + interval);
}

void StreamReceiver::WriteFeedback(uint64_t backlog_bytes, proto::StreamFeedback& feedback) {
  WritePosition(feedback);
  if (const auto delay_us = delay_meter_.TakeMinDelayUs()) {
    feedback.set_queue_delay_us(*delay_us);
    feedback.set_echo_time_us(delay_meter_.GetEchoTimeUs(context_.now));
  }
  feedback.set_received_bytes(received_bytes_);
  feedback.set_arrival_time_us(arrival_time_us_);
  feedback.set_backlog_bytes(backlog_bytes);
  has_news_ = false;
  reported_backlog_bytes_ = backlog_bytes;
  feedback_time_ = context_.now;
}

void StreamReceiver::WritePosition(proto::StreamFeedback& feedback) const {
  feedback.set_stream_id(EncodeSenderId(GetStreamId()));
  feedback.set_start_sequence(start_sequence_);
  feedback.set_cumulative_sequence(GetCumulativeSequence());
  feedback.set_end_sequence(std::max(ordered_end_sequence_, GetCumulativeSequence()));
}

}  // namespace flockfork
