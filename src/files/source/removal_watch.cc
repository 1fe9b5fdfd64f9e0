#include "files/source/removal_watch.h"

#include <sys/fanotify.h>

#include "checkpoint/files/fanotify_group.h"

namespace flockfork {
namespace {

constexpr uint64_t kCreationMask = FAN_CREATE | FAN_MOVED_TO;
constexpr uint64_t kRemovalMask = FAN_DELETE | FAN_MOVED_FROM;
constexpr size_t kMaxBytes = size_t{32} << 20;
constexpr size_t kHashEntryBytes = 16;
constexpr size_t kNameEntryBytes = 128;

}  // namespace

struct RemovalWatch::Group {
  static Group& GetInstance() {
    static auto* const instance = new Group;
    return *instance;
  }

  // The kernel merges the events of one process and name. With both masks, it was a temporary file
  // or still exists.
  void RecordChange(const FanotifyGroup::Event& event) const {
    events.mutex.AssertHeld();
    const size_t hash = absl::HashOf(event.handle, event.name);
    for (RemovalWatch* const watch : watches) {
      if (watch->size_bytes_ >= kMaxBytes || !watch->seen_name_hashes_.insert(hash).second)
        continue;
      watch->size_bytes_ += kHashEntryBytes;
      if ((event.mask & kCreationMask) != 0 || event.name.empty()) continue;
      watch->removed_names_by_handle_[event.handle].emplace(event.name,
                                                            (event.mask & FAN_ONDIR) != 0);
      watch->size_bytes_ += kNameEntryBytes + event.name.size();
    }
  }

  FanotifyGroup& events = *new FanotifyGroup({FAN_REPORT_DFID_NAME, kCreationMask | kRemovalMask,
                                              /*reports_only_directories=*/false,
                                              std::bind_front(&Group::RecordChange, this)});
  absl::flat_hash_set<RemovalWatch*> watches ABSL_GUARDED_BY(events.mutex);
};

RemovalWatch::RemovalWatch(int root_fd, const MountTable& mounts) {
  Group& group = Group::GetInstance();
  {
    const absl::MutexLock lock(&group.events.mutex);
    group.events.ReadEvents();
    group.watches.insert(this);
  }
  for (const auto& [path, mount] : mounts.GetMounts()) group.events.MarkFileSystem(root_fd, mount);
}

RemovalWatch::~RemovalWatch() {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.events.mutex);
  group.watches.erase(this);
  if (group.watches.empty()) group.events.RemoveMarks();
}

RemovalWatch::Names RemovalWatch::ListRemovedNames(const std::string& directory_handle) const {
  FanotifyGroup& events = Group::GetInstance().events;
  const absl::MutexLock lock(&events.mutex);
  events.ReadEvents();
  const auto names = removed_names_by_handle_.find(directory_handle);
  if (names == removed_names_by_handle_.end()) return {};
  return names->second;
}

bool RemovalWatch::WasRemoved(const std::string& directory_handle, const std::string& name) const {
  FanotifyGroup& events = Group::GetInstance().events;
  const absl::MutexLock lock(&events.mutex);
  events.ReadEvents();
  const auto names = removed_names_by_handle_.find(directory_handle);
  return names != removed_names_by_handle_.end() && names->second.contains(name);
}

}  // namespace flockfork
