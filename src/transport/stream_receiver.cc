#include "transport/stream_receiver.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

// Above the datagram count of the sender's window.
constexpr Sequence kMaxWindowDatagramCount = 1 << 17;
constexpr Duration kMinScanInterval = 1ms;
constexpr Duration kMaxReordering = 200ms;
constexpr double kReorderingDecaySeconds = 1.0;
// The fragments of a block travel back to back.
constexpr Duration kFragmentTimeout = 2ms;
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
      reordering_(kind == DatagramKind::kGroupStream ? 20ms : 1ms),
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
  const Sequence oldest_sequence = gaps_.empty() ? end_sequence_ : gaps_.begin()->first;
  if (!fragment || fragment->index > sequence ||
      sequence >= uint64_t{oldest_sequence} + kMaxWindowDatagramCount) {
    ++counters.malformed_datagrams;
    return {};
  }
  if (!RecordArrival(datagram)) {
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

bool StreamReceiver::RecordArrival(const InboundDatagram& datagram) {
  const HopHeader& hop = datagram.header.hop;
  const Sequence sequence = datagram.header.sequence;
  const bool is_original = hop.route != Route::kRepair;
  if (sequence >= end_sequence_) {
    AddGaps(sequence);
    end_sequence_ = sequence + 1;
  } else if (const auto gap = gaps_.find(sequence); gap == gaps_.end()) {
    // The original has arrived after its repair, so the request was premature.
    if (is_original && sequence >= start_sequence_) RecordReordering(reordering_ + 100us);
    return false;
  } else {
    if (is_original && gap->second.attempt_count == 0) {
      RecordReordering(datagram.arrival_time - gap->second.detection_time);
    } else if (!is_original && gap->second.attempt_count == 1) {
      repair_timeout_.AddSample(datagram.arrival_time - gap->second.request_time);
    }
    if (!is_original) ++lost_count_;
    gaps_.erase(gap);
  }
  if (is_original) ++received_count_;
  // A datagram for this host as a relay has crossed one link less than the others.
  if (hop.route == Route::kDeliver) delay_meter_.AddSample(hop.send_time_us, datagram.arrival_time);
  return true;
}

void StreamReceiver::AddGaps(Sequence sequence) {
  if (end_sequence_ < sequence) next_scan_time_ = std::min(next_scan_time_, context_.now + 2ms);
  for (; end_sequence_ < sequence; ++end_sequence_) {
    gaps_.emplace_hint(gaps_.end(), end_sequence_, Gap{.detection_time = context_.now});
  }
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

  block.last_arrival_time = context_.now;
  if (datagram.header.hop.route != Route::kRepair && !datagram.is_multicast) {
    block.source = datagram.source;
  }
  next_scan_time_ = std::min(next_scan_time_, context_.now + kFragmentTimeout);
  return std::nullopt;
}

void StreamReceiver::HandleProbe(Sequence end_sequence) {
  const Sequence oldest_sequence = gaps_.empty() ? end_sequence_ : gaps_.begin()->first;
  if (end_sequence > uint64_t{oldest_sequence} + kMaxWindowDatagramCount) return;
  AddGaps(end_sequence);
  has_news_ = true;
  last_arrival_time_ = context_.now;
}

void StreamReceiver::RequestRepairs(RepairSourceSelector select_source, Wakeup& wakeup) {
  const TimePoint now = context_.now;
  if ((gaps_.empty() && partial_blocks_.empty()) || now - last_arrival_time_ > kAbandonTimeout ||
      !wakeup.IsDue(std::max(next_scan_time_, last_scan_time_ + kMinScanInterval))) {
    return;
  }
  const double decay = std::min(0.1, ToSeconds(now - last_scan_time_) / kReorderingDecaySeconds);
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
    return gap.request_time + repair_timeout_.GetTimeout(gap.attempt_count / 3);
  }
  if (block != nullptr) return block->last_arrival_time + kFragmentTimeout;
  return gap.detection_time + reordering_ * 5 / 4 + kFragmentTimeout;
}

bool StreamReceiver::IsFeedbackDue(uint64_t backlog_bytes, Duration interval,
                                   Wakeup& wakeup) const {
  return (has_news_ || backlog_bytes != reported_backlog_bytes_) &&
         wakeup.IsDue(feedback_time_ + interval);
}

void StreamReceiver::WriteFeedback(uint64_t backlog_bytes, proto::StreamFeedback& feedback) {
  WritePosition(feedback);
  if (const auto delay_us = delay_meter_.TakeMinDelayUs()) feedback.set_queue_delay_us(*delay_us);
  feedback.set_received_count(received_count_);
  feedback.set_lost_count(lost_count_);
  feedback.set_backlog_bytes(backlog_bytes);
  has_news_ = false;
  reported_backlog_bytes_ = backlog_bytes;
  feedback_time_ = context_.now;
}

void StreamReceiver::WritePosition(proto::StreamFeedback& feedback) const {
  feedback.set_stream_id(EncodeSenderId(GetStreamId()));
  feedback.set_start_sequence(start_sequence_);
  feedback.set_cumulative_sequence(gaps_.empty() ? end_sequence_ : gaps_.begin()->first);
  feedback.set_end_sequence(end_sequence_);
}

}  // namespace flockfork
