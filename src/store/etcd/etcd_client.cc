#include "store/etcd/etcd_client.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "metrics/metrics.h"
#include "proto/etcd.grpc.pb.h"
#include "rpc/status.h"
#include "store/etcd/etcd_requests.h"
#include "store/etcd/etcd_watcher.h"
#include "store/etcd/response_check.h"

namespace flockfork {
namespace {

// Grows with each round over the members, so that a slow cluster is not flooded with retries.
constexpr Duration kFirstTryTimeout = 1s;
constexpr Duration kRoundDelay = 50ms;
// A confirmation gets this much longer than twice the duration of the call that it confirms.
constexpr Duration kMinConfirmationTimeout = 400ms;
// That timeout doubles with each member that exceeds it, up to this.
constexpr Duration kMaxConfirmationTimeout = 5s;
constexpr Duration kMajorityLossTimeout = 10s;
constexpr char kRollbackMessage[] = "etcd has returned to an earlier state";
constexpr char kUnconfirmedMessage[] = "no majority of the members confirmed its response";

// etcd also reports transient conditions as FailedPrecondition ("not leader") and as
// ResourceExhausted ("too many requests"). It can apply a write and still answer "space exceeded".
bool IsPermanent(const absl::Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsOutOfRange(status) || absl::IsNotFound(status);
}

template <typename Stub, typename Request, typename Response>
absl::Status CallUnary(Stub& stub,
                       grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                    Response*),
                       const Request& request, Response& response, TimePoint deadline) {
  grpc::ClientContext context;
  PrepareEtcdCall(context, deadline);
  return FromGrpcStatus((stub.*method)(&context, request, &response));
}

bool IsReadOnly(const etcd::RangeRequest& /*request*/) { return true; }

bool IsReadOnly(const etcd::TxnRequest& request) {
  return std::ranges::all_of(request.on_success(), &etcd::Operation::has_range) &&
         std::ranges::all_of(request.on_failure(), &etcd::Operation::has_range);
}

}  // namespace

void PrepareEtcdCall(grpc::ClientContext& context, TimePoint deadline) {
  SetDeadline(context, deadline);
  context.AddMetadata("hasleader", "true");
}

struct EtcdClient::Member {
  Member(std::string endpoint, const ChannelPool& channels)
      : endpoint(std::move(endpoint)),
        channel(channels.CreateEtcdChannel(this->endpoint)),
        keys(channel),
        leases(channel) {}

  // Returns at `end_time`. gRPC advances a reconnection only while some thread waits inside it. A
  // call on a disconnected channel fails without waiting, so retries alone would never connect.
  void ConnectUntil(TimePoint end_time) const {
    channel->WaitForConnected(ToGrpcDeadline(end_time));
    std::this_thread::sleep_until(end_time);
  }

  void RecordTerm(const etcd::ResponseHeader& header) {
    uint64_t known_term = term;
    while (known_term < header.raft_term() &&
           !term.compare_exchange_weak(known_term, header.raft_term())) {
    }
  }

  // Returns whether this member confirms the response.
  absl::StatusOr<bool> RunCheck(const ResponseCheck& check, TimePoint deadline) {
    // The first try spares the leader. The second waits until the member has applied the log.
    for (const bool is_serializable : {true, false}) {
      etcd::TxnResponse response;
      const absl::Status status = CallUnary(keys, &etcd::KV::Stub::Txn,
                                            check.MakeRequest(is_serializable), response, deadline);
      if (status.ok()) {
        RecordTerm(response.header());
        return check.IsConfirmedBy(response);
      }
      if (!absl::StrContains(status.message(), "future revision")) return status;
    }
    return false;
  }

  std::string endpoint;
  std::shared_ptr<grpc::Channel> channel;
  etcd::KV::Stub keys;
  etcd::Lease::Stub leases;
  std::atomic<uint64_t> term = 0;  // The member has applied an entry of this Raft term.
};

