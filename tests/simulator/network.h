#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "event_queue.h"
#include "transport/congestion/cross_traffic.h"
#include "transport/wire/datagram.h"

namespace flockfork::simulator {

struct LinkConfig {
  double GetUplinkRate() const { return uplink_bytes_per_second.value_or(bytes_per_second); }

  double bytes_per_second = 125e6;  // In each direction, unless the uplink has its own rate.
  std::optional<double> uplink_bytes_per_second;
  // A queue holds the larger of these two.
  Duration queue_limit = 30ms;
  size_t min_queue_bytes = 0;
  // One way: the sender's `delay` plus the receiver's `receive_delay`.
  Duration delay = 100us;
  Duration receive_delay{};
  double send_loss_fraction = 0;  // All receivers lose the same datagrams.
  // What a host sends is late by a random time of up to this, whatever the load, as it is behind a
  // tunnel that waits for a core.
  Duration max_send_jitter{};
  // Whether a batch that waits in the downlink's queue still counts as the sender's send queue. On
  // a Linux bridge that holds for unicast, and for multicast at one of the ports.
  bool is_queue_charged_to_sender = false;
  // Larger IP packets are dropped before this receiver, whatever MTU it reports.
  size_t path_mtu = SIZE_MAX;
  // The following apply independently at each receiver.
  double loss_fraction = 0;
  double mean_loss_burst_length = 1;
  double duplicate_fraction = 0;
  double reorder_fraction = 0;  // Of batches, which are held for up to 10 ms.
};

// A datagram inside a buffer that it shares with the rest of its batch.
struct SharedDatagram {
  std::shared_ptr<const Bytes> buffer;
  std::span<const std::byte> bytes;
};

// A switch with a full-duplex link and a drop-tail queue in each direction for each host.
class Network {
 public:
  using Receiver = std::function<void(size_t source, std::span<const SharedDatagram> datagrams,
                                      bool is_multicast)>;

  // One direction of a link.
  struct Queue {
    struct Entry {
      size_t size_bytes = 0;
      std::function<void()> handle_departure;
    };

    std::deque<Entry> entries;
    size_t size_bytes = 0;
    TimePoint idle_time;     // When the last departed batch has been transmitted.
    TimePoint service_time;  // Of the last scheduled ServeQueue.
  };

  struct Port {
    LinkConfig link;
    Receiver receive;
    bool is_connected = true;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    InterfaceCounters interface_counters;
    Queue uplink;
    Queue downlink;
    size_t charged_bytes = 0;  // In other hosts' downlink queues.
    size_t tcp_bytes = 0;      // In `uplink`. They belong to other sockets.
    Duration send_jitter{};
    TimePoint jitter_change_time;
    TimePoint last_departure_time;
    bool is_in_loss_burst = false;
  };

  Network(EventQueue& events, size_t host_count, const LinkConfig& link, uint64_t seed)
      : events_(events), ports_(host_count, Port{.link = link}), random_(seed) {}

  // The batch crosses the source's uplink once, and the downlink of each of `destinations`.
  void SendBatch(size_t source, std::span<const size_t> destinations, bool is_multicast,
                 std::span<const std::byte> bytes, size_t datagram_size);

  // Sends a TCP segment. `handle_feedback` runs when the sender would learn whether it has arrived.
  void SendSegment(size_t source, size_t destination, size_t size_bytes,
                   const std::function<void(bool is_delivered)>& handle_feedback);

  // What SIOCOUTQ would return on `host`.
  size_t GetSendQueueBytes(size_t host) const;
  Port& GetPort(size_t host) { return ports_[host]; }
  // Unlike an assignment to Port::link, this also applies to the transmissions in progress.
  void SetLink(size_t host, const LinkConfig& link);

 private:
  struct Batch {
    size_t source;
    bool is_multicast;
    Bytes bytes;
    size_t datagram_size;
    std::bitset<kMaxBatchDatagramCount> lost_datagrams;  // On the uplink.

    size_t GetWireBytes() const;
  };

  static double GetRate(const Port& port, const Queue& queue);
  size_t GetQueueBytes(const Port& port, const Queue& queue) const;
  // Returns false if `queue` is full.
  bool EnqueueBatch(Port& port, Queue& queue, Queue::Entry entry);
  void ServeQueue(Port& port, Queue& queue);
  void CrossSwitch(std::span<const size_t> destinations, const std::shared_ptr<const Batch>& batch);
  TimePoint AddSendJitter(Port& port, TimePoint departure_time);
  void EnterDownlink(size_t destination, const std::shared_ptr<const Batch>& batch,
                     bool is_charged);
  void DeliverBatch(size_t destination, const std::shared_ptr<const Batch>& batch);
  bool DrawLoss(Port& port);
  bool DrawBool(double probability);

  EventQueue& events_;
  std::vector<Port> ports_;
  std::mt19937_64 random_;
};

}  // namespace flockfork::simulator
