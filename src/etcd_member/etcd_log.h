// Reads etcd's write-ahead log, so that members can compare their data without a quorum.
#pragma once

#include <compare>
#include <filesystem>
#include <istream>
#include <set>

#include "base/status.h"

namespace flockfork {

// Ordered as Raft orders logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogState {
  uint64_t cluster_id = 0;  // 0 if there is no readable log.
  uint64_t member_id = 0;
  LogPosition last_entry;
  // `etcdctl snapshot restore` has written the log, which therefore says nothing about the keys.
  bool is_restored_snapshot = false;

  bool operator==(const LogState&) const = default;
};

// Follows a log to which etcd may be appending.
class EtcdLog {
 public:
  explicit EtcdLog(const std::filesystem::path& member_directory)
      : directory_(member_directory / "wal") {}

  const std::filesystem::path& GetDirectory() const { return directory_; }

  // Reads up to the first incomplete or corrupt record.
  const LogState& ReadNewRecords();
  // Counts the snapshots that were beyond the log's end, and so are not the member's own.
  int GetReceivedSnapshotCount() const { return received_snapshot_count_; }

  // Reads all segments. Returns false if etcd would refuse them: it repairs only a torn write at
  // the end of the last one.
  static bool IsIntact(const std::filesystem::path& member_directory);

  // Appends an entry that activates etcd's CORRUPT alarm for `alarm_member_id`, and a record that
  // marks every entry as committed. etcd then applies the existing entries, and changes no key
  // until the alarm is disarmed. Only for a copy that no etcd has open.
  absl::Status CommitAllEntries(uint64_t alarm_member_id);

 private:
  std::set<std::filesystem::path> ListLaterSegments() const;
  void ReadSegment();
  bool IsAtEndOrTornRecord() const;
  bool ReadRecord(std::istream& segment);

  std::filesystem::path directory_;
  std::filesystem::path segment_path_;
  uint64_t offset_ = 0;  // Of the next record in segment_path_.
  uint32_t checksum_ = 0;
  bool has_gap_ = false;  // A segment does not continue the records that were read before it.
  LogState state_;
  int received_snapshot_count_ = 0;
};

}  // namespace flockfork