absl::StatusOr<std::unique_ptr<EtcdClient>> EtcdClient::Create(
    const ChannelPool& channels, const std::vector<std::string>& endpoints) {
  if (endpoints.empty()) return absl::InvalidArgumentError("the list of etcd endpoints is empty");
  std::unique_ptr<EtcdClient> client(new EtcdClient);
  for (const std::string& url : endpoints) {
    const absl::string_view endpoint = absl::StripSuffix(absl::StripPrefix(url, "https://"), "/");
    if (absl::StrContains(endpoint, '/') || !absl::StrContains(endpoint, ':')) {
      return absl::InvalidArgumentError(
          absl::StrCat("etcd endpoint \"", url, "\" does not have the form https://HOST:PORT"));
    }
    client->members_.push_back(std::make_unique<Member>(std::string(endpoint), channels));
  }
  return client;
}

// The random first selection spreads the pool's daemons over the members.
EtcdClient::EtcdClient()
    : selection_(GenerateRandom<uint32_t>()),
      witness_index_(selection_ + 1),
      watcher_(std::make_unique<EtcdWatcher>(*this)) {}

EtcdClient::~EtcdClient() { watcher_->StopThread(); }

// Before etcd 3.4.42, a deposed leader can grant a linearizable read that misses the writes of its
// successor. A majority has applied each confirmed write, so one member of any majority reports a
// term that is at least that of the write. A read is therefore current if `source` had reached the
// highest reported term before the request, since it ignores the leaders of earlier terms.
template <typename Request, typename Response>
absl::Status EtcdClient::CallAndConfirm(Member& source, const Request& request,
                                        const Response& response,
                                        const std::function<absl::Status()>& send_request,
                                        TimePoint deadline) {
  while (true) {
    const uint64_t previous_term = source.term;
    const TimePoint start_time = Clock::now();
    FF_RETURN_IF_ERROR(send_request());
    source.RecordTerm(response.header());
    FF_ASSIGN_OR_RETURN(
        const uint64_t witness_term,
        ConfirmResponse(source, ResponseCheck(request, response), start_time, deadline));
    // Terms of different clusters are not comparable, and CheckForRollback refuses the response.
    const bool is_other_cluster = cluster_id_ != 0 && cluster_id_ != response.header().cluster_id();
    const uint64_t source_term = source.term;
    if (!IsReadOnly(request) || is_other_cluster) return absl::OkStatus();
    if (source_term < witness_term) return absl::UnavailableError("it has missed an election");
    if (source_term == previous_term) return absl::OkStatus();
  }
}

absl::StatusOr<etcd::RangeResponse> EtcdClient::ReadRange(const etcd::RangeRequest& request,
                                                          TimePoint deadline) {
  etcd::RangeResponse response;
  const int64_t expected_revision = request.serializable() ? 0 : GetKnownRevision();
  const auto read = [&](Member& member, TimePoint try_deadline) {
    const auto send_request = [&] {
      return CallUnary(member.keys, &etcd::KV::Stub::Range, request, response, try_deadline);
    };
    return request.serializable()
               ? send_request()
               : CallAndConfirm(member, request, response, send_request, deadline);
  };
  FF_RETURN_IF_ERROR(CallWithFailover(deadline, read));
  // The unconfirmed revision of a damaged member would make the others look rolled back.
  etcd::ResponseHeader header = response.header();
  if (request.serializable()) header.clear_revision();
  FF_RETURN_IF_ERROR(CheckForRollback(header, expected_revision, deadline));
  return response;
}

absl::StatusOr<EtcdClient::TransactionResult> EtcdClient::RunTransaction(
    const etcd::TxnRequest& request, TimePoint deadline) {
  TransactionResult result;
  const int64_t expected_revision = GetKnownRevision();
  const absl::Status status = CallWithFailover(deadline, [&](Member& member, TimePoint try_end) {
    const auto send_request = [&] {
      return CallUnary(member.keys, &etcd::KV::Stub::Txn, request, result.response, try_end);
    };
    absl::Status try_status =
        CallAndConfirm(member, request, result.response, send_request, deadline);
    if (!try_status.ok() && !IsPermanent(try_status)) result.was_retried = true;
    return try_status;
  });
  if (status.ok()) {
    FF_RETURN_IF_ERROR(CheckForRollback(result.response.header(), expected_revision, deadline));
    return result;
  }
  // A refusal of the last try says nothing about the earlier ones.
  return result.was_retried ? absl::UnavailableError(status.message()) : status;
}

