// The calls of flockfork.h, as the daemon serves them for one member attempt on this host.
#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "cluster/fork_view.h"
#include "cluster/member/member_barrier.h"
#include "cluster/member/member_rules.h"
#include "cluster/member/messenger.h"
#include "cluster/member/read_ranges.h"
#include "results/result_service.h"
#include "store/fork_store.h"

namespace flockfork {

// Errors are guest errors. Thread-safe.
class LocalMember {
 public:
  LocalMember(const ClusterContext& context, MemberIdentity identity, bool stdout_is_result,
              std::shared_ptr<ForkView> view);

  const MemberIdentity& GetIdentity() const { return identity_; }
  const ForkView& GetView() const { return *view_; }
  Messenger& GetMessenger() { return messenger_; }
  MemberBarrier& GetBarrier() { return barrier_; }

  // Linearizable while etcd is reachable; otherwise this host's newest knowledge.
  absl::StatusOr<proto::MemberRecord> ReadMember(uint32_t member_id);
  // Linearizable.
  absl::StatusOr<uint32_t> ReadCloneCount();

  // Changes this member's record as ForkStore::UpdateMember does.
  absl::Status UpdateRecord(const ForkStore::MemberMutation& mutate, TimePoint deadline);

  // Stores the bytes of `read` on two hosts and records them in the ledger. Waits while etcd has no
  // quorum. Ends early only through CancelCommit.
  absl::Status CommitResult(const ResultReader& read);
  // The two halves of CommitResult, for a fork whose result is the clone's standard output.
  absl::StatusOr<proto::ResultRecord> StoreResult(const ResultReader& read);
  // Unless `is_fresh`, time has passed since StoreResult, and the replicas are checked first.
  absl::Status RecordResult(proto::ResultRecord result, bool is_fresh);
  bool HasCommitted() const { return has_committed_; }
  void CancelCommit() { commit_stop_source_.request_stop(); }

  // Passes up to `capacity` bytes to one call of `deliver`.
  absl::Status ReadResult(uint32_t clone_id, uint64_t offset, size_t capacity,
                          const WaitLimit& limit,
                          const std::function<absl::Status(std::span<const std::byte>)>& deliver);

  // Lists the results that the parent has read completely in its record. Call it periodically.
  absl::Status RecordReadResults();

  // Returns the number of clones that succeeded.
  absl::StatusOr<size_t> JoinClones(const WaitLimit& limit);
  absl::Status KillClones();

 private:
  absl::Status CheckIsParent(const char* function_name) const;
  std::vector<proto::HostReference> ListReplicaHosts() const;
  absl::Status FetchResult(uint32_t clone_id, uint64_t offset, size_t capacity,
                           std::string& buffer);
  void TrackCollection(uint32_t clone_id, const proto::ResultRecord& result, uint64_t offset,
                       size_t size_bytes);

  const ClusterContext& context_;
  const MemberIdentity identity_;
  const bool stdout_is_result_;
  std::atomic<bool> is_task_outcome_unconfirmed_ = false;
  const std::shared_ptr<ForkView> view_;
  Messenger messenger_;
  MemberBarrier barrier_;
  BufferAccount read_account_;

  absl::Mutex commit_mutex_;  // Guards no data. Held for a whole commit.
  std::atomic<bool> has_committed_ = false;
  std::stop_source commit_stop_source_;

  absl::Mutex collection_mutex_;
  ReadRanges read_ranges_ ABSL_GUARDED_BY(collection_mutex_);
  std::set<uint32_t> read_clone_ids_ ABSL_GUARDED_BY(collection_mutex_);  // Not yet recorded.
};

}  // namespace flockfork
