// The settings of one flockforkd, read from a TOML file. docs/operations.md lists every key.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "transport/options.h"

namespace flockfork {

inline constexpr int kConfigFormatVersion = 1;
inline constexpr char kDefaultConfigPath[] = "/etc/flockfork/flockforkd.toml";
inline constexpr char kDefaultRuntimeDirectory[] = "/run/flockfork";
inline constexpr char kContainerDirectoryName[] = "container";  // In the runtime directory.
inline constexpr char kGuestSocketName[] = "guest.sock";
inline constexpr char kAdminSocketName[] = "admin.sock";

// A parsed configuration is validated and complete: defaults that depend on the machine are filled
// in, and paths are absolute.
struct DaemonConfig {
  struct Tls {
    std::filesystem::path ca_path;
    std::filesystem::path certificate_path;
    std::filesystem::path key_path;
  };

  struct Cache {
    bool is_enabled = true;
    uint64_t limit_bytes = 0;  // Default: memory_limit_bytes.
    uint64_t disk_limit_bytes = uint64_t{128} << 30;
  };

  struct Files {
    std::vector<std::string>
        host_paths;  // Where clones have this host's files, not their parent's.
    // Serves also the mounts that this host shares with the parent's, and the operating system. Off
    // because it is slower and keeps all writes private. Turn it on to try a program on a local
    // pool as it would run on separate machines. See journal/file-view.md.
    bool serves_all_mounts = false;
    uint64_t cache_limit_bytes = uint64_t{16} << 30;
    Duration origin_timeout = 600s;
  };

  std::string host_name;  // Default: the kernel's host name.
  std::string address;    // The IPv4 address at which other hosts reach this one.
  uint16_t control_port = 7420;
  uint16_t page_port = 7421;
  uint16_t metrics_port = 0;  // 0 disables the Prometheus endpoint.
  std::string metrics_address = "127.0.0.1";
  std::vector<std::string> etcd_endpoints;  // Each is "ADDRESS:PORT".
  Tls tls;

  std::filesystem::path data_directory = "/var/lib/flockfork";
  std::filesystem::path runtime_directory = kDefaultRuntimeDirectory;
  std::string log_level = "info";  // An spdlog level name.

  uint64_t memory_limit_bytes = 0;  // Default: 90% of physical memory.
  uint32_t core_count = 0;          // Default: the size of the CPU affinity mask.
  uint32_t max_clone_count = 0;     // Clones that run at once. Default: core_count, at least 4.
  uint32_t max_fork_count = 16;     // Forks that share the host's link, in any role.
  uint64_t min_free_disk_bytes = uint64_t{256} << 20;

  uint64_t max_log_bytes = uint64_t{64} << 20;  // Of each attempt's output.
  Duration source_timeout = 60s;   // A clone fails after waiting this long for a lost page.
  Duration restart_timeout = 60s;  // A clone fails after waiting this long for a new host.
  Duration disk_timeout = 60s;  // The host leaves the pool while a write of one byte takes longer.
  Duration job_retry_timeout = 10min;   // A detached job fails after errors for this long.
  bool is_standby_enabled = true;       // For the forks that this host coordinates.
  bool trusts_file_timestamps = false;  // See CaptureRequest.
  uint32_t min_tree_clone_count = 24;   // Forks of this size start through a CallTree.
  Duration retention = 24h;             // Lifetime of a finished fork without uncollected results.
  uint32_t max_retained_fork_count = 1000;  // Beyond this, the oldest such forks expire early.
  // Keeps users from taking nodes that Slurm has given to others. Off because it refuses every
  // clone on a host without Slurm, and adds a query to each start. Turn it on for the compute nodes
  // of a Slurm cluster. See journal/slurm-allocations.md.
  bool requires_slurm_allocation = false;
  Duration slurm_outage_timeout = 10min;  // Clones outlast this much time without slurmctld.

  TransportOptions transport;  // Its endpoint is address and page_port.
  bool is_huge_page_collapse_enabled = true;
  Cache cache;
  Files files;

  std::filesystem::path GetGuestSocketPath() const { return runtime_directory / kGuestSocketName; }
  std::filesystem::path GetAdminSocketPath() const { return runtime_directory / kAdminSocketName; }
};

struct EtcdEndpoint {
  std::string address;
  int port = 0;
};

// Parses "IPV4_ADDRESS:PORT". Succeeds for each of the etcd_endpoints of a parsed configuration.
std::optional<EtcdEndpoint> ParseEtcdEndpoint(const std::string& text);

// Host names appear in file names, etcd keys and certificates, so their alphabet is restricted.
bool IsValidHostName(std::string_view name);
// Returns true if `text` is an IPv4 address in dotted notation that can identify a host.
bool IsUnicastAddress(const std::string& text);

// Parses TOML `text`. `path` appears in error messages, and relative paths in `text` start at its
// directory. An unknown key, a wrong type or a value out of range gives InvalidArgument.
absl::StatusOr<DaemonConfig> ParseDaemonConfig(std::string_view text,
                                               const std::filesystem::path& path);

absl::StatusOr<DaemonConfig> LoadDaemonConfig(const std::filesystem::path& path);

}  // namespace flockfork
