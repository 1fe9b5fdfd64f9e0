#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/status.h"

namespace flockfork {

// The mounts of a namespace, without the IDs and propagation that differ in a copy of it.
class MountTable {
 public:
  // Parses the text of /proc/PID/mountinfo.
  explicit MountTable(absl::string_view text);

  // Returns a mount point that may hide or protect a path in this table only: a mount that neither
  // reference has, or the absence of one that both have.
  std::optional<std::string> FindRestriction(const MountTable& daemon,
                                             const MountTable& machine) const;

 private:
  std::set<std::pair<std::string, std::string>> mounts_;  // The mount point and its attributes.
};

}  // namespace flockfork
