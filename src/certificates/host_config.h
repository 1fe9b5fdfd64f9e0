// Writes the TOML file of one host.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

inline constexpr char kConfigFileName[] = "flockforkd.toml";
inline constexpr int kEtcdClientPort = 2379;

struct HostConfigTemplate {
  std::vector<std::string> store_addresses;  // The IPv4 addresses of the etcd members.
  // Each is "KEY=VALUE" with a dotted key. A value that is not valid TOML is taken as a string.
  // Later settings replace earlier ones.
  std::vector<std::string> settings;
};

// Writes kConfigFileName to `output_directory`, referring to the files that IssueCertificate puts
// there. Returns InvalidArgument, and writes nothing, if flockforkd would reject the file.
absl::Status WriteHostConfig(const HostConfigTemplate& config_template,
                             const std::string& host_name, const std::string& address,
                             const std::filesystem::path& output_directory);

}  // namespace flockfork
