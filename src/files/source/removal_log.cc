#include "files/source/removal_log.h"

#include <sys/fanotify.h>

namespace flockfork {
namespace {

constexpr uint64_t kEntryMask = FAN_CREATE | FAN_MOVED_TO | FAN_DELETE | FAN_MOVED_FROM;
constexpr size_t kRemovalBytes = 128;
constexpr size_t kMaxLostDirectoryCount = size_t{1} << 19;
// A directory with fewer removed names has twice the limit, so a mass deletion elsewhere spares it.
constexpr size_t kSmallNameCount = 16;

}  // namespace

const uint64_t RemovalLog::kEventMask = kEntryMask | FAN_ATTRIB | FAN_MOVE_SELF | FAN_DELETE_SELF;

uint64_t RemovalLog::AddWatch() { return *starts_.insert(sequence_ + 1); }

void RemovalLog::RemoveWatch(uint64_t start) {
  starts_.erase(starts_.find(start));
  if (starts_.empty()) {
    last_sequences_by_name_hash_.clear();
    renames_by_tid_.clear();
  } else if (*starts_.begin() <= start) {
    return;  // The oldest watch needs most removals.
  }
  absl::erase_if(lost_sequences_by_handle_hash_, [this](const auto& entry) {
    return starts_.empty() || entry.second < *starts_.begin();
  });
  for (auto& directory : removals_by_handle_) {
    for (auto& entry : directory.second) {
      const size_t erased_count = std::erase_if(
          entry.second, [this](const Removal& removal) { return !IsNeeded(removal); });
      removal_bytes_ -= erased_count * (kRemovalBytes + entry.first.size());
    }
    absl::erase_if(directory.second, [](const auto& entry) { return entry.second.empty(); });
  }
  absl::erase_if(removals_by_handle_, [](const auto& entry) { return entry.second.empty(); });
}

bool RemovalLog::IsNeeded(const Removal& removal) const {
  const auto start = starts_.upper_bound(removal.previous_sequence);
  return start != starts_.end() && removal.IsFirstEventSince(*start);
}

void RemovalLog::RecordRemoval(Change change, uint64_t mask) {
  if (!IsNeeded(change.removal)) return;
  change.removal.is_directory = (mask & FAN_ONDIR) != 0;
  const auto directory = removals_by_handle_.find(change.directory_handle);
  const bool is_small =
      directory == removals_by_handle_.end() || directory->second.size() < kSmallNameCount;
  if (removal_bytes_ < limits_.max_removal_bytes * (is_small ? 2 : 1)) {
    removal_bytes_ += kRemovalBytes + change.name.size();
    removals_by_handle_[change.directory_handle][change.name].push_back(change.removal);
  } else if (lost_sequences_by_handle_hash_.size() < kMaxLostDirectoryCount) {
    lost_sequences_by_handle_hash_[absl::HashOf(change.directory_handle)] = sequence_;
  } else {
    lost_sequence_ = sequence_;
  }
}

// The removal of the directory's own name covers its entries.
void RemovalLog::ForgetDirectory(const std::string& handle) {
  lost_sequences_by_handle_hash_.erase(absl::HashOf(handle));
  const auto directory = removals_by_handle_.extract(handle);
  if (directory.empty()) return;
  for (const auto& [name, removals] : directory.mapped()) {
    removal_bytes_ -= removals.size() * (kRemovalBytes + name.size());
  }
}

// A rename reports FAN_MOVED_TO, then FAN_ATTRIB for the link count of an inode that it has
// replaced, and then FAN_MOVE_SELF. The kernel merges the events of one thread, name and inode.
void RemovalLog::RecordEvent(const FanotifyGroup::Event& event) {
  ++sequence_;
  if (event.handle.empty()) lost_sequence_ = sequence_;
  const auto rename = renames_by_tid_.extract(event.pid);
  if (event.name.empty() || event.name == ".") {
    if (!rename.empty() && (event.mask & FAN_MOVE_SELF) == 0) {
      RecordRemoval(rename.mapped(), event.mask);
    }
    if ((event.mask & FAN_DELETE_SELF) != 0) ForgetDirectory(event.handle);
    return;
  }
  if ((event.mask & kEntryMask) == 0 || starts_.empty()) return;
  // The later deletion of a file whose creation is forgotten counts as a removal.
  if (last_sequences_by_name_hash_.size() >= limits_.max_changed_name_count) {
    last_sequences_by_name_hash_.clear();
  }
  uint64_t& last_sequence = last_sequences_by_name_hash_[absl::HashOf(event.handle, event.name)];
  const Removal removal{std::exchange(last_sequence, sequence_), sequence_};
  if ((event.mask & FAN_CREATE) != 0 || !IsNeeded(removal)) return;
  Change change{event.handle, std::string(event.name), removal};
  if ((event.mask & FAN_MOVED_TO) == 0) return RecordRemoval(std::move(change), event.mask);
  renames_by_tid_.emplace(event.pid, std::move(change));
}

bool RemovalLog::IsIncomplete(uint64_t start, const std::string& directory_handle) const {
  const auto lost = lost_sequences_by_handle_hash_.find(absl::HashOf(directory_handle));
  return lost_sequence_ >= start ||
         (lost != lost_sequences_by_handle_hash_.end() && lost->second >= start);
}

std::optional<RemovalLog::Names> RemovalLog::ListRemovedNames(
    uint64_t start, const std::string& directory_handle) const {
  if (IsIncomplete(start, directory_handle)) return std::nullopt;
  Names names;
  const auto directory = removals_by_handle_.find(directory_handle);
  if (directory == removals_by_handle_.end()) return names;
  for (const auto& [name, removals] : directory->second) {
    for (const Removal& removal : removals) {
      if (removal.IsFirstEventSince(start)) names.emplace(name, removal.is_directory);
    }
  }
  return names;
}

RemovalLog::NameState RemovalLog::GetNameState(uint64_t start, const std::string& directory_handle,
                                               const std::string& name) const {
  const auto directory = removals_by_handle_.find(directory_handle);
  if (directory != removals_by_handle_.end() && directory->second.contains(name)) {
    for (const Removal& removal : directory->second.at(name)) {
      if (!removal.IsFirstEventSince(start)) continue;
      return removal.is_directory ? NameState::kRemovedDirectory : NameState::kRemovedFile;
    }
  }
  return IsIncomplete(start, directory_handle) ? NameState::kRemovedFile : NameState::kNotRemoved;
}

}  // namespace flockfork