absl::Status EtcdClient::CompactHistory(int64_t revision, TimePoint deadline) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(true);
  etcd::CompactionResponse response;
  const absl::Status status = CallWithFailover(deadline, [&](Member& member, TimePoint try_end) {
    return CallUnary(member.keys, &etcd::KV::Stub::Compact, request, response, try_end);
  });
  return absl::IsOutOfRange(status) ? absl::OkStatus() : status;  // Already compacted.
}

absl::StatusOr<int64_t> EtcdClient::GrantLease(std::chrono::seconds ttl, TimePoint deadline) {
  etcd::LeaseGrantRequest request;
  request.set_ttl_seconds(ttl.count());
  etcd::LeaseResponse response;
  FF_RETURN_IF_ERROR(CallWithFailover(deadline, [&](Member& member, TimePoint try_deadline) {
    return CallUnary(member.leases, &etcd::Lease::Stub::LeaseGrant, request, response,
                     try_deadline);
  }));
  return response.lease_id();
}

absl::Status EtcdClient::RevokeLease(int64_t lease_id, TimePoint deadline) {
  etcd::LeaseRequest request;
  request.set_lease_id(lease_id);
  etcd::LeaseResponse response;
  return CallWithFailover(deadline, [&](Member& member, TimePoint try_deadline) {
    return CallUnary(member.leases, &etcd::Lease::Stub::LeaseRevoke, request, response,
                     try_deadline);
  });
}

absl::Status EtcdClient::CallWithFailover(TimePoint deadline, const Call& call) {
  FF_RETURN_IF_ERROR(GetRollbackStatus());
  std::string last_error = "the deadline passed before the first try";
  for (size_t try_count = 0; Clock::now() < deadline;) {
    const uint64_t selection = selection_;
    Member& member = *members_[selection % members_.size()];
    const TimePoint start_time = Clock::now();
    const auto round_number = static_cast<int>(std::min<size_t>(try_count / members_.size(), 4));
    const TimePoint try_deadline =
        std::min(deadline, start_time + (round_number + 1) * kFirstTryTimeout);
    const absl::Status status = call(member, try_deadline);
    if (status.ok() || IsPermanent(status)) return status;

    last_error = absl::StrCat(member.endpoint, ": ", status.message());
    // The remainder of a caller's deadline can be too short for a healthy member.
    const bool is_member_suspect = absl::IsDeadlineExceeded(status)
                                       ? try_deadline - start_time > kFirstTryTimeout / 2
                                       : !absl::StrContains(status.message(), "space exceeded") &&
                                             status.message() != kUnconfirmedMessage;
    if (is_member_suspect) {
      spdlog::debug("etcd call failed: {}", last_error);
      ReportFailure(selection);
    }
    if (++try_count % members_.size() == 0) {
      member.ConnectUntil(std::min(deadline, Clock::now() + (round_number + 1) * kRoundDelay));
    }
  }
  return absl::UnavailableError(
      absl::StrCat("etcd is unavailable (", last_error,
                   "); check that a majority of its members runs with the pool's certificates"));
}

