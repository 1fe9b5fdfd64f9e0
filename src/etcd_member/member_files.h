// The files of this host's etcd member, and what they show about the age of its data.
#pragma once

#include "base/unique_fd.h"
#include "config/daemon_config.h"
#include "etcd_member/start_policy.h"

namespace flockfork {

struct RecordedLog {
  LogState log;               // A log that reaches this state is current.
  LogPosition durable_entry;  // One that ends before this entry is from a backup.
};

class MemberFiles {
 public:
  explicit MemberFiles(const DaemonConfig& config);

  const std::filesystem::path& GetEtcdDirectory() const { return directory_; }
  std::filesystem::path GetMemberDirectory() const { return directory_ / "member"; }
  std::filesystem::path GetSnapshotPath() const { return directory_ / "init-snapshot.db"; }
  std::filesystem::path GetTemporaryDirectory() const { return directory_ / "temporary"; }
  // Exists once the data has differed from a majority's. It is discarded with the data.
  std::filesystem::path GetCorruptionMarkerPath() const { return GetMemberDirectory() / "corrupt"; }
  bool HasWriteAheadLog() const;

  std::string GetDirectoryIdentity() const;
  // Returns whether the directory has the identity that RecordDirectoryIdentity has stored in it.
  bool IsOriginalDirectory() const;

  // The number of successive starts after which etcd has not answered a request.
  int ReadFailedStartCount() const;
  void WriteFailedStartCount(int count) const;

  MemberReport CreateReport(const LogState& log) const;

  // Returns FailedPrecondition while etcd runs or another command changes the files.
  absl::StatusOr<UniqueFd> LockMember() const;
  // Creates the directory if necessary, and makes it count as the original instead of a copy.
  absl::Status RecordDirectoryIdentity() const;
  // The record is valid until the next boot. A restore of the data does not affect it.
  absl::Status RecordCurrentLog(const RecordedLog& record) const;

  absl::Status WriteFounderMarker(int64_t snapshot_revision, uint64_t snapshot_term) const;
  absl::Status RemoveFounderMarker() const;
  // Moves etcd's data, if there is any, to discarded-member.
  void DiscardData() const;

 private:
  bool IsDataCopied() const;
  std::optional<RecordedLog> ReadRecordedLog() const;
  std::optional<RecordedLog> ReadPositionFile(const std::filesystem::path& path) const;

  std::string name_;
  std::filesystem::path directory_;
  std::filesystem::path position_path_;
  std::filesystem::path position_copy_path_;
  std::string boot_id_;
};

}  // namespace flockfork
