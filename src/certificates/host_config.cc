#include "certificates/host_config.h"

#include <sstream>

#include "base/text_file.h"
#include "certificates/certificates.h"
#include "config/daemon_config.h"
#include "config/table_reader.h"

namespace flockfork {
namespace {

void MergeTables(const toml::table& source, toml::table& target) {
  for (const auto& [key, node] : source) {
    if (node.is_table() && target[key].is_table()) {
      MergeTables(*node.as_table(), *target[key].as_table());
    } else {
      target.insert_or_assign(key, node);
    }
  }
}

absl::StatusOr<toml::table> ParseSetting(const std::string& setting) {
  const std::string source_name = "--set " + setting;
  const size_t separator_index = setting.find('=');
  absl::StatusOr<toml::table> table = ParseToml(setting, source_name);
  if (table.ok() || separator_index == std::string::npos) return table;
  // The shell has removed the quotes around a string.
  return ParseToml(absl::StrCat(setting.substr(0, separator_index), "='",
                                setting.substr(separator_index + 1), "'"),
                   source_name);
}

}  // namespace

absl::Status WriteHostConfig(const HostConfigTemplate& config_template,
                             const std::string& host_name, const std::string& address,
                             const std::filesystem::path& output_directory) {
  toml::array endpoints;
  for (const std::string& store_address : config_template.store_addresses) {
    endpoints.push_back(absl::StrCat(store_address, ":", kEtcdClientPort));
  }
  toml::table table{{"format_version", kConfigFormatVersion},
                    {"host_name", host_name},
                    {"address", address},
                    {"etcd_endpoints", endpoints},
                    {"tls", toml::table{{"ca", kAuthorityCertificateName},
                                        {"certificate", kHostCertificateName},
                                        {"key", kHostKeyName}}}};
  for (const std::string& setting : config_template.settings) {
    FF_ASSIGN_OR_RETURN(const toml::table overrides, ParseSetting(setting));
    MergeTables(overrides, table);
  }
  std::ostringstream text;
  text << table << '\n';
  const std::filesystem::path path = output_directory / kConfigFileName;
  FF_RETURN_IF_ERROR(ParseDaemonConfig(text.str(), path).status());
  std::filesystem::create_directories(output_directory);
  return WriteTextFile(path, text.str());
}

}  // namespace flockfork
