#include "store/store_quota.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "proto/etcd.grpc.pb.h"
#include "rpc/status.h"
#include "store/schema.h"

namespace flockfork {
namespace {

using Stub = etcd::Maintenance::Stub;

constexpr Duration kStatusTimeout = 1s;
constexpr Duration kBarrierTimeout = 3s;
constexpr Duration kDefragmentationTimeout = 60s;
// Reading the quota is slow, and no pool works with less than twice this size.
constexpr int64_t kAlwaysAdmittedBytes = 512 << 10;

template <typename Request, typename Response>
absl::Status CallMaintenance(const std::shared_ptr<grpc::Channel>& channel,
                             grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                          Response*),
                             const Request& request, Response& response, TimePoint deadline) {
  grpc::ClientContext context;
  PrepareEtcdCall(context, deadline);
  return FromGrpcStatus((Stub(channel).*method)(&context, request, &response));
}

// A member answers a write once it has applied the log up to it.
absl::Status CheckMemberIsCurrent(const std::shared_ptr<grpc::Channel>& channel) {
  etcd::TxnRequest request;
  *request.add_on_success() = MakeBarrier();
  etcd::TxnResponse response;
  grpc::ClientContext context;
  PrepareEtcdCall(context, Clock::now() + kBarrierTimeout);
  return FromGrpcStatus(etcd::KV::Stub(channel).Txn(&context, request, &response));
}

bool HasSpaceAlarm(const etcd::StatusResponse& status) {
  return std::ranges::any_of(status.errors(),
                             [](const auto& error) { return absl::StrContains(error, "NOSPACE"); });
}

}  // namespace

absl::Status StoreQuota::MakeQuotaError(const etcd::StatusResponse& status, int64_t quota_bytes,
                                        const Limit& limit) {
  return absl::ResourceExhaustedError(
      absl::StrFormat("the records in etcd take %d KiB, more than %s of its quota of %d KiB; "
                      "collect results with "
                      "`flockfork results`, and delete forks with `flockfork remove`",
                      status.used_bytes() >> 10, limit.name, quota_bytes >> 10));
}

absl::Status StoreQuota::CheckRoom(const Limit& limit, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(etcd::StatusResponse status, ReadStatus(deadline));
  const auto has_room = [&] {
    return status.used_bytes() <=
           std::max(kAlwaysAdmittedBytes, client_.known_quota_bytes_ / 8 * limit.eighth_count);
  };
  if (!has_room()) client_.known_quota_bytes_ = client_.read_quota_();
  if (has_room()) return absl::OkStatus();
  if (HasSpaceAlarm(status)) return MakeQuotaError(status, client_.known_quota_bytes_, limit);
  // etcd counts the pages of a compaction as free only after further writes.
  FF_RETURN_IF_ERROR(DiscardHistory(deadline));
  FF_RETURN_IF_ERROR(DiscardHistory(deadline));
  FF_ASSIGN_OR_RETURN(status, ReadStatus(deadline));
  return has_room() ? absl::OkStatus() : MakeQuotaError(status, client_.known_quota_bytes_, limit);
}

absl::Status StoreQuota::ReclaimSpace(TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(etcd::StatusResponse status, ReadStatus(deadline));
  if (!HasSpaceAlarm(status)) return absl::OkStatus();
  deadline = std::max(deadline, Clock::now() + kDefragmentationTimeout);
  FF_RETURN_IF_ERROR(client_.CompactHistory(status.header().revision(), deadline));
  const int64_t quota_bytes = client_.read_quota_();
  // A member that is down raises the alarm again when it returns.
  for (size_t index = 0; index < client_.GetMemberCount(); ++index) {
    DefragmentMember(index, quota_bytes).IgnoreError();
  }
  FF_ASSIGN_OR_RETURN(status, ReadStatus(deadline));
  if (status.file_bytes() > quota_bytes - quota_bytes / 32)
    return MakeQuotaError(status, quota_bytes, kForkLimit);
  spdlog::warn("etcd had reached its quota; it now has file_bytes={}", status.file_bytes());
  return ClearAlarms(deadline);
}

absl::StatusOr<etcd::StatusResponse> StoreQuota::ReadStatus(TimePoint deadline) {
  etcd::StatusResponse status;
  FF_RETURN_IF_ERROR(
      client_.CallWithFailover(deadline, [&](EtcdClient::Member&, TimePoint try_end) {
        return CallMaintenance(client_.GetChannel(client_.GetSelection()), &Stub::Status, {},
                               status, try_end);
      }));
  return status;
}

absl::Status StoreQuota::DiscardHistory(TimePoint deadline) {
  FF_RETURN_IF_ERROR(RunOperations(client_, {MakePut(kLastTrimKey, "")}, deadline).status());
  return client_.CompactHistory(client_.GetKnownRevision(), deadline);
}

absl::Status StoreQuota::DefragmentMember(size_t member_index, int64_t quota_bytes) {
  const std::shared_ptr<grpc::Channel> channel = client_.GetChannel(member_index);
  etcd::StatusResponse status;
  FF_RETURN_IF_ERROR(
      CallMaintenance(channel, &Stub::Status, {}, status, Clock::now() + kStatusTimeout));
  // Another daemon has done it.
  if (status.file_bytes() < quota_bytes - quota_bytes / 4) return absl::OkStatus();
  // Before etcd 3.4.38, a defragmentation that overlaps the installation of the leader's snapshot
  // replaces that snapshot with the old database. A member that has caught up needs no snapshot.
  FF_RETURN_IF_ERROR(CheckMemberIsCurrent(channel));
  etcd::DefragmentResponse response;
  return CallMaintenance(channel, &Stub::Defragment, {}, response,
                         Clock::now() + kDefragmentationTimeout);
}

absl::Status StoreQuota::ClearAlarms(TimePoint deadline) {
  const std::shared_ptr<grpc::Channel> channel = client_.GetChannel(client_.GetSelection());
  etcd::AlarmResponse listing;
  FF_RETURN_IF_ERROR(CallMaintenance(channel, &Stub::Alarm, {}, listing, deadline));
  for (const etcd::AlarmResponse::Alarm& alarm : listing.alarms()) {
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_type(etcd::AlarmRequest::NO_SPACE);
    etcd::AlarmResponse response;
    FF_RETURN_IF_ERROR(CallMaintenance(channel, &Stub::Alarm, request, response, deadline));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
