#include "files/view/view_plan.h"

#include <algorithm>

#include "process/mounts.h"

namespace flockfork {
namespace {

class ViewPlanner {
 public:
  ViewPlanner(const proto::Descriptor& descriptor, const MountTable& host_mounts,
              const ViewPolicy& policy)
      : descriptor_(descriptor), host_mounts_(host_mounts), policy_(policy) {}

  ViewPlan CreatePlan() {
    for (const proto::Mount& mount : descriptor_.mounts()) AddMount(mount, SelectSource(mount));
    if (EqualsHostMounts()) return {};
    AddSharedMemoryDirectory();
    if (policy_.has_same_operating_system) AddOperatingSystem();
    for (const ViewPolicy::HostPath& host_path : policy_.host_paths) {
      for (const proto::Mount& mount :
           DeriveMounts(host_path.path, &PlannedMount::HasPrivateWrites)) {
        AddMount(mount, MountSource::kHost).creates_mount_point =
            host_path.is_scratch_space && !descriptor_.confinement().has_own_mounts();
      }
    }
    return std::move(plan_);
  }

 private:
  const ViewPolicy::HostPath* FindHostPath(const std::string& path) const {
    const auto entry = std::ranges::find_if(
        policy_.host_paths, [&](const auto& host_path) { return IsWithin(path, host_path.path); });
    return entry == policy_.host_paths.end() ? nullptr : &*entry;
  }

  bool IsScratchSpace(const std::string& path) const {
    const ViewPolicy::HostPath* const host_path = FindHostPath(path);
    return host_path != nullptr && host_path->is_scratch_space;
  }

  bool BelongsToHost(const std::string& path) const {
    return IsSystemPath(path) || IsScratchSpace(path) ||
           (FindHostPath(path) != nullptr && !IsDataPathInSystemDirectory(path));
  }

  bool IsShared(const proto::Mount& mount) const {
    return host_mounts_.GetKeys(mount.host_path())
        .HasSameFiles({mount.machine_key(), mount.network_key()});
  }

  MountSource SelectSource(const proto::Mount& mount) const {
    if (!mount.file_system_type().empty()) return MountSource::kNew;
    if (mount.host_path().empty()) return MountSource::kServed;
    if (BelongsToHost(mount.host_path())) return MountSource::kHost;
    if (policy_.serves_all_mounts || !IsShared(mount)) return MountSource::kServed;
    // Mounting an overlay would wait for the file server, and read there as root.
    const bool needs_overlay = policy_.has_private_writes && IsWritable(mount);
    return needs_overlay && !mount.network_key().empty() ? MountSource::kServed
                                                         : MountSource::kShared;
  }

  static bool IsWritable(const proto::Mount& mount) {
    return (mount.attributes() & MOUNT_ATTR_RDONLY) == 0;
  }

  PlannedMount& AddMount(const proto::Mount& mount, MountSource source) {
    PlannedMount& entry = plan_[mount.mount_point()] = {mount, source};
    entry.has_overlay = policy_.has_private_writes && IsWritable(mount) &&
                        (source == MountSource::kShared ||
                         (source == MountSource::kHost && IsScratchSpace(mount.host_path())));
    return entry;
  }

  bool EqualsHostMounts() const {
    if (descriptor_.confinement().has_own_mounts() ||
        std::ranges::any_of(plan_,
                            [](const auto& entry) { return entry.second.HasPrivateWrites(); })) {
      return false;
    }
    return std::ranges::all_of(host_mounts_.GetMounts(), [&](const auto& entry) {
      const PlannedMount* const enclosing = FindPlannedMount(plan_, entry.first);
      return enclosing == nullptr || enclosing->mount.mount_point() == entry.first ||
             enclosing->mount.network_key() == kAutomountKey || BelongsToHost(entry.first);
    });
  }

  // Returns a mount for each place at which `host_path` is visible below a selected mount.
  template <typename Predicate>
  std::vector<proto::Mount> DeriveMounts(const std::string& host_path,
                                         Predicate is_selected) const {
    std::vector<proto::Mount> mounts;
    for (const auto& [mount_point, entry] : plan_) {
      const std::string& base_path = entry.mount.host_path();
      // The parent may lack a mount of its host there on purpose.
      if (!std::invoke(is_selected, entry) || !entry.mount.is_recursive() ||
          !IsWithin(host_path, base_path) || host_path == base_path) {
        continue;
      }
      const std::string path = RebasePath(host_path, base_path, mount_point);
      if (FindPlannedMount(plan_, path) != &entry) continue;
      proto::Mount& mount = mounts.emplace_back(entry.mount);
      mount.set_mount_point(path);
      mount.set_host_path(host_path);
      mount.set_is_optional(true);
      mount.clear_is_directory();
      mount.clear_directory_identity();
      mount.clear_source_identity();
    }
    return mounts;
  }

  // bubblewrap's /dev/shm is only a directory of its /dev.
  void AddSharedMemoryDirectory() {
    const PlannedMount* const enclosing = FindPlannedMount(plan_, "/dev/shm");
    if (enclosing == nullptr || enclosing->source != MountSource::kNew) return;
    proto::Mount mount;
    mount.set_mount_point("/dev/shm");
    mount.set_attributes(enclosing->mount.attributes());
    mount.set_is_optional(true);
    AddMount(mount, MountSource::kServed);
  }

  void AddOperatingSystem() {
    const auto is_served_system = [](const PlannedMount& entry) {
      return entry.source == MountSource::kServed && entry.mount.is_system_volume();
    };
    for (auto& [mount_point, entry] : plan_) {
      const std::string& path = entry.mount.host_path();
      if (is_served_system(entry) && IsWithin(path, "/usr") && !IsWithin(path, "/usr/local")) {
        entry.source = MountSource::kShared;
      }
    }
    for (const proto::Mount& mount : DeriveMounts("/usr", is_served_system)) {
      plan_[mount.mount_point()] = {mount, MountSource::kShared};
    }
    const auto is_own_system = [this](const PlannedMount& entry) {
      return entry.source == MountSource::kShared && !IsShared(entry.mount);
    };
    for (const proto::Mount& mount : DeriveMounts("/usr/local", is_own_system)) {
      AddMount(mount, MountSource::kServed);
    }
  }

  const proto::Descriptor& descriptor_;
  const MountTable& host_mounts_;
  const ViewPolicy& policy_;
  ViewPlan plan_;
};

}  // namespace

ViewPlan PlanView(const proto::Descriptor& descriptor, const MountTable& host_mounts,
                  const ViewPolicy& policy) {
  return ViewPlanner(descriptor, host_mounts, policy).CreatePlan();
}

const PlannedMount* FindPlannedMount(const ViewPlan& plan, const std::string& path) {
  return FindLongestPrefix(plan, path);
}

}  // namespace flockfork
