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

  // Keeps an existing marker. `program_id` identifies the program that holds the handle.
  void CreateMarker(const std::string& fork_id, uid_t owner_uid,
                    const std::string& program_id = "") const;
  // Returns the `program_id` of the marker, or an empty string.
  std::string ReadProgramId(const std::string& fork_id) const;
  bool IsReleased(const std::string& fork_id) const;
  void RemoveMarker(const std::string& fork_id) const;
  // Removes the marker of a handle, and the file of its ReadRanges.
  void RemoveHandleFiles(const std::string& fork_id) const;
  std::set<std::string> ListForkIds() const;

 private:
  std::filesystem::path directory_;
};

}  // namespace flockfork
