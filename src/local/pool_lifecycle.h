// `flockfork local up` and `flockfork local down`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct LocalPoolOptions {
  int host_count = 0;
  bool has_multicast = true;  // If false, the switch drops multicast and the daemons relay.
  double link_mbit = 0;       // 0 means no cap. The links of the etcd members have no cap or loss.
  double loss_percent = 0;
  int mtu = 9000;
  int receive_cpu_count = 8;  // See packet_steering.h. Applies to multicast pools with more hosts.
  uint64_t disk_mib = 0;      // If not 0, each host's data directory has this capacity.
  std::vector<std::string> settings;          // As in HostConfigTemplate.
  std::vector<std::string> host_directories;  // See host_directories.h.
  bool is_network_only = false;               // Starts neither etcd nor flockforkd.
};

// Returns when every host is ready. After a failure nothing of the pool remains.
absl::Status StartLocalPool(const std::filesystem::path& directory,
                            const LocalPoolOptions& options);

// Ends the pool's processes and deletes its files. Succeeds if `directory` holds no pool.
absl::Status StopLocalPool(const std::filesystem::path& directory);

}  // namespace flockfork
