#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/notification.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "proto/etcd.pb.h"
#include "rpc/channel_pool.h"

namespace flockfork {

namespace etcd = etcdserverpb;

class EtcdWatcher;
class ResponseCheck;

// Sets the deadline, and makes a member without a leader refuse the call, or end it if it is a
// stream, instead of waiting for an election.
void PrepareEtcdCall(grpc::ClientContext& context, TimePoint deadline);

// A client of one etcd cluster. It uses one member at a time and moves to the next when a call
// fails or takes more than about 1 s. Calls are retried until their deadline, and then fail with
// Unavailable. Thread-safe.
//
// etcd's database has no checksums, and each member evaluates a transaction by itself. So the
// response to a linearizable read or a transaction counts only once a majority agrees on it.
class EtcdClient {
 public:
  struct TransactionResult {
    etcd::TxnResponse response;
    // An earlier try had an unknown outcome, and may be the reason why a comparison failed.
    bool was_retried = false;
  };

  // Each endpoint is [https://]HOST:PORT. Does not connect yet.
  static absl::StatusOr<std::unique_ptr<EtcdClient>> Create(
      const ChannelPool& channels, const std::vector<std::string>& endpoints);
  ~EtcdClient();

  absl::StatusOr<etcd::RangeResponse> ReadRange(const etcd::RangeRequest& request,
                                                TimePoint deadline);
  // `request` may be applied more than once, so its comparisons must make it idempotent.
  absl::StatusOr<TransactionResult> RunTransaction(const etcd::TxnRequest& request,
                                                   TimePoint deadline);
  // Discards the history before `revision`.
  absl::Status CompactHistory(int64_t revision, TimePoint deadline);

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds ttl, TimePoint deadline);
  absl::Status RevokeLease(int64_t lease_id, TimePoint deadline);

  // The highest revision in any response so far.
  int64_t GetKnownRevision() const { return known_revision_; }
  // A linearizable response below a revision that was known before its request proves that the
  // cluster has lost writes, as after a restore from a backup. So does another cluster ID, which
  // `flockfork store init` assigns. That call and all later ones fail with DataLoss, and
  // `on_rollback` runs once before that. Set it before the first call.
  void SetRollbackHandler(std::function<void()> on_rollback) {
    on_rollback_ = std::move(on_rollback);
  }

  // `read_quota` returns etcd's quota in bytes, for StoreQuota. Set it before the first call.
  void SetQuotaReader(std::function<int64_t()> read_quota) { read_quota_ = std::move(read_quota); }

  // True if some member answers, but no majority has confirmed any response for 10 s.
  bool IsCutOffFromMajority() const;

  EtcdWatcher& GetWatcher() { return *watcher_; }

 private:
  friend class EtcdWatcher;
  friend class LeaseRenewer;
  friend class StoreQuota;
  struct Member;
  using Call = std::function<absl::Status(Member&, TimePoint deadline)>;

  EtcdClient();
  // Repeats `call` until it succeeds, fails permanently or `deadline` passes.
  absl::Status CallWithFailover(TimePoint deadline, const Call& call);
  // Has `send_request` fill `response` from `source`, and confirms that. Repeats a read that a
  // deposed leader may have answered.
  template <typename Request, typename Response>
  absl::Status CallAndConfirm(Member& source, const Request& request, const Response& response,
                              const std::function<absl::Status()>& send_request,
                              TimePoint deadline);
  // Returns the highest Raft term of the members that, with `source`, form a majority for its
  // response. Returns DataLoss if there is no such majority and a member contradicts it.
  // `start_time` is that of the call of `source`.
  absl::StatusOr<uint64_t> ConfirmResponse(const Member& source, const ResponseCheck& check,
                                           TimePoint start_time, TimePoint deadline);
  // Returns false if `header` is older than `expected_revision`, or from another cluster.
  bool UpdateKnownRevision(const etcd::ResponseHeader& header, int64_t expected_revision);
  absl::Status CheckForRollback(etcd::ResponseHeader header, int64_t expected_revision,
                                TimePoint deadline);
  // After a rollback, waits until its handler has returned.
  absl::Status GetRollbackStatus() const;

  // The member in use is member number GetSelection() modulo the member count.
  uint64_t GetSelection() const { return selection_; }
  size_t GetMemberCount() const { return members_.size(); }
  std::shared_ptr<grpc::Channel> GetChannel(uint64_t selection) const;
  // Moves to the next member, unless another thread has already moved on from `selection`.
  void ReportFailure(uint64_t selection);

  std::vector<std::unique_ptr<Member>> members_;
  std::atomic<uint64_t> selection_;
  std::atomic<size_t> witness_index_;     // Of the member that ConfirmResponse asks first.
  std::atomic<uint64_t> cluster_id_ = 0;  // Of the first response.
  std::atomic<int64_t> known_revision_ = 0;
  std::atomic<TimePoint> unconfirmed_since_ = TimePoint::max();
  std::atomic<bool> is_rolled_back_ = false;
  absl::Notification rollback_handled_;
  std::function<void()> on_rollback_ = [] {};
  std::function<int64_t()> read_quota_ = [] { return INT64_MAX; };
  std::atomic<int64_t> known_quota_bytes_ = 0;
  std::unique_ptr<EtcdWatcher> watcher_;
};

}  // namespace flockfork
