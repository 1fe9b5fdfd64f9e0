#include "checkpoint/files/rename_watch.h"

#include <sys/fanotify.h>

#include "checkpoint/files/fanotify_group.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRenamedDirectoryCount = size_t{1} << 20;

}  // namespace

struct RenameWatch::Group {
  static Group& GetInstance() {
    static auto* const instance = new Group;
    return *instance;
  }

  void RecordRename(const FanotifyGroup::Event& event) const {
    events.mutex.AssertHeld();
    for (RenameWatch* const watch : watches) {
      watch->has_overflowed_ |=
          event.handle.empty() || watch->renamed_handle_hashes_.size() == kMaxRenamedDirectoryCount;
      if (!watch->has_overflowed_) watch->renamed_handle_hashes_.insert(absl::HashOf(event.handle));
    }
  }

  FanotifyGroup& events = *new FanotifyGroup({FAN_REPORT_FID, FAN_MOVE_SELF,
                                              /*reports_only_directories=*/true,
                                              std::bind_front(&Group::RecordRename, this)});
  absl::flat_hash_set<RenameWatch*> watches ABSL_GUARDED_BY(events.mutex);
};

RenameWatch::RenameWatch() {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.events.ReadEvents();
  group.watches.insert(this);
}

RenameWatch::~RenameWatch() {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.watches.erase(this);
}

void RenameWatch::AddFileSystems(int root_fd, const MountTable& mounts) {
  FanotifyGroup& events = Group::GetInstance().events;
  for (const auto& [path, mount] : mounts.GetMounts()) {
    if (!events.MarkFileSystem(root_fd, mount)) continue;
    const absl::MutexLock lock(&events.mutex);
    devices_.insert(mount.device);
  }
}

void RenameWatch::AddFileSystems(const RenameWatch& other) {
  const absl::MutexLock lock(&Group::GetInstance().events.mutex);
  devices_.insert(other.devices_.begin(), other.devices_.end());
}

std::optional<bool> RenameWatch::WasRenamed(const MountEntry& mount,
                                            const std::string& handle) const {
  FanotifyGroup& events = Group::GetInstance().events;
  const absl::MutexLock lock(&events.mutex);
  events.ReadEvents();
  if (renamed_handle_hashes_.contains(absl::HashOf(handle))) return true;
  const bool is_watched = !handle.empty() && devices_.contains(mount.device);
  return is_watched ? std::optional(has_overflowed_) : std::nullopt;
}

}  // namespace flockfork
