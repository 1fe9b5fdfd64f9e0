// What a host's own operating system can contribute to a view.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace flockfork {

// Returns a digest of the installed packages and of the names in the first two levels of /usr,
// without /usr/local. It is empty on a system without a known package database.
std::string ComputeOperatingSystemDigest(const std::filesystem::path& root = "/");

// The same for this host. It is computed again only after one of its sources has changed, and is
// empty if that was at `time_ns` or later.
std::string GetOperatingSystemDigest(int64_t time_ns = INT64_MAX);

// Returns the absolute paths at which programs of this host receive on Unix sockets.
std::vector<std::string> ListHostSockets();

}  // namespace flockfork
