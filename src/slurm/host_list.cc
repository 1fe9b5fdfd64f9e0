#include "slurm/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr size_t kMaxHostNameBytes = 253;
// The names are part of a fork's record in etcd.
constexpr size_t kMaxExpandedBytes = size_t{512} << 10;

absl::Status CheckNameCount(size_t name_count) {
  if (name_count <= kMaxHostListSize) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("it has more than ", kMaxHostListSize, " names"));
}

bool IsNameCharacter(char character) {
  return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
}

bool ParseBound(absl::string_view text, uint32_t& bound) {
  return std::ranges::all_of(text, absl::ascii_isdigit) && absl::SimpleAtoi(text, &bound);
}

// `text` is the content of a pair of brackets.
absl::StatusOr<std::vector<std::string>> ExpandAlternatives(absl::string_view text) {
  std::vector<std::string> alternatives;
  for (const absl::string_view item : absl::StrSplit(text, ',')) {
    if (!item.empty() && std::ranges::all_of(item, absl::ascii_isalnum)) {
      alternatives.emplace_back(item);
      continue;
    }
    const size_t width = item.find('-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (width > kMaxHostNameBytes || !ParseBound(item.substr(0, width), first) ||
        !ParseBound(item.substr(width + 1), last) || first > last) {
      return absl::InvalidArgumentError(
          absl::StrFormat("\"%s\" is not an ascending range of numbers", item));
    }
    FF_RETURN_IF_ERROR(CheckNameCount(alternatives.size() + (last - first) + 1));
    for (uint64_t number = first; number <= last; ++number) {
      alternatives.push_back(absl::StrFormat("%0*d", static_cast<int>(width), number));
    }
  }
  return alternatives;
}

// Removes a pair of brackets or a run of other characters from the start of `text`.
absl::StatusOr<std::vector<std::string>> ConsumeSegment(absl::string_view& text) {
  if (text.front() == '[') {
    const size_t end = text.find(']');
    if (end == text.npos) return absl::InvalidArgumentError("a bracket is not closed");
    const absl::string_view content = text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    return ExpandAlternatives(content);
  }
  const std::string literal(text.begin(), std::ranges::find_if_not(text, IsNameCharacter));
  if (literal.empty()) {
    return absl::InvalidArgumentError("it has a character that no host name can have");
  }
  text.remove_prefix(literal.size());
  return std::vector{literal};
}

// Removes everything up to the next separator from the start of `text`.
absl::StatusOr<std::vector<std::string>> ConsumePattern(absl::string_view& text) {
  std::vector<std::string> names = {""};
  while (!text.empty() && text.front() != ',' && text.front() != ' ') {
    FF_ASSIGN_OR_RETURN(const std::vector<std::string> suffixes, ConsumeSegment(text));
    FF_RETURN_IF_ERROR(CheckNameCount(names.size() * suffixes.size()));
    for (const std::string& prefix : std::exchange(names, {})) {
      for (const std::string& suffix : suffixes) {
        if (names.emplace_back(prefix + suffix).size() <= kMaxHostNameBytes) continue;
        return absl::InvalidArgumentError(
            absl::StrCat("a name has more than ", kMaxHostNameBytes, " characters"));
      }
    }
  }
  return names;
}

// `numbers` are ascending and have the same width.
std::string FormatRanges(const std::vector<std::string>& numbers) {
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() &&
           std::stoi(numbers[last + 1]) == std::stoi(numbers[last]) + 1) {
      ++last;
    }
    ranges.push_back(first == last ? numbers[first] : numbers[first] + "-" + numbers[last]);
  }
  return numbers.size() == 1 ? numbers[0] : "[" + absl::StrJoin(ranges, ",") + "]";
}

}  // namespace

absl::StatusOr<HostNameSet> ExpandHostList(absl::string_view host_list) {
  HostNameSet names;
  size_t expanded_bytes = 0;
  while (!host_list.empty()) {
    FF_ASSIGN_OR_RETURN(std::vector<std::string> pattern_names, ConsumePattern(host_list));
    if (!host_list.empty()) host_list.remove_prefix(1);
    for (std::string& name : pattern_names) {
      expanded_bytes += name.size();
      if (!name.empty()) names.insert(std::move(name));
    }
    FF_RETURN_IF_ERROR(CheckNameCount(names.size()));
    if (expanded_bytes > kMaxExpandedBytes) {
      return absl::InvalidArgumentError(
          absl::StrCat("its names have more than ", kMaxExpandedBytes, " characters in total"));
    }
  }
  return names;
}

absl::StatusOr<HostNameSet> ExpandCloneHosts(absl::string_view host_list) {
  if (host_list.empty() || host_list == kAllHosts) return HostNameSet();
  FF_ASSIGN_OR_RETURN(HostNameSet names, ExpandHostList(host_list));
  if (names.empty()) return absl::InvalidArgumentError("it has no name");
  return names;
}

std::vector<std::string> CompressHostNames(const HostNameSet& names) {
  constexpr size_t kMaxUncompressedCount = 64;
  constexpr size_t kMaxDigitCount = 9;
  if (names.size() <= kMaxUncompressedCount) return {names.begin(), names.end()};
  std::vector<std::string> patterns;
  // The last number before the domain, by prefix, suffix and width.
  std::map<std::tuple<std::string, std::string, size_t>, std::vector<std::string>> numbers;
  for (const std::string& name : names) {
    const size_t end = name.find_last_of("0123456789", name.find('.')) + 1;
    size_t start = end;
    while (start > 0 && end - start < kMaxDigitCount && absl::ascii_isdigit(name[start - 1]))
      --start;
    numbers[{name.substr(0, start), name.substr(end), end - start}].push_back(
        name.substr(start, end - start));
  }
  patterns.reserve(numbers.size());
  for (const auto& [key, group] : numbers) {
    patterns.push_back(std::get<0>(key) + FormatRanges(group) + std::get<1>(key));
  }
  return patterns;
}

bool ContainsHost(const HostNameSet& names, const std::string& host_name) {
  if (names.contains(host_name)) return true;
  if (const size_t dot = host_name.find('.'); dot != host_name.npos) {
    return names.contains(host_name.substr(0, dot));
  }
  const std::string prefix = host_name + ".";
  const auto next = names.lower_bound(prefix);
  return next != names.end() && next->starts_with(prefix);
}

}  // namespace flockfork
