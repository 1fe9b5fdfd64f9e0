#pragma once

#include <cstdint>

#include "base/time.h"
#include "transport/peer_group.h"

namespace flockfork {

enum class FanOut {
  kAuto,       // Multicast while every member receives the server's probes, otherwise the relay.
  kMulticast,  // Always IP multicast.
  kRelay,      // Always the striped relay. No multicast datagram is sent.
  // The server sends every receiver its own copy. Off by default, because N receivers take N times
  // as long; it is the baseline of journal/page-fan-out.md.
  kUnicast,
};

enum class RepairSource {
  kSiblings,
  // Saves each receiver a retransmission buffer of up to 16 MiB. Off by default, because the
  // server's traffic grows with receivers times loss; usable with few receivers or no loss. See
  // journal/page-repair.md.
  kServer,
};

enum class Compression { kAdaptive, kOff, kLz4, kZstd };

struct TransportOptions {
  // The local address, which also selects the multicast interface. Port 0 selects a free port.
  Endpoint endpoint;
  // The destination port of multicast datagrams. Equal on all hosts of a pool.
  uint16_t multicast_port = 7479;
  // The largest IP packet in bytes, at least 1280. 0 selects the MTU of the interface.
  uint32_t mtu = 0;
  FanOut fan_out = FanOut::kAuto;
  RepairSource repair_source = RepairSource::kSiblings;
  // kLz4 and kZstd force one codec, for measurements. See journal/page-compression.md.
  Compression compression = Compression::kAdaptive;
  // Prefetch by fault density.
  bool is_prefetch_enabled = true;
  // Send the pages that a clone needs to return from ff_fork before it faults on them.
  bool is_startup_push_enabled = true;
  // The queueing delay that bulk data may cause at 1 Gbit/s. It bounds the added fault latency.
  Duration queue_delay_target = 800us;
};

}  // namespace flockfork
