#include "config/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace flockfork {

absl::StatusOr<toml::table> ParseToml(std::string_view text, std::string_view source_name) {
  try {
    return toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(fmt::format("{}:{}:{}: {}", source_name,
                                                  error.source().begin.line,
                                                  error.source().begin.column, error.what()));
  }
}

TableReader::TableReader(toml::table table, std::filesystem::path path, std::string manual_path)
    : table_(std::move(table)), path_(std::move(path)), manual_path_(std::move(manual_path)) {}

void TableReader::ReadBoolean(std::string_view key, bool& value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return RejectValue(key, "true or false");
  value = node->as_boolean()->get();
}

void TableReader::ReadString(std::string_view key, std::string& value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  if (!node->is_string() || node->as_string()->get().empty()) {
    return RejectValue(key, "a non-empty string");
  }
  value = node->as_string()->get();
}

void TableReader::ReadStrings(std::string_view key, std::vector<std::string>& values) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  if (!node->is_array() || !node->is_homogeneous<std::string>()) {
    return RejectValue(key, "a non-empty array of strings");
  }
  values.clear();
  for (const toml::node& element : *node->as_array()) values.push_back(element.as_string()->get());
}

void TableReader::ReadPath(std::string_view key, std::filesystem::path& value) {
  std::string text;
  ReadString(key, text);
  if (!text.empty()) value = (path_.parent_path() / text).lexically_normal();
}

void TableReader::ReadSeconds(std::string_view key, Duration& value) {
  constexpr double kMaxSeconds = 1e9;
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  const double seconds = node->is_number() ? node->value_or(0.0) : 0.0;
  const bool is_in_range = seconds > 0 && seconds <= kMaxSeconds;  // False for NaN.
  if (!is_in_range) return RejectValue(key, "a number of seconds above 0 and at most 1e9");
  value = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

void TableReader::ReadMebibytes(std::string_view key, uint64_t& size_bytes) {
  if (const auto size_mib = FindInteger(key, 0, std::numeric_limits<uint32_t>::max())) {
    size_bytes = static_cast<uint64_t>(*size_mib) << 20;
  }
}

void TableReader::RejectValue(std::string_view key, std::string_view expectation) {
  const toml::node* node = table_.at_path(key).node();
  std::ostringstream actual;
  if (node == nullptr) {
    actual << "missing";
  } else {
    actual << toml::node_view(node);
  }
  status_.Update(absl::InvalidArgumentError(fmt::format(
      "{}: {} must be {}, but is {}", FormatLocation(node), key, expectation, actual.str())));
}

absl::Status TableReader::GetStatus() const {
  // A misspelled key also shows up as a missing one; the misspelling is the cause.
  FF_RETURN_IF_ERROR(CheckKeysKnown(table_, ""));
  return status_;
}

const toml::node* TableReader::FindNode(std::string_view key) {
  known_keys_.emplace(key);
  return table_.at_path(key).node();
}

std::optional<int64_t> TableReader::FindInteger(std::string_view key, int64_t minimum,
                                                int64_t maximum) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return std::nullopt;
  const std::optional<int64_t> number = node->value_exact<int64_t>();
  if (number.has_value() && *number >= minimum && *number <= maximum) return number;
  RejectValue(key, fmt::format("an integer from {} to {}", minimum, maximum));
  return std::nullopt;
}

std::optional<size_t> TableReader::FindChoice(std::string_view key,
                                              const std::vector<std::string_view>& names) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return std::nullopt;
  const auto name = std::ranges::find(names, node->value_or(std::string_view()));
  if (name != names.end()) return name - names.begin();
  RejectValue(key, fmt::format("one of \"{}\"", fmt::join(names, "\", \"")));
  return std::nullopt;
}

absl::Status TableReader::CheckKeysKnown(const toml::table& table,
                                         const std::string& prefix) const {
  for (const auto& [name, node] : table) {
    // A quoted name that contains a dot is one key, and differs from the dotted path.
    const bool is_quoted = name.str().find('.') != std::string_view::npos;
    const std::string key = fmt::format("{0}{1}{2}{1}", prefix, is_quoted ? "\"" : "", name.str());
    if (known_keys_.contains(key)) continue;
    if (!node.is_table()) {
      return absl::InvalidArgumentError(fmt::format("{}: unknown key {}; {} lists the keys",
                                                    FormatLocation(&node), key, manual_path_));
    }
    FF_RETURN_IF_ERROR(CheckKeysKnown(*node.as_table(), key + "."));
  }
  return absl::OkStatus();
}

std::string TableReader::FormatLocation(const toml::node* node) const {
  if (node == nullptr) return path_.string();
  return absl::StrCat(path_.string(), ":", node->source().begin.line);
}

}  // namespace flockfork
