#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>
#include <string>

#include "config/daemon_config.h"

namespace flockfork {

// The daemon's side of base/release_marker.h. After an error, a handle counts as not released.
class ReleaseMarkers {
 public:
  explicit ReleaseMarkers(const DaemonConfig& config);

  // Keeps an existing marker.
  void CreateMarker(const std::string& fork_id, uid_t owner_uid) const;
  bool IsReleased(const std::string& fork_id) const;
  void RemoveMarker(const std::string& fork_id) const;
  std::set<std::string> ListForkIds() const;

 private:
  std::filesystem::path directory_;
};

}  // namespace flockfork
