#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "transport/congestion/uplink_monitor.h"
#include "transport/receiver/stream_receiver.h"
#include "transport/wire/roster.h"

namespace flockfork {

// Forwards the blocks for which this host is the relay to the other members, with their ciphertext
// unchanged. All relays serve the members in the same order and at the stream's rate, so each
// member receives an evenly spaced stream instead of bursts from many relays at once.
class RelayForwarder {
 public:
  explicit RelayForwarder(PeerContext& context) : context_(context), uplink_(context) {}

  // Takes every authentic datagram that has not been received before. `is_block_complete` tells
  // whether the host now has all fragments of its block.
  void AddDatagram(const InboundDatagram& datagram, const FragmentHeader& fragment,
                   bool is_block_complete, const Roster& roster);
  void Poll(Wakeup& wakeup);

  // The bytes that remain to be sent, counting each destination.
  size_t GetBacklogBytes() const { return backlog_bytes_; }

 private:
  // Datagrams of one block, copied to one buffer so that one call sends them to a member.
  struct Job {
    HopHeader hop;
    TimePoint arrival_time;
    TimePoint deadline;  // For the block's other fragments.
    Roster roster;
    size_t next_index = 0;
    ByteBuffer buffer;  // Each fragment is at the position for its index.
    size_t size_bytes = 0;
    std::vector<StoredDatagram> datagrams;
  };

  void QueueJob(Job job);
  // Returns the number of bytes sent.
  size_t SendCopy(const Job& job, size_t roster_index);
  double GetForwardRate(const Job& job) const;

  PeerContext& context_;
  // By the first sequence number of the block. They wait until the host's own losses have been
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
