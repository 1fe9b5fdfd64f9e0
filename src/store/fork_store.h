#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <set>
#include <span>
#include <string>

#include "proto/records.pb.h"
#include "store/etcd/etcd_client.h"
#include "store/etcd/etcd_watcher.h"
#include "store/fork_state.h"
#include "store/image_listings.h"

namespace flockfork {

// No callback runs after the destructor. It waits for a callback in progress, so it must not run
// under a lock that the callback takes.
using ForkWatch = EtcdWatch;

// What placement needs besides the cached list of hosts.
struct PoolActivity {
  std::vector<proto::ActiveFork> forks;
  bool has_queue = false;      // Some fork waits for hosts.
  int64_t drain_revision = 1;  // A list of hosts with this revision shows every drain so far.
  PoolImageListings images;    // Of one affinity key.
};

// Fork records and member records in etcd. Thread-safe.
//
// Every write is a compare-and-swap that sets format_version and returns the key's new revision.
// Its errors are:
//   Aborted      A comparison failed. The write had no effect.
//   NotFound     The fork has no record. The write had no effect.
//   Unavailable  The outcome is unknown. The write may still take effect while its comparison
//   holds.
class ForkStore {
 public:
  // A mutation returns true to write its change, false for no change, or an error to give up. It
  // runs again on fresh values after a conflict or an unknown outcome, and may then see the effect
  // of its own previous run.
  using RecordMutation = std::function<absl::StatusOr<bool>(proto::ForkRecord&)>;
  using MemberMutation =
      std::function<absl::StatusOr<bool>(const proto::ForkRecord&, proto::MemberRecord&)>;
  using CloneMutation = std::function<bool(uint32_t clone_id, proto::MemberRecord&)>;

  explicit ForkStore(EtcdClient& etcd) : etcd_(etcd) {}

  EtcdClient& GetEtcdClient() const { return etcd_; }

  // Linearizable. Returns NotFound if the fork has no record.
  absl::StatusOr<ForkState> ReadFork(const std::string& fork_id, TimePoint deadline);

  // Like ReadFork, but reads only the record and the key of `member_id`. The other members have
  // their default values. Returns OutOfRange if the record does not list `member_id`.
  absl::StatusOr<ForkState> ReadMember(const std::string& fork_id, uint32_t member_id,
                                       TimePoint deadline);

  // `expected_revision` 0 creates the record. The same transaction puts the coordinator key under
  // `lease_id` unless that is 0, or deletes the key if the phase is ABORTED or FINISHED. Returns
  // FailedPrecondition, without effect, if the lease has expired. Write FINISHED only after every
  // clone's member record is final. The write also requires `condition`.
  absl::StatusOr<int64_t> WriteRecord(
      const proto::ForkRecord& record, int64_t expected_revision, int64_t lease_id,
      TimePoint deadline, const std::optional<etcd::Comparison>& condition = std::nullopt);

  // Replaces the record of the committed fork `state`. Clones are added only while another is still
  // running, so that a join and the fork's final state hold for the final list.
  absl::Status ReplaceRecord(const ForkState& state, const proto::ForkRecord& record,
                             TimePoint deadline);

  // `expected_revision` 0 means that the member has no key. Unless `record_revision` is 0, the fork
  // record must have that revision, which fences a superseded coordinator. The write also
  // requires `condition`.
  absl::StatusOr<int64_t> WriteMember(
      const std::string& fork_id, uint32_t member_id, const proto::MemberRecord& member,
      int64_t expected_revision, int64_t record_revision, TimePoint deadline,
      const std::optional<etcd::Comparison>& condition = std::nullopt);

  // Read-modify-write loops that return the state after the write, as ReadFork and ReadMember
  // would, but with the read's `revision`. The write takes effect only if the fork record is still
  // the one that `mutate` saw. UpdateRecord returns Aborted for a change of the task_outcome or the
  // number of clones of a fork whose overall state is final.
  absl::StatusOr<ForkState> UpdateRecord(const std::string& fork_id, const RecordMutation& mutate,
                                         TimePoint deadline);
  absl::StatusOr<ForkState> UpdateMember(const std::string& fork_id, uint32_t member_id,
                                         const MemberMutation& mutate, TimePoint deadline);
  // Like UpdateMember, but first tries the write on the values of `known`, a state of any age from
  // WatchFork. That saves the read if they are current.
  absl::StatusOr<ForkState> UpdateKnownMember(const std::string& fork_id, const ForkState& known,
                                              uint32_t member_id, const MemberMutation& mutate,
                                              TimePoint deadline);

  // Applies `mutate` to the clones in batches until it changes none, and returns that state.
  // `mutate` must not add replica hosts.
  absl::StatusOr<ForkState> UpdateClones(const std::string& fork_id, const CloneMutation& mutate,
                                         TimePoint deadline);

  // Sets is_killed, then fails every running clone with the reason "killed", unless
  // SparesExitedClones. A fork that is not
  // committed is aborted instead. The hosts see the records and end the processes.
  absl::Status KillFork(const std::string& fork_id, TimePoint deadline,
                        proto::ForkRecord::KillCause cause = proto::ForkRecord::KILL_REQUEST);

  // Fails every running clone of the killed fork `record` with `reason`. Returns the state after
  // that.
  absl::StatusOr<ForkState> FailRunningClones(const proto::ForkRecord& record,
                                              const std::string& reason, TimePoint deadline);

  // Records that the owner has read the whole result of `clone_id`, which allows it to expire.
  absl::Status MarkResultCollected(const std::string& fork_id, uint32_t clone_id,
                                   TimePoint deadline);

  // The same for several clones, in one write. It reads the whole fork.
  absl::Status MarkResultsCollected(const std::string& fork_id, const std::set<uint32_t>& clone_ids,
                                    TimePoint deadline);

  // Replaces the clone hosts of the fork's ActiveFork until the next write of its record, which
  // must still have the revision of `state`.
  absl::Status WriteOccupiedHosts(const ForkState& state, std::span<const std::string> host_names,
                                  TimePoint deadline);

  // One small linearizable read.
  absl::StatusOr<PoolActivity> ReadPoolActivity(uint64_t affinity_key, TimePoint deadline);

  // Calls `on_change` with the current state and then after each batch of changes, with a revision
  // that never decreases. All watches share one thread, so `on_change` must not block. Never
  // blocks. The members lack their paging samples, which would be most of the cost of each copy.
  std::unique_ptr<ForkWatch> WatchFork(const std::string& fork_id,
                                       std::function<void(const ForkState&)> on_change);

 private:
  absl::StatusOr<int64_t> CompareAndSwap(etcd::TxnRequest request, const std::string& fork_id,
                                         TimePoint deadline);

  EtcdClient& etcd_;
};

proto::ActiveFork DescribeActiveFork(const proto::ForkRecord& record);

}  // namespace flockfork
