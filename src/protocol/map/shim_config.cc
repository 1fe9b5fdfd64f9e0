#include "protocol/map/shim_config.h"

#include <absl/strings/escaping.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "protocol/index_id.h"

namespace flockfork {

constexpr char kConfigVariable[] = "FLOCKFORK_MAP_CONFIG_V3";

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShimInput, argument, absolute_path, is_matched_by_spelling,
                                   is_substitute, inode, size_bytes, modify_time_seconds,
                                   canonical_path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShimConfig, inputs, socket_path, stdout_device, stdout_inode,
                                   working_directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessPolicy, input_policy, refusal_reason, log_file_patterns,
                                   collected_log_patterns, merged_file_paths, stdout_advice,
                                   is_split_safe, has_wrapper_pipe, no_match_exit_status,
                                   replacement_arguments, has_input)

namespace {

// The encoding is CBOR because JSON text cannot hold a path that is not UTF-8.
std::string EncodeValue(const nlohmann::json& value) {
  std::string bytes;
  nlohmann::json::to_cbor(value, bytes);
  return bytes;
}

}  // namespace

std::string EncodePolicy(const ProcessPolicy& policy) { return EncodeValue(policy); }

ProcessPolicy DecodePolicy(std::string_view bytes) { return nlohmann::json::from_cbor(bytes); }

void ExportShimConfig(const ShimConfig& config) {
  setenv(kIndexIdVariable, kInitialIndexId, /*replace=*/1);
  setenv(kConfigVariable, absl::Base64Escape(EncodeValue(config)).c_str(), /*replace=*/1);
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
