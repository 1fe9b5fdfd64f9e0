#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "transport/congestion/queue_delay_meter.h"
#include "transport/peer_context.h"
#include "transport/receiver/sequence_gaps.h"
#include "transport/timing.h"
#include "transport/wire/fragment.h"

namespace flockfork {

// How many siblings are asked for a datagram before the server is.
inline constexpr uint32_t kSiblingAttemptCount = 3;

// A datagram as it came from the network. Nothing in it has been authenticated.
struct InboundDatagram {
  DatagramHeader header;
  std::span<const std::byte> bytes;  // Valid during the call that is given the datagram.
  Endpoint source;
  TimePoint arrival_time;
  bool is_multicast = false;
};

// Receives one stream: authenticates its datagrams, reassembles frames, detects losses and requests
// their repair. Frames are delivered as soon as they are complete, in any order.
class StreamReceiver {
 public:
  struct Result {
    bool is_authentic = false;
    std::optional<FragmentHeader> new_fragment;  // Absent for a duplicate.
    std::optional<ByteBuffer> completed_frame;
  };

  // Given the host from which the rest of their frame came, if any did, and the number of earlier
  // requests, returns the host to ask for `datagram_count` consecutive datagrams.
  using RepairSourceSelector = absl::FunctionRef<Endpoint(
      std::optional<Endpoint> frame_source, uint32_t attempt_count, uint32_t datagram_count)>;

  StreamReceiver(PeerContext& context, DatagramKind kind, const SenderId& stream_id,
                 Sequence start_sequence);

  Result HandleDatagram(const InboundDatagram& datagram);
  void HandleProbe(Sequence end_sequence);
  // Reports that an original can be overtaken by `lateness`. The allowance decays.
  void RecordReordering(Duration lateness);
  void RequestRepairs(RepairSourceSelector select_source, Wakeup& wakeup);

  // Whether there is news for the sender, and `interval` has passed since the last feedback.
  bool IsFeedbackDue(uint64_t backlog_bytes, Duration interval, Wakeup& wakeup) const;
  void WriteFeedback(uint64_t backlog_bytes, proto::StreamFeedback& feedback);
  // Writes only the stream ID and the sequence numbers.
  void WritePosition(proto::StreamFeedback& feedback) const;

  const SenderId& GetStreamId() const { return cipher_.GetSenderId(); }
  Sequence GetStartSequence() const { return start_sequence_; }
  // In bytes per second.
  double GetPeakRate() const { return peak_rate_meter_.GetRate(); }
  TimePoint GetLastArrivalTime() const { return last_arrival_time_; }

 private:
  struct PartialFrame {
    ByteBuffer bytes;
    uint32_t fragment_count = 0;
    uint32_t missing_count = 0;
    std::optional<Endpoint> source;
    // When to request its missing fragments. Absent until an original one has arrived.
    std::optional<TimePoint> request_time;
  };

  using FrameMap = absl::btree_map<Sequence, PartialFrame>;  // By first sequence number.

  // Decrypts a missing fragment into its frame. Returns the end of the map if it is invalid.
  FrameMap::iterator OpenFragment(const InboundDatagram& datagram, const FragmentHeader& fragment);
  // Returns whether `datagram` is authentic.
  bool HandleDuplicate(const InboundDatagram& datagram, const FragmentHeader& fragment);
  void CountArrival(const InboundDatagram& datagram);
  void CloseGap(const InboundDatagram& datagram);
  void AwaitFragments(const InboundDatagram& datagram, bool is_last_fragment, PartialFrame& frame);
  // Marks the missing datagrams below `sequence` as due now.
  void AdvanceOrderedEnd(Sequence sequence);
  bool IsInWindow(uint64_t sequence) const;
  const PartialFrame* FindPartialFrame(Sequence sequence) const;
  TimePoint GetRequestTime(const Gap& gap, const PartialFrame* frame) const;

  Duration GetRepairTimeout() const;

  PeerContext& context_;
  DatagramCipher cipher_;
  Sequence start_sequence_;
  Sequence ordered_end_sequence_;  // The end of the datagrams that did not come early.
  // No range crosses the boundary of a partial frame.
  SequenceGaps gaps_;
  FrameMap partial_frames_;

  QueueDelayMeter delay_meter_;
  // For the datagrams that this host is to forward. It counts only while the host is the only
  // relay.
  QueueDelayMeter relay_delay_meter_;
  TimePoint delay_sample_time_;  // Of `delay_meter_`.
  // By how much an original has recently been overtaken. Relays reorder whole frames.
  Duration reordering_;
  TimeoutEstimator repair_timeout_{5ms, 4ms};
  TimePoint next_scan_time_;
  TimePoint last_scan_time_;
  TimePoint silent_probe_time_;  // Of the last probe that followed another without an arrival.
  TimePoint last_arrival_time_;

  PeakRateMeter peak_rate_meter_;
  uint64_t received_bytes_ = 0;
  uint64_t probed_bytes_ = 0;  // `received_bytes_` at the last probe.
  uint64_t duplicate_bytes_ = 0;
  uint32_t arrival_time_us_ = 0;
  bool has_unreported_change_ = false;
  uint64_t reported_backlog_bytes_ = 0;
  TimePoint feedback_time_;
};

}  // namespace flockfork
