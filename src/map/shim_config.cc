#include "map/shim_config.h"

#include <absl/strings/escaping.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

namespace flockfork {

constexpr char kConfigVariable[] = "FLOCKFORK_MAP_CONFIG_V1";

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShimOptions, clone_count, max_attempts, fork_timeout_ms,
                                   fork_point, process_pattern, log_file_patterns,
                                   always_stream_input, max_stream_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShimInput, argument, absolute_path, is_matched_by_spelling,
                                   device, inode)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShimConfig, options, inputs, socket_path, stdout_device,
                                   stdout_inode)

// The encoding is CBOR because JSON text cannot hold a path that is not UTF-8.
void ExportShimConfig(const ShimConfig& config) {
  std::string bytes;
  nlohmann::json::to_cbor(config, bytes);
  setenv(kConfigVariable, absl::Base64Escape(bytes).c_str(), /*replace=*/1);
}

std::optional<ShimConfig> ImportShimConfig() {
  const char* text = std::getenv(kConfigVariable);
  std::string bytes;
  if (text == nullptr || !absl::Base64Unescape(text, &bytes)) return std::nullopt;
  try {
    return nlohmann::json::from_cbor(bytes).get<ShimConfig>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace flockfork
