#pragma once

#include <absl/status/status.h>

#include <optional>

#include "proto/etcd.grpc.pb.h"
#include "rpc/timed_stream.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// Renews a lease over one long-lived stream to etcd's leader. Renewals are nearly all the load of
// an idle pool, and a follower forwards each one as a separate HTTP request. Not thread-safe.
class LeaseRenewer {
 public:
  explicit LeaseRenewer(EtcdClient& client)
      : client_(client), member_index_(client.GetSelection()) {}

  // Tries each member at most once, for 1.5 s. Returns NotFound if the lease has expired.
  absl::Status RenewLease(int64_t lease_id);
  // The Raft term of the last renewal; 0 before the first.
  uint64_t GetTerm() const { return term_; }

 private:
  absl::StatusOr<etcd::LeaseResponse> SendRenewal(int64_t lease_id);
  void SelectMember(uint64_t member_index);
  // Returns false if no member answers as the leader.
  bool SelectLeader();
  bool IsLeader(uint64_t member_index) const;
  // Returns false unless another member is due for a check, and has a term above `term`.
  bool SelectMemberOfLaterTerm(uint64_t term);
  std::optional<etcd::StatusResponse> FetchStatus(uint64_t member_index) const;

  EtcdClient& client_;
  uint64_t member_index_;  // Modulo the member count.
  std::optional<TimedStream<etcd::LeaseRequest, etcd::LeaseResponse>> stream_;
  uint64_t term_ = 0;
  uint64_t leader_term_ = 0;  // The term in which the selected member is known to be the leader.
  TimePoint next_search_time_;
  uint64_t checked_member_index_ = member_index_ + 1;
  TimePoint next_term_check_time_;
};

}  // namespace flockfork
