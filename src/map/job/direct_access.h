#pragma once

#include <string>

#include "map/job/map_job.h"

namespace flockfork {

// Fails if the inputs or the output are streams, or if no other host of the pool reaches them. A
// detached job needs that for its report too. Otherwise it does nothing without --data-path direct.
// `guest_socket_path` is that of the submitting host.
absl::Status CheckDirectAccess(const MapOptions& options, const AdminClient& client,
                               const std::string& guest_socket_path, bool is_detached = false);

// The same check for one further file that a detached job writes.
absl::Status CheckDetachedOutput(const std::string& path, const AdminClient& client,
                                 const std::string& guest_socket_path);

}  // namespace flockfork
