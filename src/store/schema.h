// The keys and values in etcd. docs/stored-formats.md describes them.
#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "etcd_member/record_checksum.h"
#include "store/etcd/etcd_requests.h"
#include "store/fork_state.h"

namespace flockfork {

inline constexpr uint32_t kStoreFormatVersion = 1;

inline constexpr char kPoolKey[] = "/flockfork/pool";
inline constexpr char kJanitorKey[] = "/flockfork/janitor";
// One watch on kDirectoryPrefix covers the next four.
inline constexpr char kDirectoryPrefix[] = "/flockfork/directory/";
inline constexpr char kLiveHostPrefix[] = "/flockfork/directory/hosts/";
// A platform is ten times the size of the rest of a HostRecord, and most hosts have the same one.
// So a stored HostRecord holds only the rest of the platform's key.
inline constexpr char kPlatformPrefix[] = "/flockfork/directory/platforms/";
inline constexpr char kShutdownPrefix[] = "/flockfork/directory/shutdowns/";
// Rewritten by each change of a host's is_draining.
inline constexpr char kLastDrainKey[] = "/flockfork/directory/last-drain";
inline constexpr char kKnownHostPrefix[] = "/flockfork/known-hosts/";
inline constexpr char kImageListingPrefix[] = "/flockfork/images/";
inline constexpr char kSummaryPrefix[] = "/flockfork/summaries/";
inline constexpr char kTombstonePrefix[] = "/flockfork/tombstones/";
// Rewritten before tombstones or recent history are deleted. It then fences late writes in their
// place.
inline constexpr char kLastTrimKey[] = "/flockfork/last-trim";
inline constexpr char kActiveForkPrefix[] = "/flockfork/active-forks/";
// Replaces kActiveForkPrefix in the phase QUEUED, so that placement does not read a backlog.
inline constexpr char kQueuedForkPrefix[] = "/flockfork/queued-forks/";
// One watch on kForksAndQueuePrefix covers the next three.
inline constexpr char kForksAndQueuePrefix[] = "/flockfork/fork";
inline constexpr char kAllForksPrefix[] = "/flockfork/forks/";
inline constexpr char kQueueEntryPrefix[] = "/flockfork/fork-queue/entries/";
inline constexpr char kQueueEvaluatorKey[] = "/flockfork/fork-queue/evaluator";

std::string GetShutdownKey(const proto::HostReference& host);
std::string GetForkPrefix(const std::string& fork_id);
// Returns an empty string unless `key` is under a fork's prefix.
std::string ExtractForkId(const std::string& key);
std::string GetRecordKey(const std::string& fork_id);
std::string GetCoordinatorKey(const std::string& fork_id);
std::string GetMemberKey(const std::string& fork_id, uint32_t member_id);
std::string GetJobPrefix(const std::string& fork_id);
std::string GetReplicaPrefix(const std::string& host_name);
std::string GetReplicaKey(const std::string& host_name, const std::string& fork_id,
                          uint32_t clone_id);

// Returns NotFound unless `fork_id` is 1 to 31 characters of [0-9a-f-], and so is safe as a part of
// a key and as a file name.
absl::Status ValidateForkId(const std::string& fork_id);
absl::Status MakeForkNotFoundError(const std::string& fork_id);

// Adds no checksum. That suits a QueueEntry, to whose bytes the evaluator of any release appends.
template <typename Record>
std::string EncodeRecord(Record record) {
  record.set_format_version(kStoreFormatVersion);
  return record.SerializeAsString();
}

template <typename Record>
etcd::Operation MakeRecordPut(const std::string& key, const Record& record, int64_t lease_id = 0) {
  return MakePut(key, PrependChecksum(key, EncodeRecord(record)), lease_id);
}

// Returns whether `entry` has a correct checksum, or begins like a record without one.
bool IsRecordIntact(const etcd::KeyValue& entry);

template <typename Record>
absl::StatusOr<Record> DecodeRecord(const etcd::KeyValue& entry) {
  Record record;
  if (!IsRecordIntact(entry) || !record.ParseFromString(entry.value())) {
    return absl::DataLossError(absl::StrCat("the value of etcd key ", entry.key(), " is corrupt"));
  }
  if (record.format_version() != kStoreFormatVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "etcd key %s has format version %d, but this flockforkd reads version %d; run the same "
        "release of Flockfork on every host",
        entry.key(), record.format_version(), kStoreFormatVersion));
  }
  return record;
}

template <typename Record>
absl::StatusOr<std::vector<Record>> ReadAllRecords(EtcdClient& etcd, const std::string& prefix,
                                                   TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto entries, ReadAllEntries(etcd, prefix, deadline));
  std::vector<Record> records;
  for (const etcd::KeyValue& entry : entries) {
    FF_ASSIGN_OR_RETURN(records.emplace_back(), DecodeRecord<Record>(entry));
  }
  return records;
}

// Accumulates the keys under one fork's prefix. Member keys are deleted only with the record, and a
// removed fork keeps its last record and members.
class ForkDecoder {
 public:
  ForkDecoder(std::string fork_id, bool keeps_paging_samples)
      : fork_id_(std::move(fork_id)), keeps_paging_samples_(keeps_paging_samples) {}

  absl::Status ApplyPut(const etcd::KeyValue& entry);
  void ApplyDelete(const std::string& key);
  void DeleteAllKeys();
  ForkState GetState(int64_t revision) const;

 private:
  struct StoredMember {
    proto::MemberRecord record;
    int64_t revision = 0;
  };

  std::string fork_id_;
  bool keeps_paging_samples_;
  proto::ForkRecord record_;
  int64_t record_revision_ = 0;
  bool has_seen_record_ = false;
  bool has_coordinator_ = false;
  std::map<std::string, StoredMember> members_;  // Keyed by etcd key.
};

}  // namespace flockfork
