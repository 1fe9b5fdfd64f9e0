#include "files/source/removal_log.h"

#include <sys/fanotify.h>

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

constexpr uint64_t kEntryMask = FAN_CREATE | FAN_DELETE | FAN_RENAME;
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
    arrival_sequences_.clear();
    birth_sequences_ = {};
    renames_by_tid_.clear();
  } else if (*starts_.begin() <= start) {
    return;  // The oldest watch needs most removals.
  }
  const auto is_obsolete = [this](const auto& entry) {
    return starts_.empty() || entry.second < *starts_.begin();
  };
  absl::erase_if(lost_sequences_by_handle_hash_, is_obsolete);
  absl::erase_if(attribute_sequences_, is_obsolete);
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

uint64_t RemovalLog::GetBirthSequence(size_t inode_hash) const {
  for (const auto& table : birth_sequences_) {
    if (const auto entry = table.find(inode_hash); entry != table.end()) return entry->second;
  }
  return 0;
}

bool RemovalLog::AddInode(size_t inode_hash, uint64_t birth_sequence) {
  auto& [newer, older] = birth_sequences_;
  if (newer.size() >= limits_.max_inode_count) older = std::exchange(newer, {});
  const auto earlier = older.find(inode_hash);
  const bool is_known = earlier != older.end();
  return newer.emplace(inode_hash, is_known ? earlier->second : birth_sequence).second && !is_known;
}

void RemovalLog::RecordArrival(const Change& change, size_t inode_hash) {
  // The later deletion of a file whose creation is forgotten counts as a removal.
  if (arrival_sequences_.size() >= limits_.max_changed_name_count) arrival_sequences_.clear();
  arrival_sequences_[absl::HashOf(change.directory_handle, change.name, inode_hash)] = sequence_;
}

void RemovalLog::RecordRemoval(const Change& change, size_t inode_hash, uint64_t sequence) {
  const auto arrival =
      arrival_sequences_.find(absl::HashOf(change.directory_handle, change.name, inode_hash));
  const Removal removal{
      std::max(GetBirthSequence(inode_hash),
               arrival != arrival_sequences_.end() ? arrival->second : uint64_t{0}),
      sequence, change.is_directory};
  if (!IsNeeded(removal)) return;
  const auto directory = removals_by_handle_.find(change.directory_handle);
  const bool is_small =
      directory == removals_by_handle_.end() || directory->second.size() < kSmallNameCount;
  if (removal_bytes_ < limits_.max_removal_bytes * (is_small ? 2 : 1)) {
    removal_bytes_ += kRemovalBytes + change.name.size();
    removals_by_handle_[change.directory_handle][change.name].push_back(removal);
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

// A rename reports FAN_RENAME, then FAN_ATTRIB for the link count of an inode that it has replaced,
// and then FAN_MOVE_SELF. If that has been merged, FAN_ATTRIB can also be of the thread's next
// call.
void RemovalLog::RecordInodeEvent(const FanotifyGroup::Event& event, const Rename* rename) {
  if ((event.mask & FAN_ATTRIB) != 0) {
    const size_t inode_hash = absl::HashOf(event.handle);
    AddInode(inode_hash, /*birth_sequence=*/0);
    if ((event.mask & FAN_ONDIR) != 0) RecordAttributeChange(inode_hash);
    if (rename != nullptr && rename->inode_hash != inode_hash &&
        rename->destination.is_directory == ((event.mask & FAN_ONDIR) != 0)) {
      RecordRemoval(rename->destination, inode_hash, rename->sequence);
    } else if ((event.mask & FAN_ONDIR) != 0 && (event.mask & FAN_DELETE_SELF) != 0) {
      replaceable_inodes_[{event.pid, true}].emplace(GetBirthSequence(inode_hash), inode_hash);
    }
  }
  if ((event.mask & FAN_DELETE_SELF) != 0) ForgetDirectory(event.handle);
}

void RemovalLog::RecordAttributeChange(size_t inode_hash) {
  if (GetBirthSequence(inode_hash) >= *starts_.rbegin()) return;
  if (attribute_sequences_.size() >= limits_.max_inode_count) {
    attribute_sequences_.clear();
    lost_attribute_sequence_ = sequence_;
  }
  attribute_sequences_[inode_hash] = sequence_;
}

bool RemovalLog::HasAttributeChange(uint64_t start, const std::string& file_handle) const {
  const size_t inode_hash = absl::HashOf(file_handle);
  if (GetBirthSequence(inode_hash) >= start) return false;
  const auto entry = attribute_sequences_.find(inode_hash);
  return lost_attribute_sequence_ >= start ||
         (entry != attribute_sequences_.end() && entry->second >= start);
}

// An exchange reports two renames, of which the second removes the destination's old inode.
void RemovalLog::RecordRename(const FanotifyGroup::Event& event) {
  const bool is_directory = (event.mask & FAN_ONDIR) != 0;
  Rename rename{{event.new_directory_handle, std::string(event.new_name), is_directory},
                sequence_,
                absl::HashOf(event.target_handle)};
  RecordRemoval({event.handle, std::string(event.name), is_directory}, rename.inode_hash,
                sequence_);
  RecordArrival(rename.destination, rename.inode_hash);
  const auto inodes = replaceable_inodes_.find(std::pair(event.pid, is_directory));
  if (inodes != replaceable_inodes_.end()) {
    for (const auto& [birth_sequence, inode_hash] : inodes->second) {
      if (inode_hash == rename.inode_hash) continue;
      RecordRemoval(rename.destination, inode_hash, sequence_);
      break;  // The oldest inode concerns most watches.
    }
  }
  renames_by_tid_.emplace(event.pid, std::move(rename));
}

// The kernel merges an event into an unread one of the same thread, names and inode.
void RemovalLog::RecordEvent(const FanotifyGroup::Event& event) {
  ++sequence_;
  if (event.handle.empty()) lost_sequence_ = sequence_;
  if (event.starts_batch) replaceable_inodes_.clear();
  if (starts_.empty()) return;
  const auto rename = renames_by_tid_.extract(event.pid);
  if (event.name.empty() || event.name == ".") {
    return RecordInodeEvent(event, rename.empty() ? nullptr : &rename.mapped());
  }
  if ((event.mask & FAN_RENAME) != 0) return RecordRename(event);
  const Change change{event.handle, std::string(event.name), (event.mask & FAN_ONDIR) != 0};
  const size_t inode_hash = absl::HashOf(event.target_handle);
  const bool is_creation = (event.mask & FAN_CREATE) != 0;
  // A link reports FAN_ATTRIB before FAN_CREATE.
  if (is_creation && !AddInode(inode_hash, sequence_)) {
    replaceable_inodes_[{event.pid, false}].emplace(GetBirthSequence(inode_hash), inode_hash);
  }
  // A merged event has no order. If the inode keeps the name, its later loss counts as a removal.
  const uint64_t entry_mask = event.mask & kEntryMask;
  if (entry_mask == FAN_DELETE) RecordRemoval(change, inode_hash, sequence_);
  if (entry_mask == FAN_CREATE) RecordArrival(change, inode_hash);
  if ((event.mask & FAN_ATTRIB) != 0) RecordAttributeChange(inode_hash);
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
