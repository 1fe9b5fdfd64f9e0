#include "store/etcd/lease_renewer.h"

#include "store/etcd/etcd_requests.h"

namespace flockfork {
namespace {

// Leaving a leader that is merely slow adds handshakes to its load. If it is dead, its successor
// restarts every lease with the election timeout added, which leaves time for this.
constexpr Duration kRenewalTimeout = 1500ms;
// A search must end well before the next renewal is due.
constexpr Duration kStatusTimeout = 200ms;
constexpr Duration kSearchInterval = 5s;
// Every second renewal. A new leader expires a lease after 4 s.
constexpr Duration kTermCheckInterval = 1500ms;

}  // namespace

absl::Status LeaseRenewer::RenewLease(int64_t lease_id) {
  // One member suffices for a renewal, but a host that can neither read nor write must leave the
  // pool, so that its clones restart elsewhere.
  if (client_.IsCutOffFromMajority()) {
    FF_RETURN_IF_ERROR(
        client_.ReadRange(MakeKeyRead("/"), Clock::now() + kRenewalTimeout).status());
  }
  absl::Status status;
  for (size_t try_count = 0; try_count < client_.GetMemberCount(); ++try_count) {
    const int64_t expected_revision = client_.GetKnownRevision();
    const absl::StatusOr<etcd::LeaseResponse> response = SendRenewal(lease_id);
    if (!response.ok()) {
      status = absl::UnavailableError(response.status().message());
      SelectMember(member_index_ + 1);
      continue;
    }
    if (SelectMemberOfLaterTerm(response->header().raft_term())) {
      status = absl::UnavailableError("the lease was renewed by a deposed leader");
      continue;
    }
    // A backup includes the leases. A renewal is not linearizable, so a read has to decide whether
    // the member only lags.
    if (!client_.UpdateKnownRevision(response->header(), expected_revision)) {
      client_.ReadRange(MakeKeyRead("/"), Clock::now() + kStatusTimeout).IgnoreError();
    }
    if (response->ttl_seconds() <= 0) return absl::NotFoundError("the lease has expired");
    term_ = response->header().raft_term();
    if (term_ != leader_term_ && Clock::now() >= next_search_time_) {
      next_search_time_ = Clock::now() + kSearchInterval;
      if (SelectLeader()) leader_term_ = term_;
    }
    return absl::OkStatus();
  }
  return status;
}

absl::StatusOr<etcd::LeaseResponse> LeaseRenewer::SendRenewal(int64_t lease_id) {
  if (!stream_) {
    stream_.emplace(etcd::Lease::Stub(client_.GetChannel(member_index_)),
                    &etcd::Lease::Stub::PrepareAsyncLeaseKeepAlive);
  }
  const TimePoint deadline = Clock::now() + kRenewalTimeout;
  etcd::LeaseRequest request;
  request.set_lease_id(lease_id);
  FF_RETURN_IF_ERROR(stream_->Write(request, kRenewalTimeout));
  etcd::LeaseResponse response;
  FF_ASSIGN_OR_RETURN(const bool has_response, stream_->Read(response, deadline - Clock::now()));
  if (!has_response) return absl::UnavailableError("etcd ended the stream");
  return response;
}

void LeaseRenewer::SelectMember(uint64_t member_index) {
  if (std::exchange(member_index_, member_index) == member_index) return;
  stream_.reset();
  leader_term_ = 0;
}

bool LeaseRenewer::SelectLeader() {
  for (size_t step = 0; step < client_.GetMemberCount(); ++step) {
    if (!IsLeader(member_index_ + step)) continue;
    SelectMember(member_index_ + step);
    return true;
  }
  return false;
}

// A leader whose disk has stalled does not notice its successor, and keeps confirming renewals.
bool LeaseRenewer::SelectMemberOfLaterTerm(uint64_t term) {
  const size_t member_count = client_.GetMemberCount();
  if (member_count == 1 || Clock::now() < next_term_check_time_) return false;
  if (checked_member_index_ % member_count == member_index_ % member_count) ++checked_member_index_;
  const std::optional<etcd::StatusResponse> response = FetchStatus(checked_member_index_);
  if (!response.has_value() || response->header().raft_term() < term) {
    ++checked_member_index_;
    return false;
  }
  next_term_check_time_ = Clock::now() + kTermCheckInterval;
  if (response->header().raft_term() == term) return false;
  SelectMember(checked_member_index_);
  return true;
}

bool LeaseRenewer::IsLeader(uint64_t member_index) const {
  const std::optional<etcd::StatusResponse> response = FetchStatus(member_index);
  return response.has_value() && response->leader_id() == response->header().member_id() &&
         response->header().raft_term() >= term_;
}

std::optional<etcd::StatusResponse> LeaseRenewer::FetchStatus(uint64_t member_index) const {
  grpc::ClientContext context;
  PrepareEtcdCall(context, Clock::now() + kStatusTimeout);
  etcd::StatusResponse response;
  etcd::Maintenance::Stub stub(client_.GetChannel(member_index));
  if (!stub.Status(&context, {}, &response).ok()) return std::nullopt;
  return response;
}

}  // namespace flockfork
