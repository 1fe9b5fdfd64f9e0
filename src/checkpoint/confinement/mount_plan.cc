#include "checkpoint/confinement/mount_plan.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <filesystem>

#include "process/mounts.h"

namespace flockfork {
namespace {

// Others, such as a memory policy, may not apply to the clone's host.
bool IsPortableOption(const std::string& option) {
  constexpr const char* kPrefixes[] = {
      "size=", "nr_inodes=", "mode=", "gid=", "ptmxmode=", "max=", "hidepid=", "subset="};
  return std::ranges::any_of(kPrefixes, [&](const char* key) { return option.starts_with(key); });
}

// A slave of a peer group that only a third namespace has may receive them too, but neither table
// shows that.
bool ReceivesHostMounts(const MountEntry& guest_mount, const MountEntry& host_mount) {
  return std::ranges::find_first_of(guest_mount.peer_group_ids, host_mount.peer_group_ids) !=
         guest_mount.peer_group_ids.end();
}

class MountPlanner {
 public:
  MountPlanner(const MountTable& guest, const MountTable& daemon)
      : guest_(guest), daemon_(daemon) {}

  std::vector<proto::Mount> ListMounts() {
    std::vector<proto::Mount> mounts;
    for (const auto& [path, entry] : guest_.GetMounts()) {
      const proto::Mount* enclosing = FindEnclosingMount(path);
      proto::Mount& mount = descriptions_[path] = DescribeMount(entry, enclosing);
      if (IsIncluded(mount, enclosing)) {
        mount.set_recursive_attributes(enclosing->recursive_attributes());
      } else {
        mounts.push_back(mount);
      }
    }
    return mounts;
  }

 private:
  const proto::Mount* FindEnclosingMount(const std::filesystem::path& mount_point) const {
    if (mount_point == "/") return nullptr;
    return &descriptions_.at(guest_.FindMount(mount_point.parent_path().native()).mount_point);
  }

  proto::Mount DescribeMount(const MountEntry& entry, const proto::Mount* enclosing) const {
    proto::Mount mount;
    mount.set_mount_point(entry.mount_point);
    mount.set_attributes(entry.attributes);
    mount.set_is_directory(enclosing == nullptr);
    const std::string& type = entry.file_system_type;
    if (type == "proc" && entry.root != "/") {
      // In the clone's namespace, this path leads into its own procfs.
      if (!entry.root.ends_with("//deleted")) mount.set_host_path("/proc" + entry.root);
    } else if (type != "proc" && DescribeHostSource(entry, enclosing, mount)) {
      mount.set_receives_mounts(ReceivesHostMounts(entry, daemon_.FindMount(mount.host_path())));
      mount.set_is_recursive(HasAllHostMounts(mount));
      MountKeys keys = daemon_.GetKeys(mount.host_path());
      mount.set_machine_key(std::move(keys.machine_key));
      mount.set_network_key(std::move(keys.network_key));
      mount.set_is_system_volume(&daemon_.FindMount(mount.host_path()) ==
                                 &daemon_.FindMount("/usr"));
    } else if (type == "proc" || type == "devpts" ||
               (type == "tmpfs" && entry.mount_point == "/dev")) {
      mount.set_is_directory(entry.root == "/" || type == "tmpfs");
      mount.set_file_system_type(type);
      for (const std::string& option : entry.options) {
        if (IsPortableOption(option)) mount.add_options(option);
      }
    }
    return mount;
  }

  // Returns false if no path of the daemon leads to the source.
  bool DescribeHostSource(const MountEntry& entry, const proto::Mount* enclosing,
                          proto::Mount& mount) const {
    std::optional<std::string> path;
    if (enclosing != nullptr && !enclosing->host_path().empty()) {
      path = RebasePath(entry.mount_point, enclosing->mount_point(), enclosing->host_path());
    }
    const bool is_at_host_path = path.has_value() && daemon_.LeadsTo(*path, entry);
    if (!is_at_host_path) path = daemon_.FindPath(entry);
    if (!path.has_value()) return false;
    mount.set_host_path(*path);
    const uint64_t own_attributes = entry.attributes & ~daemon_.FindMount(*path).attributes;
    // Below a read-only mount of this host, another host can have a writable one.
    mount.set_recursive_attributes(own_attributes | (entry.attributes & MOUNT_ATTR_RDONLY));
    mount.set_is_optional(is_at_host_path && (own_attributes & ~enclosing->attributes()) == 0);
    return true;
  }

  // Whether the guest has, or covers, each mount of the daemon below the source of `mount`.
  bool HasAllHostMounts(const proto::Mount& mount) const {
    return std::ranges::none_of(daemon_.ListMountsBelow(mount.host_path()), [&](const auto* entry) {
      const std::string path =
          RebasePath(entry->mount_point, mount.host_path(), mount.mount_point());
      return guest_.FindMount(path).mount_point == mount.mount_point();
    });
  }

  // Whether the recursive mount `enclosing` provides `mount`. One that is read-only on this host
  // can be writable on another.
  bool IsIncluded(const proto::Mount& mount, const proto::Mount* enclosing) const {
    if (enclosing == nullptr || !mount.is_optional() || !enclosing->is_recursive() ||
        !mount.is_recursive()) {
      return false;
    }
    const bool follows_enclosing =
        enclosing->network_key() == kAutomountKey
            ? !mount.network_key().empty()
            : IsSystemPath(enclosing->host_path()) && IsSystemPath(mount.host_path());
    if (!follows_enclosing) return false;
    const MountEntry& source = daemon_.FindMount(mount.host_path());
    if (enclosing->receives_mounts() && !mount.receives_mounts() &&
        !source.peer_group_ids.empty()) {
      return false;
    }
    return source.mount_point == mount.host_path() &&
           mount.attributes() ==
               ((source.attributes & ~MOUNT_ATTR_RDONLY) | enclosing->recursive_attributes());
  }

  const MountTable& guest_;
  const MountTable& daemon_;
  std::map<std::string, proto::Mount> descriptions_;
};

}  // namespace

std::vector<proto::Mount> PlanMounts(const MountTable& guest, const MountTable& daemon) {
  return MountPlanner(guest, daemon).ListMounts();
}

}  // namespace flockfork
