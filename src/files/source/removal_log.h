#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/files/fanotify_group.h"

namespace flockfork {

// Tells each of several watches which names of its start have been deleted, replaced or renamed
// away. Beyond its limits, it takes a name for removed unless it knows better. Does no I/O.
class RemovalLog {
 public:
  // A later value fails more lookups.
  enum class NameState : uint8_t {
    kNotRemoved,   // Unchanged, or absent at the start.
    kRemovedFile,  // Anything but a directory. This and the next can have a successor.
    kRemovedDirectory,
  };
  struct Limits {
    size_t max_changed_name_count = 1'800'000;  // Of 17 bytes each, in a table of 2^21 - 1.
    size_t max_inode_count = 200'000;           // In each of three tables of 2^18 - 1.
    size_t max_removal_bytes = size_t{32} << 20;
  };
  using Names = absl::flat_hash_map<std::string, bool>;  // Each with whether it was a directory.

  static const uint64_t kEventMask;

  explicit RemovalLog(Limits limits) : limits_(limits) {}

  // Returns the watch's start, which is the sequence number of the next event.
  uint64_t AddWatch();
  void RemoveWatch(uint64_t start);
  bool HasWatches() const { return !starts_.empty(); }

  // `event` is of a group with FAN_REPORT_DFID_NAME_TARGET and FAN_REPORT_TID.
  void RecordEvent(const FanotifyGroup::Event& event);

  // Returns std::nullopt if a limit has made the list incomplete.
  std::optional<Names> ListRemovedNames(uint64_t start, const std::string& directory_handle) const;
  NameState GetNameState(uint64_t start, const std::string& directory_handle,
                         const std::string& name) const;
  // Whether a call such as chmod(2) or utimes(2) can have changed a file that is older than
  // `start`.
  bool HasAttributeChange(uint64_t start, const std::string& file_handle) const;

 private:
  // Concerns the watches that have started after the inode has got the name.
  struct Removal {
    uint64_t previous_sequence = 0;
    uint64_t sequence = 0;
    bool is_directory = false;

    bool IsFirstEventSince(uint64_t start) const {
      return previous_sequence < start && start <= sequence;
    }
  };
  struct Change {
    std::string directory_handle;
    std::string name;
    bool is_directory = false;
  };
  struct Rename {
    Change destination;
    uint64_t sequence = 0;
    size_t inode_hash = 0;
  };
  using RemovalsByName = absl::flat_hash_map<std::string, std::vector<Removal>>;

  bool IsNeeded(const Removal& removal) const;
  bool IsIncomplete(uint64_t start, const std::string& directory_handle) const;
  // Returns 0 for an inode that is older than all watches, or has been forgotten.
  uint64_t GetBirthSequence(size_t inode_hash) const;
  // Returns false if the inode has had an earlier event.
  bool AddInode(size_t inode_hash, uint64_t birth_sequence);
  void RecordArrival(const Change& change, size_t inode_hash);
  // Records that the inode, if it had the name, has lost it at the event `sequence`.
  void RecordRemoval(const Change& change, size_t inode_hash, uint64_t sequence);
  void RecordInodeEvent(const FanotifyGroup::Event& event, const Rename* rename);
  void RecordAttributeChange(size_t inode_hash);
  void RecordRename(const FanotifyGroup::Event& event);
  void ForgetDirectory(const std::string& handle);

  const Limits limits_;
  uint64_t sequence_ = 0;  // Of the last event.
  std::multiset<uint64_t> starts_;
  // By the hash of a directory, a name and an inode.
  absl::flat_hash_map<size_t, uint64_t> arrival_sequences_;
  // By inode hash. The second table has the older entries.
  std::array<absl::flat_hash_map<size_t, uint64_t>, 2> birth_sequences_;
  absl::flat_hash_map<size_t, uint64_t> attribute_sequences_;  // By inode hash.
  uint64_t lost_attribute_sequence_ = 0;
  absl::flat_hash_map<pid_t, Rename> renames_by_tid_;  // Each thread's last event, if a rename.
  // By thread and by whether they are directories: the birth sequences and hashes of the inodes
  // whose FAN_ATTRIB in this batch can include that of a later replacement. These are the files
  // that the thread has linked to, and the directories that it has both changed and removed.
  absl::flat_hash_map<std::pair<pid_t, bool>, std::set<std::pair<uint64_t, size_t>>>
      replaceable_inodes_;
  absl::flat_hash_map<std::string, RemovalsByName> removals_by_handle_;
  size_t removal_bytes_ = 0;
  // The last removal that has not been stored: in each directory, and in an unknown one.
  absl::flat_hash_map<size_t, uint64_t> lost_sequences_by_handle_hash_;
  uint64_t lost_sequence_ = 0;
};

}  // namespace flockfork
