#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "transport/congestion/stream_log.h"

namespace flockfork {

struct Repair {
  const SentFrame* frame = nullptr;
  std::span<const SealedDatagram> datagrams;
  Endpoint requester;
  // Whether so many receivers miss the datagrams that they should be sent to all.
  bool is_for_group = false;
};

// The retransmissions that receivers have asked the sender for, lowest sequence number first.
class RepairQueue {
 public:
  explicit RepairQueue(const StreamLog& log) : log_(log) {}

  // A datagram that this many receivers have asked for is sent to all.
  void SetGroupRequesterCount(size_t count) { group_requester_count_ = count; }

  // No effect if the log lacks `sequence`, or if it was sent to all less than `flight_time` ago.
  void AddRequest(Sequence sequence, Endpoint requester, Duration flight_time, TimePoint now);

  // Returns consecutive datagrams of one frame with the same destination. Those below
  // `priority_sequence` come last. The queue must not be empty.
  Repair PopRepair(Sequence priority_sequence, TimePoint now);

  // Must follow each StreamLog::DiscardDatagramsBefore.
  void DiscardObsoleteRequests();

  bool IsEmpty() const { return waiting_requesters_.empty(); }

 private:
  using Requesters = absl::InlinedVector<Endpoint, 2>;
  struct History {
    Requesters requesters;
    std::optional<TimePoint> group_send_time;
  };

  bool IsForGroup(Sequence sequence) const;

  const StreamLog& log_;
  size_t group_requester_count_ = 2;
  absl::btree_map<Sequence, Requesters> waiting_requesters_;
  absl::btree_map<Sequence, History> histories_;
};

}  // namespace flockfork
