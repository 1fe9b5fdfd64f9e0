#include "store/etcd/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "metrics/metrics.h"
#include "proto/etcd.grpc.pb.h"
#include "rpc/status.h"
#include "store/etcd/etcd_watcher.h"
#include "store/etcd/response_check.h"

namespace flockfork {
namespace {

// Grows with each round over the members, so that a slow cluster is not flooded with retries.
constexpr Duration kFirstTryTimeout = 1s;
constexpr Duration kRoundDelay = 50ms;
// A confirmation gets this much longer than twice the duration of the call that it confirms.
constexpr Duration kMinConfirmationTimeout = 400ms;
// Each further member gets a quarter of the caller's time, up to this.
constexpr Duration kFurtherConfirmationTimeout = 5s;
constexpr Duration kConfirmationBackoff = 5s;
constexpr char kRollbackMessage[] = "etcd has returned to an earlier state";
constexpr char kUnconfirmedMessage[] =
    "no second member confirmed its response before the deadline";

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

  // After a timeout, a member is asked only to resolve a contradiction, until it is connected
  // again. A host that reaches a single member would otherwise wait in every call.
  bool IsInBackoff() const {
    const TimePoint end_time = backoff_end_time;
    return end_time != TimePoint::min() &&
           (Clock::now() < end_time ||
            channel->GetState(/*try_to_connect=*/true) != GRPC_CHANNEL_READY);
  }

  // Returns whether this member confirms the response.
  absl::StatusOr<bool> RunCheck(const ResponseCheck& check, TimePoint deadline) {
    // The first try spares the leader. The second waits until the member has applied the log.
    for (const bool is_serializable : {true, false}) {
      etcd::TxnResponse response;
      const absl::Status status = CallUnary(keys, &etcd::KV::Stub::Txn,
                                            check.MakeRequest(is_serializable), response, deadline);
      if (status.ok()) return check.IsConfirmedBy(response);
      if (!absl::StrContains(status.message(), "future revision")) return status;
    }
    return false;
  }

  std::string endpoint;
  std::shared_ptr<grpc::Channel> channel;
  etcd::KV::Stub keys;
  etcd::Lease::Stub leases;
  std::atomic<TimePoint> backoff_end_time = TimePoint::min();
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

absl::StatusOr<etcd::RangeResponse> EtcdClient::ReadRange(const etcd::RangeRequest& request,
                                                          TimePoint deadline) {
  etcd::RangeResponse response;
  const int64_t expected_revision = request.serializable() ? 0 : GetKnownRevision();
  const auto read = [&](Member& member, TimePoint try_deadline) {
    const TimePoint start_time = Clock::now();
    FF_RETURN_IF_ERROR(
        CallUnary(member.keys, &etcd::KV::Stub::Range, request, response, try_deadline));
    if (request.serializable()) return absl::OkStatus();
    return ConfirmResponse(member, ResponseCheck(request, response), start_time, deadline);
  };
  FF_RETURN_IF_ERROR(CallWithFailover(deadline, read));
  // The unconfirmed revision of a damaged member would make the others look rolled back.
  etcd::ResponseHeader header = response.header();
  if (request.serializable()) header.clear_revision();
  FF_RETURN_IF_ERROR(CheckForRollback(header, expected_revision));
  return response;
}

absl::StatusOr<EtcdClient::TransactionResult> EtcdClient::RunTransaction(
    const etcd::TxnRequest& request, TimePoint deadline) {
  TransactionResult result;
  const int64_t expected_revision = GetKnownRevision();
  const absl::Status status = CallWithFailover(deadline, [&](Member& member, TimePoint try_end) {
    const TimePoint start_time = Clock::now();
    absl::Status try_status =
        CallUnary(member.keys, &etcd::KV::Stub::Txn, request, result.response, try_end);
    if (try_status.ok()) {
      try_status =
          ConfirmResponse(member, ResponseCheck(request, result.response), start_time, deadline);
    }
    if (!try_status.ok() && !IsPermanent(try_status)) result.was_retried = true;
    return try_status;
  });
  if (status.ok()) {
    FF_RETURN_IF_ERROR(CheckForRollback(result.response.header(), expected_revision));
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
  if (is_rolled_back_) return absl::DataLossError(kRollbackMessage);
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
      const TimePoint retry_time =
          std::min(deadline, Clock::now() + (round_number + 1) * kRoundDelay);
      // gRPC advances a reconnection only while some thread waits inside it. A call on a
      // disconnected channel fails without waiting, so retries alone would never connect.
      member.channel->WaitForConnected(ToGrpcDeadline(retry_time));
      std::this_thread::sleep_until(retry_time);
    }
  }
  return absl::UnavailableError(
      absl::StrCat("etcd is unavailable (", last_error,
                   "); check that a majority of its members runs with the pool's certificates"));
}

absl::Status EtcdClient::ConfirmResponse(const Member& source, const ResponseCheck& check,
                                         TimePoint start_time, TimePoint deadline) {
  Duration timeout = kMinConfirmationTimeout + 2 * (Clock::now() - start_time);
  const size_t first_index = witness_index_;
  absl::Status status;
  for (size_t index = first_index; index < first_index + members_.size(); ++index) {
    Member& witness = *members_[index % members_.size()];
    if (&witness == &source) continue;
    const TimePoint end_time = Clock::now() + timeout;
    timeout = std::max(timeout, std::min((deadline - start_time) / 4, kFurtherConfirmationTimeout));
    if (status.ok() && witness.IsInBackoff()) continue;
    const absl::StatusOr<bool> is_confirmed = witness.RunCheck(check, std::min(deadline, end_time));
    if (is_confirmed.ok()) witness.backoff_end_time = TimePoint::min();
    if (is_confirmed.value_or(false)) return absl::OkStatus();
    witness_index_ = (index + 1) % members_.size();
    if (is_confirmed.ok()) {
      status = absl::DataLossError("its data differs from that of " + witness.endpoint);
      spdlog::warn("etcd members {} and {} have different data", source.endpoint, witness.endpoint);
    } else if (absl::IsDeadlineExceeded(is_confirmed.status())) {
      if (deadline < end_time) return absl::UnavailableError(kUnconfirmedMessage);
      witness.backoff_end_time = Clock::now() + kConfirmationBackoff;
    }
  }
  if (!status.ok() || members_.size() == 1) return status;
  // No other member has answered. One that does so later can have the intact record.
  const etcd::KeyValue* const entry = check.FindDamagedEntry();
  if (entry == nullptr) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrCat("its record of key ", absl::CHexEscape(entry->key()), " has a wrong checksum"));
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

absl::Status EtcdClient::CheckForRollback(const etcd::ResponseHeader& header,
                                          int64_t expected_revision) {
  if (!UpdateKnownRevision(header, expected_revision) && !is_rolled_back_.exchange(true)) {
    spdlog::critical("{}: its revision was {} in cluster {:x} and is now {} in cluster {:x}",
                     kRollbackMessage, expected_revision, cluster_id_.load(), header.revision(),
                     header.cluster_id());
    on_rollback_();
  }
  return is_rolled_back_ ? absl::DataLossError(kRollbackMessage) : absl::OkStatus();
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
