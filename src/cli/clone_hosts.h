#pragma once

#include <optional>
#include <string>

#include "cli/pool_locator.h"

namespace flockfork {

// Returns `option_value`, the value of --clone-hosts, or its default in this environment.
std::string ResolveCloneHosts(const std::string& option_value);

// Fails if the clone hosts cannot run `clone_count` clones, or any clone if that is unknown. The
// fork would fail too, but only after the program has spent minutes on loading its index.
// `parent_host` is null if unknown.
absl::Status CheckCloneHosts(const std::string& option_value, const HostLocation* parent_host,
                             std::optional<uint32_t> clone_count);

}  // namespace flockfork
