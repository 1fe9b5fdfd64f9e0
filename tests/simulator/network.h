#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "event_queue.h"
#include "transport/datagram.h"

namespace flockfork::simulator {

struct LinkConfig {
  double bytes_per_second = 125e6;  // In each direction.
  Duration queue_limit = 30ms;
  Duration delay = 100us;  // One way, between any two hosts.
  // What a host sends is late by a random time of up to this, whatever the load, as it is behind a
  // tunnel that waits for a core.
  Duration max_send_jitter{};
  // Whether multicast that waits in the downlink's queue still counts as the sender's send queue,
  // as it does for one port of a Linux bridge.
  bool is_queue_charged_to_sender = false;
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

  struct Port {
    LinkConfig link;
    Receiver receive;
    bool is_connected = true;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    TimePoint uplink_idle_time;
    TimePoint downlink_idle_time;
    // When the last multicast of this host leaves a queue that is charged to it.
    TimePoint charged_idle_time;
    double charged_bytes_per_second = 0;
    Duration send_jitter{};
    TimePoint jitter_change_time;
    TimePoint last_departure_time;
    bool is_in_loss_burst = false;
  };

  Network(EventQueue& events, size_t host_count, const LinkConfig& link, uint64_t seed)
      : events_(events), ports_(host_count, Port{.link = link}), random_(seed) {}

  // The batch crosses the source's uplink once, and the downlink of each of `destinations`.
  void Send(size_t source, std::span<const size_t> destinations, bool is_multicast,
            std::span<const std::byte> bytes, size_t datagram_size);

  // What SIOCOUTQ would return on `host`.
  size_t GetSendQueueBytes(size_t host) const;
  Port& GetPort(size_t host) { return ports_[host]; }

 private:
  struct Batch {
    size_t source;
    bool is_multicast;
    Bytes bytes;
    size_t datagram_size;

    size_t GetFrameBytes() const;
  };

  // Returns when `batch` leaves the queue, or std::nullopt if the queue is full.
  std::optional<TimePoint> Enqueue(const Batch& batch, const LinkConfig& link,
                                   TimePoint& idle_time);
  TimePoint AddSendJitter(Port& port, TimePoint departure_time);
  void EnterDownlink(size_t destination, const std::shared_ptr<const Batch>& batch);
  void Deliver(size_t destination, const std::shared_ptr<const Batch>& batch);
  bool DrawLoss(Port& port);
  bool Draw(double probability);

  EventQueue& events_;
  std::vector<Port> ports_;
  std::mt19937_64 random_;
};

}  // namespace flockfork::simulator
