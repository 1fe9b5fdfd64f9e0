#include "checkpoint/confinement/mount_table.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "base/procfs.h"

namespace flockfork {

// Parses lines such as "36 35 98:0 /root /mount/point rw,noatime master:1 - ext4 /dev/vda rw".
MountTable::MountTable(absl::string_view text) {
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::vector<absl::string_view> words = SplitWords(line);
    const absl::string_view mount_point = GetWord(words, 4);
    const absl::string_view options = GetWord(words, 5);
    // Each clone has an unrestricted procfs of its own.
    if (mount_point == "/proc" && absl::StartsWith(options, "rw") &&
        absl::EndsWith(line, " - proc proc rw")) {
      continue;
    }
    mounts_.emplace(mount_point,
                    absl::StrCat(GetWord(words, 2), " ", GetWord(words, 3), " ", options));
  }
}

std::optional<std::string> MountTable::FindRestriction(const MountTable& daemon,
                                                       const MountTable& machine) const {
  for (const auto& mount : mounts_) {
    if (!daemon.mounts_.contains(mount) && !machine.mounts_.contains(mount)) return mount.first;
  }
  for (const auto& mount : daemon.mounts_) {
    if (machine.mounts_.contains(mount) && !mounts_.contains(mount)) return mount.first;
  }
  return std::nullopt;
}

}  // namespace flockfork
