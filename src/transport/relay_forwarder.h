#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "transport/roster.h"
#include "transport/stream_receiver.h"

namespace flockfork {

// Forwards the blocks for which this host is the relay to the other members, with their ciphertext
// unchanged. All relays serve the members in the same order and at the stream's rate, so each
// member receives an evenly spaced stream instead of bursts from many relays at once.
class RelayForwarder {
 public:
  explicit RelayForwarder(PeerContext& context) : context_(context) {}

  // Takes an authentic datagram that has not been received before.
  void AddDatagram(const InboundDatagram& datagram, const FragmentHeader& fragment,
                   const Roster& roster);
  void Poll(Wakeup& wakeup);

  // The bytes that remain to be sent, counting each destination.
  size_t GetBacklogBytes() const { return backlog_bytes_; }

 private:
  // Datagrams of one block, copied to one buffer so that one call sends them to a member.
  struct Job {
    Sequence block_sequence = 0;
    size_t fragment_count = 0;
    HopHeader hop;
    TimePoint arrival_time;
    Roster roster;
    size_t next_index = 0;
    ByteBuffer buffer;
    std::vector<StoredDatagram> datagrams;
  };

  void QueueOpenJob();
  // Returns the number of bytes sent.
  size_t SendCopy(const Job& job, size_t roster_index);
  double GetForwardRate(const Job& job) const;

  PeerContext& context_;
  std::optional<Job> open_job_;
  TimePoint open_job_deadline_;
  std::deque<Job> urgent_jobs_;
  std::deque<Job> bulk_jobs_;
  size_t backlog_bytes_ = 0;
  double stream_rate_ = 0;
  Pacer pacer_;
};

}  // namespace flockfork
