// The network of a local pool: one bridge in a namespace of its own, and a veth pair per node.
//
//   node namespace                switch namespace
//   eth0 ───────────────────────── port named after the node ── br0 (gateway, IGMP querier)
//
// Nothing leads out of these namespaces. journal/local-pool.md gives the reasons for the design.
#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "local/network_namespace.h"
#include "local/pool_layout.h"

namespace flockfork {

struct PoolNetwork {
  NetworkNamespace switch_namespace;
  std::vector<NetworkNamespace> node_namespaces;  // Indexed by Node::index.
};

// Creates the network, with every link uncapped and free of loss.
absl::StatusOr<PoolNetwork> CreateNetwork(const std::vector<Node>& nodes, int mtu);

// Makes the switch drop all multicast, as most clouds do.
absl::Status DisableMulticast(const PoolNetwork& network);

// The two ends of one node's link.
struct Link {
  const Node& node;
  const NetworkNamespace& node_namespace;
  const NetworkNamespace& switch_namespace;
};

// Changes the cap, the loss and the blocked traffic of `link` from `old_state` to `new_state`.
absl::Status UpdateLink(const Link& link, const NodeState& old_state, const NodeState& new_state);

struct TrafficCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;  // Includes packets that loss_percent then drops.
};

absl::StatusOr<TrafficCounters> ReadTrafficCounters(const NetworkNamespace& node_namespace);

}  // namespace flockfork
