// Lists of host names in Slurm's notation, such as "n[01-04,7],rack[1-2]-gpu[1-4]".
#pragma once

#include <absl/status/statusor.h>

#include <set>
#include <string>
#include <vector>

namespace flockfork {

using HostNameSet = std::set<std::string>;

// The list of clone hosts that overrides a default and allows every host.
inline constexpr char kAllHosts[] = "all";
inline constexpr size_t kMaxHostListSize = 16384;

// Commas and spaces separate the names. A pair of brackets holds alternatives: words, or ranges of
// numbers that are padded to the width of their lower bound.
absl::StatusOr<HostNameSet> ExpandHostList(absl::string_view host_list);

// Like ExpandHostList, but an empty result, which allows every host, comes only from "" and "all".
absl::StatusOr<HostNameSet> ExpandCloneHosts(absl::string_view host_list);

// Returns patterns that expand to `names`, for storage. A short list stays as it is.
std::vector<std::string> CompressHostNames(const HostNameSet& names);

// Reverses CompressHostNames.
template <typename Patterns>
HostNameSet ExpandHostPatterns(const Patterns& patterns) {
  HostNameSet names;
  for (const std::string& pattern : patterns) {
    names.merge(ExpandHostList(pattern).value_or(HostNameSet{pattern}));
  }
  return names;
}

// A name without a domain also matches that name in any domain.
bool ContainsHost(const HostNameSet& names, const std::string& host_name);

inline bool IsHostAllowed(const HostNameSet& clone_hosts, const std::string& host_name) {
  return clone_hosts.empty() || ContainsHost(clone_hosts, host_name);
}

}  // namespace flockfork
