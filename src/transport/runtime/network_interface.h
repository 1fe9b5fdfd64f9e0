#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>

#include "transport/congestion/cross_traffic.h"

namespace flockfork {

struct NetworkInterface {
  std::string name;
  uint32_t mtu = 0;
  bool is_loopback = false;
};

// Returns the interface that has `ipv4_address`.
absl::StatusOr<NetworkInterface> FindNetworkInterface(uint32_t ipv4_address);

// Copies the totals of `interface_name` from `table`, which has the format of /proc/net/dev. Leaves
// `counters` unchanged if `table` has no valid row for it.
void ParseInterfaceTotals(const std::string& table, const std::string& interface_name,
                          InterfaceCounters& counters);

}  // namespace flockfork
