#include "config/daemon_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <netdb.h>
#include <sys/utsname.h>

#include <algorithm>
#include <set>

#include "base/machine.h"
#include "base/text_file.h"
#include "config/table_reader.h"

namespace flockfork {
namespace {

constexpr int kMinMtu = 1280;
constexpr uint32_t kMinDefaultCloneCount = 4;

void ReadIdentity(TableReader& reader, DaemonConfig& config) {
  utsname system_names{};
  uname(&system_names);
  config.host_name = system_names.nodename;
  reader.ReadString("host_name", config.host_name);
  if (!IsValidHostName(config.host_name)) {
    reader.RejectValue("host_name", "1 to 63 letters, digits, '-', '_' or '.'");
  }

  const auto read_tls_path = [&](const char* key, std::filesystem::path& path) {
    reader.ReadPath(key, path);
    if (path.empty()) reader.RejectValue(key, "the path of a file from `flockfork certificates`");
  };
  read_tls_path("tls.ca", config.tls.ca_path);
  read_tls_path("tls.certificate", config.tls.certificate_path);
  read_tls_path("tls.key", config.tls.key_path);
}

bool IsListenAddress(const std::string& text) {
  const std::string host(absl::StripSuffix(absl::StripPrefix(text, "["), "]"));
  // A malformed IPv4 address is not sent to a name server.
  const bool is_numeric = host.find_first_not_of("0123456789.") == std::string::npos;
  const addrinfo hints{.ai_flags = is_numeric ? AI_NUMERICHOST : 0};
  addrinfo* addresses = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &addresses) != 0) return false;
  freeaddrinfo(addresses);
  return true;
}

// etcd shares data_directory, and a full disk would stop it.
void ReserveDiskForEtcd(DaemonConfig& config) {
  // Its log, its database at the default quota, and a copy of the keys during a defragmentation.
  constexpr uint64_t kEtcdReserveBytes = uint64_t{4} << 30;
  const auto is_this_host = [&](const auto& text) {
    return text.starts_with(config.address + ":");
  };
  if (std::ranges::none_of(config.etcd_endpoints, is_this_host)) return;
  std::error_code error;
  std::filesystem::path directory = config.data_directory;
  while (directory.has_relative_path() && !std::filesystem::exists(directory, error)) {
    directory = directory.parent_path();
  }
  const uint64_t capacity_bytes = std::filesystem::space(directory, error).capacity;
  config.min_free_disk_bytes =
      std::clamp(capacity_bytes / 2, config.min_free_disk_bytes, kEtcdReserveBytes);
}

void ReadAddresses(TableReader& reader, DaemonConfig& config) {
  reader.ReadString("address", config.address);
  if (!IsUnicastAddress(config.address)) {
    reader.RejectValue("address", "the IPv4 address at which other hosts reach this one");
  }
  reader.ReadInteger("control_port", config.control_port, 1);
  reader.ReadInteger("page_port", config.page_port, 1);
  reader.ReadInteger("metrics_port", config.metrics_port, 0);
  reader.ReadString("metrics_address", config.metrics_address);
  if (config.metrics_port != 0 && !IsListenAddress(config.metrics_address)) {
    reader.RejectValue("metrics_address", "an IP address or a resolvable name of this host");
  }
  reader.ReadStrings("etcd_endpoints", config.etcd_endpoints);
  const auto is_valid = [](const auto& text) { return ParseEtcdEndpoint(text).has_value(); };
  if (config.etcd_endpoints.empty() || !std::ranges::all_of(config.etcd_endpoints, is_valid)) {
    reader.RejectValue("etcd_endpoints", "an array of \"IPV4_ADDRESS:PORT\" strings");
  }
  const auto& endpoints = config.etcd_endpoints;
  if (std::set(endpoints.begin(), endpoints.end()).size() < endpoints.size()) {
    reader.RejectValue("etcd_endpoints", "an array without duplicates");
  }
}

void ReadLimits(TableReader& reader, DaemonConfig& config) {
  config.memory_limit_bytes = GetPhysicalMemoryBytes() / 10 * 9;
  reader.ReadMebibytes("memory_limit_mib", config.memory_limit_bytes);
  config.core_count = GetUsableCoreCount();
  reader.ReadInteger("core_count", config.core_count, 1);
  config.max_clone_count = std::max(config.core_count, kMinDefaultCloneCount);
  reader.ReadInteger("max_clone_count", config.max_clone_count, 0);
  reader.ReadInteger("max_fork_count", config.max_fork_count, 0);
  reader.ReadSeconds("restart_timeout_seconds", config.restart_timeout);
  reader.ReadSeconds("job_retry_timeout_seconds", config.job_retry_timeout);
  reader.ReadSeconds("disk_timeout_seconds", config.disk_timeout);
  reader.ReadInteger("min_tree_clone_count", config.min_tree_clone_count, 2);
  reader.ReadBoolean("standby", config.is_standby_enabled);
  reader.ReadBoolean("trust_file_timestamps", config.trusts_file_timestamps);
  reader.ReadMebibytes("min_free_disk_mib", config.min_free_disk_bytes);
  reader.ReadMebibytes("max_log_mib", config.max_log_bytes);
  reader.ReadSeconds("source_timeout_seconds", config.source_timeout);
  reader.ReadBoolean("slurm.require_allocation", config.requires_slurm_allocation);
  reader.ReadSeconds("slurm.outage_timeout_seconds", config.slurm_outage_timeout);
  reader.ReadSeconds("retention.max_age_seconds", config.retention);
  reader.ReadInteger("retention.max_fork_count", config.max_retained_fork_count, 1);
  reader.ReadBoolean("paging.huge_pages", config.is_huge_page_collapse_enabled);

  reader.ReadBoolean("cache.enabled", config.cache.is_enabled);
  config.cache.limit_bytes = config.max_clone_count == 0 ? 0 : config.memory_limit_bytes;
  reader.ReadMebibytes("cache.limit_mib", config.cache.limit_bytes);
  reader.ReadMebibytes("cache.disk_limit_mib", config.cache.disk_limit_bytes);
  uint64_t unused_bytes = 0;  // Settings files of 0.3.0 can have this key.
  reader.ReadMebibytes("cache.spare_limit_mib", unused_bytes);
}

