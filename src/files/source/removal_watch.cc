#include "files/source/removal_watch.h"

#include <sys/fanotify.h>

#include "checkpoint/files/fanotify_group.h"

namespace flockfork {
namespace {

constexpr uint64_t kCreationMask = FAN_CREATE | FAN_MOVED_TO;
constexpr uint64_t kRemovalMask = FAN_DELETE | FAN_MOVED_FROM;
constexpr size_t kNameEntryBytes = 128;
constexpr size_t kMaxDirectoryCount = size_t{1} << 20;

size_t HashName(const std::string& directory_handle, std::string_view name) {
  return absl::HashOf(directory_handle, name);
}

}  // namespace

struct RemovalWatch::Group {
  static Group& GetInstance() {
    static auto* const instance = new Group;
    return *instance;
  }

  void RecordChange(const FanotifyGroup::Event& event) const {
    events.mutex.AssertHeld();
    for (RemovalWatch* const watch : watches) {
      watch->RecordChange(event.mask, event.handle, event.name);
    }
  }

  // With the target's ID, the kernel merges only the events of one process, name and inode.
  FanotifyGroup& events = *new FanotifyGroup(
      {FAN_REPORT_DFID_NAME_TARGET, kCreationMask | kRemovalMask,
       /*reports_only_directories=*/false, std::bind_front(&Group::RecordChange, this)});
  absl::flat_hash_set<RemovalWatch*> watches ABSL_GUARDED_BY(events.mutex);
};

RemovalWatch::RemovalWatch(int root_fd, const MountTable& mounts, Limits limits) : limits_(limits) {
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

void RemovalWatch::AddDirectory(const std::string& handle,
                                absl::flat_hash_set<size_t>& handle_hashes) {
  has_lost_events_ |= handle_hashes.size() >= kMaxDirectoryCount;
  if (!has_lost_events_) handle_hashes.insert(absl::HashOf(handle));
}

// Only a name whose first event is its creation was certainly absent at the start.
void RemovalWatch::RecordChange(uint64_t mask, const std::string& directory_handle,
                                std::string_view name) {
  has_lost_events_ |= directory_handle.empty();
  if (name.empty()) return;
  const bool is_creation = (mask & FAN_CREATE) != 0;
  const size_t hash = HashName(directory_handle, name);
  auto entry = states_by_name_hash_.find(hash);
  if (entry == states_by_name_hash_.end()) {
    if (states_by_name_hash_.size() >= limits_.max_changed_name_count) {
      if (!is_creation) AddDirectory(directory_handle, untracked_handle_hashes_);
      return;
    }
    const NameState state = is_creation ? NameState::kNotRemoved : NameState::kRenameTarget;
    entry = states_by_name_hash_.emplace(hash, state).first;
  }
  if (entry->second != NameState::kRenameTarget || (mask & kRemovalMask) == 0) return;
  const bool is_directory = (mask & FAN_ONDIR) != 0;
  entry->second = is_directory ? NameState::kRemovedDirectory : NameState::kRemovedFile;
  if (removed_name_bytes_ >= limits_.max_removed_name_bytes) {
    return AddDirectory(directory_handle, unlisted_handle_hashes_);
  }
  removed_names_by_handle_[directory_handle].emplace(name, is_directory);
  removed_name_bytes_ += kNameEntryBytes + name.size();
}

std::optional<RemovalWatch::Names> RemovalWatch::ListRemovedNames(
    const std::string& directory_handle) const {
  FanotifyGroup& events = Group::GetInstance().events;
  const absl::MutexLock lock(&events.mutex);
  events.ReadEvents();
  const size_t hash = absl::HashOf(directory_handle);
  if (has_lost_events_ || unlisted_handle_hashes_.contains(hash) ||
      untracked_handle_hashes_.contains(hash)) {
    return std::nullopt;
  }
  const auto names = removed_names_by_handle_.find(directory_handle);
  return names == removed_names_by_handle_.end() ? Names() : names->second;
}

RemovalWatch::NameState RemovalWatch::GetNameState(const std::string& directory_handle,
                                                   const std::string& name) const {
  FanotifyGroup& events = Group::GetInstance().events;
  const absl::MutexLock lock(&events.mutex);
  events.ReadEvents();
  const auto entry = states_by_name_hash_.find(HashName(directory_handle, name));
  if (entry != states_by_name_hash_.end()) return entry->second;
  return has_lost_events_ || untracked_handle_hashes_.contains(absl::HashOf(directory_handle))
             ? NameState::kRemovedFile
             : NameState::kNotRemoved;
}

}  // namespace flockfork
