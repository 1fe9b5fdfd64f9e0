// Finds the daemon that a command talks to.
//
// FLOCKFORK_POOL selects a local pool. Without it the command uses this machine's daemon: the one
// behind FLOCKFORK_SOCKET, or else the one in /run/flockfork.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct HostLocation {
  std::string host_name;  // Empty for this machine's daemon.
  std::filesystem::path guest_socket_path;
  std::filesystem::path admin_socket_path;
};

// Returns the host that --host names. An empty `host_name` selects host0 of a local pool, or this
// machine's daemon. Does not check that the daemon runs.
absl::StatusOr<HostLocation> LocateHost(const std::string& host_name);

// Returns the hosts that can answer for the whole pool, best first. On a local pool these are all
// hosts, with the paused and isolated ones last. Does not check that the daemons run.
absl::StatusOr<std::vector<HostLocation>> LocateLiveHosts();

// Gives the calling process the files of `host`, if its local pool has host directories. Call it
// before starting threads.
absl::Status EnterHostFiles(const HostLocation& host);

// Makes the calling process and its future children processes of `host`, so that they use its link
// and `flockfork local fault` reaches them. Call it before starting threads. Does nothing for this
// machine's daemon. An unprivileged caller keeps its own network namespace.
absl::Status EnterHost(const HostLocation& host);

// Lets the calling process reach a server inside a local pool through the link of `host`.
void UseHostNetworkForUrls(const HostLocation& host);

}  // namespace flockfork