void ReadFileSettings(TableReader& reader, DaemonConfig::Files& files) {
  reader.ReadStrings("files.host_paths", files.host_paths);
  if (!std::ranges::all_of(files.host_paths, [](const std::filesystem::path& path) {
        return path.is_absolute() && path.lexically_normal().has_relative_path();
      })) {
    reader.RejectValue("files.host_paths", "an array of absolute paths other than \"/\"");
  }
  reader.ReadBoolean("files.serve_all_mounts", files.serves_all_mounts);
  reader.ReadMebibytes("files.cache_limit_mib", files.cache_limit_bytes);
  reader.ReadSeconds("files.origin_timeout_seconds", files.origin_timeout);
}

void ReadTransport(TableReader& reader, TransportOptions& transport) {
  reader.ReadChoice("transport.fan_out", transport.fan_out,
                    {{"auto", FanOut::kAuto},
                     {"multicast", FanOut::kMulticast},
                     {"relay", FanOut::kRelay},
                     {"unicast", FanOut::kUnicast}});
  reader.ReadChoice("transport.repair_source", transport.repair_source,
                    {{"siblings", RepairSource::kSiblings}, {"server", RepairSource::kServer}});
  reader.ReadChoice("transport.compression", transport.compression,
                    {{"adaptive", Compression::kAdaptive},
                     {"off", Compression::kOff},
                     {"lz4", Compression::kLz4},
                     {"zstd", Compression::kZstd}});
  reader.ReadInteger("transport.multicast_port", transport.multicast_port, 1);
  reader.ReadInteger("transport.mtu", transport.mtu, kMinMtu, UINT16_MAX);
  reader.ReadBoolean("transport.prefetch", transport.is_prefetch_enabled);
  reader.ReadBoolean("transport.startup_push", transport.is_startup_push_enabled);
  int64_t queue_delay_us = ToMicroseconds(transport.queue_delay_target);
  reader.ReadInteger("transport.queue_delay_target_us", queue_delay_us, 1, ToMicroseconds(1s));
  transport.queue_delay_target = std::chrono::microseconds(queue_delay_us);
}

}  // namespace

bool IsUnicastAddress(const std::string& text) {
  in_addr address{};
  return inet_pton(AF_INET, text.c_str(), &address) == 1 && address.s_addr != INADDR_ANY &&
         !IN_MULTICAST(ntohl(address.s_addr));
}

std::optional<EtcdEndpoint> ParseEtcdEndpoint(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ':');
  int port = 0;
  if (parts.size() != 2 || !IsUnicastAddress(parts[0]) || !absl::SimpleAtoi(parts[1], &port) ||
      port <= 0 || port > UINT16_MAX) {
    return std::nullopt;
  }
  return EtcdEndpoint{parts[0], port};
}

bool IsValidHostName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  return !name.empty() && name.size() <= 63 && name[0] != '.' &&
         std::ranges::all_of(name, is_allowed);
}

absl::StatusOr<DaemonConfig> ParseDaemonConfig(std::string_view text,
                                               const std::filesystem::path& path) {
  FF_ASSIGN_OR_RETURN(toml::table table, ParseToml(text, path.native()));
  // Checked first: a file of another version is likely to have unknown keys too.
  if (const int version = table["format_version"].value_or(kConfigFormatVersion);
      version != kConfigFormatVersion) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s: format_version is %d, but this release reads version %d",
                        path.string(), version, kConfigFormatVersion));
  }
  TableReader reader(std::move(table), std::filesystem::absolute(path));
  int format_version = kConfigFormatVersion;
  reader.ReadInteger("format_version", format_version, kConfigFormatVersion, kConfigFormatVersion);

  DaemonConfig config;
  ReadAddresses(reader, config);
  ReadIdentity(reader, config);
  reader.ReadPath("data_directory", config.data_directory);
  ReserveDiskForEtcd(config);
  ReadLimits(reader, config);
  ReadFileSettings(reader, config.files);
  ReadTransport(reader, config.transport);
  reader.ReadPath("runtime_directory", config.runtime_directory);
  reader.ReadChoice(
      "log_level", config.log_level,
      {{"debug", "debug"}, {"info", "info"}, {"warning", "warning"}, {"error", "error"}});
  FF_RETURN_IF_ERROR(reader.GetStatus());
  config.transport.endpoint = {ntohl(inet_addr(config.address.c_str())), config.page_port};
  return config;
}

absl::StatusOr<DaemonConfig> LoadDaemonConfig(const std::filesystem::path& path) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  return ParseDaemonConfig(text, path);
}

}  // namespace flockfork
