#include "cluster/job_files/mount_query.h"

#include <algorithm>
#include <climits>

#include "base/text_file.h"
#include "process/mount_table.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

// These belong to one machine, although they have no block device.
constexpr absl::string_view kLocalTypes[] = {"btrfs", "overlay", "ramfs", "tmpfs", "zfs"};

bool IsSharedMount(const proto::JobFileRequest::MountQuery& query, const MountTable& mounts,
                   const DaemonConfig::Files& config) {
  const bool is_host_path = std::ranges::any_of(
      config.host_paths, [&](const std::string& path) { return IsWithin(query.path(), path); });
  if (config.serves_all_mounts && !is_host_path) return false;
  const MountKeys keys = mounts.GetKeys(query.path());
  if (keys.machine_key == query.machine_key()) return true;
  if (!query.network_key().empty() &&
      (keys.network_key == query.network_key() || keys.network_key == kAutomountKey)) {
    return true;
  }
  const MountEntry& mount = mounts.FindMount(query.path());
  return is_host_path && mount.file_system_type == query.file_system_type() &&
         mount.device.starts_with("0:") &&
         std::ranges::count(kLocalTypes, mount.file_system_type) == 0;
}

}  // namespace

absl::Status AnswerMountQuery(const proto::JobFileRequest::MountQuery& query,
                              const DaemonConfig::Files& config) {
  if (!query.path().starts_with('/') || query.path().size() > PATH_MAX) {
    return absl::InvalidArgumentError("a mount query needs an absolute path");
  }
  const MountTable mounts(ReadTextFile("/proc/self/mountinfo").value_or(""));
  return !mounts.GetMounts().empty() && IsSharedMount(query, mounts, config)
             ? absl::OkStatus()
             : absl::NotFoundError("the host has another file system there");
}

}  // namespace flockfork
