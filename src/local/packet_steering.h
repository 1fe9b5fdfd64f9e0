#pragma once

#include "base/status.h"
#include "local/network.h"

namespace flockfork {

// Makes `cpu_count` CPUs share the receive processing of `hosts`, with each host on one of them.
//
// Otherwise the sender's CPU runs the network stack of every multicast receiver, which no real
// network asks of it. With 64 receivers that limits a sender to a fifth of the rate; more than
// about 8 CPUs lose the gain to inter-processor interrupts. See journal/local-pool.md.
absl::Status SteerReceivedPackets(const PoolNetwork& network, const std::vector<Node>& hosts,
                                  int cpu_count);

}  // namespace flockfork
