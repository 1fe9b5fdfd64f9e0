#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {

// Parses TOML `text`. An error names `source_name`, the line and the column.
absl::StatusOr<toml::table> ParseToml(std::string_view text, std::string_view source_name);

// Copies typed values out of a TOML table. Keys are dotted paths such as "tls.key". Each Read
// method leaves `value` unchanged if `key` is absent or invalid; GetStatus reports the errors.
class TableReader {
 public:
  // `path` is the absolute path of the file that `table` came from. `manual_path` lists the keys.
  TableReader(toml::table table, std::filesystem::path path,
              std::string manual_path = "docs/operations.md");

  const toml::table& GetTable() const { return table_; }

  void ReadBoolean(std::string_view key, bool& value);
  void ReadString(std::string_view key, std::string& value);
  void ReadStrings(std::string_view key, std::vector<std::string>& values);
  void ReadPath(std::string_view key, std::filesystem::path& value);
  void ReadSeconds(std::string_view key, Duration& value);
  void ReadMebibytes(std::string_view key, uint64_t& size_bytes);

  template <typename Integer>
  void ReadInteger(std::string_view key, Integer& value, int64_t minimum,
                   int64_t maximum = std::numeric_limits<Integer>::max()) {
    if (const auto number = FindInteger(key, minimum, maximum)) {
      value = static_cast<Integer>(*number);
    }
  }

  // Each of `choices` pairs a name with the value that it selects.
  template <typename Value>
  void ReadChoice(std::string_view key, Value& value,
                  const std::vector<std::pair<std::string_view, Value>>& choices) {
    std::vector<std::string_view> names;
    names.reserve(choices.size());
    for (const auto& choice : choices) names.push_back(choice.first);
    if (const auto index = FindChoice(key, names)) value = choices[*index].second;
  }

  // Records that the value of `key`, or its absence, violates "`key` must be `expectation`".
  void RejectValue(std::string_view key, std::string_view expectation);

  // Returns an error for a key that no Read method asked for, or else the first rejected value.
  absl::Status GetStatus() const;

 private:
  const toml::node* FindNode(std::string_view key);
  std::optional<int64_t> FindInteger(std::string_view key, int64_t minimum, int64_t maximum);
  std::optional<size_t> FindChoice(std::string_view key,
                                   const std::vector<std::string_view>& names);
  absl::Status CheckKeysKnown(const toml::table& table, const std::string& prefix) const;
  std::string FormatLocation(const toml::node* node) const;

  toml::table table_;
  std::filesystem::path path_;
  std::string manual_path_;
  std::set<std::string, std::less<>> known_keys_;
  absl::Status status_;
};

}  // namespace flockfork