absl::StatusOr<uint64_t> EtcdClient::ConfirmResponse(const Member& source,
                                                     const ResponseCheck& check,
                                                     TimePoint start_time, TimePoint deadline) {
  std::deque<size_t> pending_indexes;
  for (size_t first_index = witness_index_, step = 0; step < members_.size(); ++step) {
    const size_t index = (first_index + step) % members_.size();
    if (members_[index].get() != &source) pending_indexes.push_back(index);
  }
  Duration timeout = kMinConfirmationTimeout + 2 * (Clock::now() - start_time);
  uint64_t highest_term = 0;
  absl::Status contradiction;
  for (size_t missing_count = members_.size() / 2, try_count = 0; missing_count > 0; ++try_count) {
    const bool has_asked_all = try_count >= members_.size() - 1;
    if (has_asked_all) FF_RETURN_IF_ERROR(contradiction);
    if (Clock::now() >= deadline) {
      TimePoint never = TimePoint::max();
      unconfirmed_since_.compare_exchange_strong(never, start_time);
      return absl::UnavailableError(kUnconfirmedMessage);
    }
    const size_t index = pending_indexes.front();
    pending_indexes.pop_front();
    Member& witness = *members_[index];
    if (has_asked_all) witness.ConnectUntil(std::min(deadline, Clock::now() + kRoundDelay));
    const absl::StatusOr<bool> is_confirmed =
        witness.RunCheck(check, std::min(deadline, Clock::now() + timeout));
    if (is_confirmed.value_or(false)) {
      highest_term = std::max(highest_term, witness.term.load());
      if (missing_count-- == members_.size() / 2) witness_index_ = index;
    } else if (is_confirmed.ok()) {
      contradiction = absl::DataLossError("its data differs from that of " + witness.endpoint);
      spdlog::warn("etcd members {} and {} have different data", source.endpoint, witness.endpoint);
    } else if (absl::IsOutOfRange(is_confirmed.status())) {
      return absl::UnavailableError(kUnconfirmedMessage);  // The revision has been compacted.
    } else {
      pending_indexes.push_back(index);
      witness_index_ = (index + 1) % members_.size();
      if (absl::IsDeadlineExceeded(is_confirmed.status())) {
        timeout = std::max(timeout, std::min(2 * timeout, kMaxConfirmationTimeout));
      }
    }
  }
  unconfirmed_since_ = TimePoint::max();
  return highest_term;
}

bool EtcdClient::IsCutOffFromMajority() const {
  return unconfirmed_since_.load() < Clock::now() - kMajorityLossTimeout;
}

bool EtcdClient::UpdateKnownRevision(const etcd::ResponseHeader& header,
                                     int64_t expected_revision) {
  uint64_t cluster_id = 0;
  if (!cluster_id_.compare_exchange_strong(cluster_id, header.cluster_id()) &&
      cluster_id != header.cluster_id()) {
    return false;
  }
  int64_t known_revision = known_revision_;
  while (known_revision < header.revision() &&
         !known_revision_.compare_exchange_weak(known_revision, header.revision())) {
  }
  return header.revision() >= expected_revision;
}

absl::Status EtcdClient::CheckForRollback(etcd::ResponseHeader header, int64_t expected_revision,
                                          TimePoint deadline) {
  // A stale read must not end the daemon. A request that passes through etcd's log cannot be stale.
  if (header.revision() < expected_revision && header.cluster_id() == cluster_id_) {
    etcd::TxnRequest barrier;
    *barrier.add_on_success() = MakeBarrier();
    etcd::TxnResponse response;
    FF_RETURN_IF_ERROR(CallWithFailover(deadline, [&](Member& member, TimePoint try_end) {
      return CallUnary(member.keys, &etcd::KV::Stub::Txn, barrier, response, try_end);
    }));
    header = response.header();
    if (header.revision() >= expected_revision) {
      return absl::UnavailableError("etcd is unavailable (a member has sent a stale response)");
    }
  }
  if (!UpdateKnownRevision(header, expected_revision) && !is_rolled_back_.exchange(true)) {
    spdlog::critical("{}: its revision was {} in cluster {:x} and is now {} in cluster {:x}",
                     kRollbackMessage, expected_revision, cluster_id_.load(), header.revision(),
                     header.cluster_id());
    on_rollback_();
    rollback_handled_.Notify();
  }
  return GetRollbackStatus();
}

absl::Status EtcdClient::GetRollbackStatus() const {
  if (!is_rolled_back_) return absl::OkStatus();
  rollback_handled_.WaitForNotification();
  return absl::DataLossError(kRollbackMessage);
}

std::shared_ptr<grpc::Channel> EtcdClient::GetChannel(uint64_t selection) const {
  return members_[selection % members_.size()]->channel;
}

void EtcdClient::ReportFailure(uint64_t selection) {
  if (!selection_.compare_exchange_strong(selection, selection + 1)) return;
  GetMetrics().etcd_failovers.Increment();
  watcher_->WakeThread();
}

}  // namespace flockfork
