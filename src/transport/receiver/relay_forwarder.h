#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "transport/congestion/uplink_monitor.h"
#include "transport/receiver/stream_receiver.h"
#include "transport/wire/member_list.h"

namespace flockfork {

// Forwards the frames for which this host is the relay to the other members, with their ciphertext
// unchanged. All relays serve the members in the same order and at the stream's rate, so each
// member receives an evenly spaced stream instead of bursts from many relays at once.
class RelayForwarder {
 public:
  explicit RelayForwarder(PeerContext& context) : context_(context), uplink_(context) {}

  // Takes every authentic datagram that has not been received before. `is_frame_complete` tells
  // whether the host now has all fragments of its frame.
  void AddDatagram(const InboundDatagram& datagram, const FragmentHeader& fragment,
                   bool is_frame_complete, const MemberList& member_list);
  void RunDueActions(Wakeup& wakeup);

  // The bytes that remain to be sent, counting each destination.
  size_t GetBacklogBytes() const { return backlog_bytes_; }

 private:
  // Datagrams of one frame, copied to one buffer so that one call sends them to a member.
  struct Job {
    HopHeader hop;
    TimePoint arrival_time;
    TimePoint deadline;  // For the frame's other fragments.
    MemberList member_list;
    size_t next_index = 0;
    ByteBuffer buffer;  // Each fragment is at the position for its index.
    size_t size_bytes = 0;
    std::vector<SealedDatagram> datagrams;
  };

  void QueueJob(Job job);
  // Returns the number of bytes sent.
  size_t SendCopy(const Job& job, size_t member_list_index);
  double GetForwardRate(const Job& job) const;

  PeerContext& context_;
  // By the first sequence number of the frame. They wait until the host's own losses have been
  // repaired, which would otherwise be losses of every member.
  absl::btree_map<Sequence, Job> open_jobs_;
  std::deque<Job> urgent_jobs_;
  std::deque<Job> bulk_jobs_;
  size_t backlog_bytes_ = 0;
  double stream_rate_ = 0;
  Pacer pacer_;
  UplinkMonitor uplink_;
};

}  // namespace flockfork
