// Tells a nested fork what its parent, a clone on this host, has done to a served directory. Each
// `path` is within the overlay with the number `device`. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <string>

namespace flockfork {

// `upper_fd` and `lower_fd` stay open until UnregisterOverlay.
void RegisterOverlay(int overlay_fd, int upper_fd, int lower_fd);
void UnregisterOverlay(int upper_fd);

// Whether the directory with `birth_time_ns` is only the upper half of the lower one at `path`.
bool IsCopiedDirectory(dev_t device, const std::string& path, int64_t birth_time_ns);

// Returns the lower entries that have been removed from the directory, each with whether it was a
// directory. Returns none if the directory had its upper half before `time_ns`.
absl::flat_hash_map<std::string, bool> ListNamesRemovedSince(dev_t device, const std::string& path,
                                                             int64_t time_ns);

}  // namespace flockfork
