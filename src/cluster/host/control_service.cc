#include "cluster/host/control_service.h"

#include "base/status.h"
#include "cluster/control/call_tree.h"
#include "cluster/host/release_markers.h"
#include "cluster/provisioning/host_selector.h"
#include "protocol/release_marker.h"
#include "results/unlisted_results.h"
#include "rpc/status.h"
#include "store/host_catalog.h"
#include "store/schema.h"

namespace flockfork {

grpc::Status ControlService::CheckHeader(const proto::CallHeader& header) const {
  if (header.protocol_version() != kControlProtocolVersion) {
    return {grpc::FAILED_PRECONDITION,
            absl::StrFormat("control protocol mismatch: the caller has version %d and this host "
                            "has version %d; run one release on all hosts",
                            header.protocol_version(), kControlProtocolVersion)};
  }
  if (header.host_incarnation() != context_.this_host.incarnation()) {
    // Not NOT_FOUND: only the store shows whether the previous daemon was shut down or crashed.
    return {grpc::FAILED_PRECONDITION, kDaemonRestartedMessage};
  }
  return grpc::Status::OK;
}

grpc::Status ControlService::Dispatch(
    const proto::CallHeader& header, const std::function<absl::Status(ForkParticipant&)>& handler) {
  if (grpc::Status status = CheckHeader(header); !status.ok()) return status;
  const ForkParticipant::Reference participant = table_.JoinFork(header.fork_id());
  const absl::Status epoch_status = participant->CheckEpoch(header.epoch());
  return ToGrpcStatus(epoch_status.ok() ? handler(*participant) : epoch_status);
}

grpc::Status ControlService::ReserveClone(grpc::ServerContext* call,
                                          const proto::ReserveCloneRequest* request,
                                          proto::ReserveCloneReply* reply) {
  return Dispatch(request->header(), [&](ForkParticipant& participant) -> absl::Status {
    // A refusal must arrive before the caller's timeout, or its reason is lost.
    FF_RETURN_IF_ERROR(check_owner_(request->owner_uid(),
                                    Clock::now() - request->fork_age_us() * 1us,
                                    Clock::now() + request->timeout_us() * 1us * 3 / 4));
    FF_ASSIGN_OR_RETURN(*reply, participant.ReserveClone(*request));
    // After the reservation, so that AnnounceDrain either counts it or causes its refusal.
    if (absl::Status status = CheckIsNotDrained(); !status.ok()) {
      participant.CancelReservation(request->reservation_id());
      return status;
    }
    // The coordinator's cancellation may have overtaken this call.
    if (call->IsCancelled()) participant.AbandonReservation(request->reservation_id());
    return absl::OkStatus();
  });
}

grpc::Status ControlService::RestoreClone(grpc::ServerContext* /*call*/,
                                          const proto::RestoreCloneRequest* request,
                                          proto::EmptyReply* /*reply*/) {
  return Dispatch(request->header(), [&](ForkParticipant& participant) {
    absl::Status status = participant.RestoreClone(*request);
    if (!status.ok()) participant.CancelReservation(request->reservation_id());
    return status;
  });
}

grpc::Status ControlService::ReleaseClone(grpc::ServerContext* /*call*/,
                                          const proto::ReleaseCloneRequest* request,
                                          proto::EmptyReply* /*reply*/) {
  return Dispatch(request->header(),
                  [&](ForkParticipant& participant) { return participant.ReleaseClone(*request); });
}

grpc::Status ControlService::ForwardCalls(grpc::ServerContext* call,
                                          const proto::ForwardCallsRequest* request,
                                          grpc::ServerWriter<proto::ForwardCallsReply>* writer) {
  if (grpc::Status status = CheckHeader(request->header()); !status.ok()) return status;
  return ToGrpcStatus(flockfork::ForwardCalls(context_.channels, *request, *call, *writer));
}

grpc::Status ControlService::SendHeartbeat(grpc::ServerContext* /*call*/,
                                           const proto::HeartbeatRequest* request,
                                           proto::EmptyReply* /*reply*/) {
  return Dispatch(request->header(), [&](ForkParticipant& participant) {
    return participant.HandleHeartbeat(*request);
  });
}

grpc::Status ControlService::CancelReservation(grpc::ServerContext* /*call*/,
                                               const proto::CancelReservationRequest* request,
                                               proto::EmptyReply* /*reply*/) {
  return Dispatch(request->header(), [&](ForkParticipant& participant) {
    participant.CancelReservation(request->reservation_id());
    return absl::OkStatus();
  });
}

grpc::Status ControlService::PrepareStandby(grpc::ServerContext* /*call*/,
                                            const proto::PrepareStandbyRequest* request,
                                            proto::EmptyReply* /*reply*/) {
  return Dispatch(request->header(), [&](ForkParticipant& participant) -> absl::Status {
    FF_RETURN_IF_ERROR(
        check_owner_(request->generation().owner_uid(), TimePoint::min(), TimePoint::max()));
    FF_RETURN_IF_ERROR(CheckIsNotDrained());
    return participant.PrepareStandby(*request);
  });
}

grpc::Status ControlService::Ping(grpc::ServerContext* /*call*/, const proto::PingRequest* request,
                                  proto::EmptyReply* /*reply*/) {
  return CheckHeader(request->header());
}

grpc::Status ControlService::DeliverMessage(grpc::ServerContext* /*call*/,
                                            const proto::DeliverMessageRequest* request,
                                            proto::EmptyReply* /*reply*/) {
  const auto participant = table_.FindFork(request->fork_id());
  const auto member = participant ? participant->FindMember(request->destination()) : nullptr;
  if (member == nullptr) return {grpc::NOT_FOUND, "the destination does not run on this host"};
  return ToGrpcStatus(member->GetMessenger().AcceptMessage(*request));
}

grpc::Status ControlService::ProbeReceiver(grpc::ServerContext* /*call*/,
                                           const proto::ProbeReceiverRequest* request,
                                           proto::ProbeReceiverReply* reply) {
  const auto participant = table_.FindFork(request->fork_id());
  if (const auto member = participant ? participant->FindMember(request->member()) : nullptr) {
    reply->set_activity_count(
        member->GetMessenger().AnswerProbe(request->deadlocked_activity_count()));
  }
  return grpc::Status::OK;
}

grpc::Status ControlService::ReadLiveUsage(grpc::ServerContext* /*call*/,
                                           const proto::ReadLiveUsageRequest* request,
                                           proto::MemberRecord* reply) {
  const auto participant = table_.FindFork(request->fork_id());
  const proto::MemberAttempt& clone = request->clone();
  const auto attempt =
      participant ? participant->GetAttempts().FindAttempt(clone.member_id(), clone.attempt())
                  : nullptr;
  if (attempt == nullptr) return {grpc::NOT_FOUND, "the attempt does not run on this host"};
  *reply->mutable_paging() = attempt->GetProcess().GetMemory().GetSummary();
  *reply->mutable_usage() = attempt->MeasureUsage();
  if (attempt->HasNamespaceHold()) reply->set_state(proto::MemberRecord::FAILED);
  return grpc::Status::OK;
}

grpc::Status ControlService::ReadTaskDemand(grpc::ServerContext* /*call*/,
                                            const proto::ReadTaskDemandRequest* request,
                                            proto::TaskDemand* reply) {
  grpc::Status status = CheckHeader(request->header());
  if (status.ok()) *reply = read_demand_(*request);
  return status;
}

grpc::Status ControlService::ReadLaunchFailure(grpc::ServerContext* /*call*/,
                                               const proto::ReadLaunchFailureRequest* request,
                                               proto::LaunchFailure* reply) {
  const auto participant = table_.FindFork(request->fork_id());
  const auto abort_reason = participant ? participant->GetLaunchFailure() : std::nullopt;
  if (!abort_reason) return {grpc::NOT_FOUND, "no launch of this fork has failed"};
  reply->set_abort_reason(*abort_reason);
  return grpc::Status::OK;
}

grpc::Status ControlService::FindProcess(grpc::ServerContext* /*call*/,
                                         const proto::FindProcessRequest* request,
                                         proto::EmptyReply* /*reply*/) {
  if (request->host_name() != context_.this_host.name()) {
    return {grpc::UNAVAILABLE, "the address now belongs to " + context_.this_host.name()};
  }
  const absl::StatusOr<std::string> start_id = ReadProcessStartId(request->pid());
  if (start_id.ok() && *start_id != request->start_id()) {
    return {grpc::NOT_FOUND, "the PID belongs to a later process"};
  }
  return ToGrpcStatus(start_id.status());
}

grpc::Status ControlService::ReadOwnerState(grpc::ServerContext* call,
                                            const proto::ReadOwnerStateRequest* request,
                                            proto::ReadOwnerStateReply* reply) {
  if (const absl::Status status = ValidateForkId(request->fork_id()); !status.ok())
    return ToGrpcStatus(status);
  proto::FindProcessRequest process;
  process.set_host_name(request->owner().host().name());
  process.set_pid(request->owner().pid());
  process.set_start_id(request->owner().start_id());
  grpc::Status status = FindProcess(call, &process, nullptr);
  if (!status.ok() && status.error_code() != grpc::NOT_FOUND) return status;
  // After the lookup, because the owner confirms before it exits.
  const ReleaseMarkers markers(context_.config);
  const std::string marker_name = request->fork_id() + kConfirmationMarkerSuffix;
  if (markers.IsReleased(marker_name)) {
    reply->set_state(proto::ReadOwnerStateReply::CONFIRMED);
  } else if (!status.ok()) {
    // A boot deletes the marker, and a container may lack its directory.
    const bool could_confirm =
        !request->owner().is_in_container() && markers.ListForkIds().contains(marker_name);
    reply->set_state(could_confirm ? proto::ReadOwnerStateReply::EXITED
                                   : proto::ReadOwnerStateReply::LOST);
  }
  return grpc::Status::OK;
}

grpc::Status ControlService::AnnounceDrain(grpc::ServerContext* /*call*/,
                                           const proto::AnnounceDrainRequest* /*request*/,
                                           proto::AnnounceDrainReply* reply) {
  ++drain_announcement_count_;
  reply->set_clone_count(context_.admission.GetUsage().clone_count);
  handle_drain_(*reply);  // Afterwards, so that it finds the last files of a clone that has ended.
  for (const auto& participant : table_.ListForks()) {
    if (participant->HasUnreadResult()) reply->add_unread_fork_ids(participant->GetForkId());
  }
  return grpc::Status::OK;
}

grpc::Status ControlService::CheckUnlistedResults(
    grpc::ServerContext* /*call*/, const proto::CheckUnlistedResultsRequest* /*request*/,
    proto::EmptyReply* /*reply*/) {
  const auto paths = FindUnlistedResults(context_.data_directory, context_.forks.GetEtcdClient());
  if (!paths.ok() || paths->empty()) return ToGrpcStatus(paths.status());
  return {grpc::FAILED_PRECONDITION,
          absl::StrFormat(
              "%s can be shut down, but its disk has %d results that etcd does not list and that a "
              "drain cannot move, such as %s. A restore from a newer backup would need them. Move "
              "them to other storage or delete them, and repeat the command",
              context_.this_host.name(), paths->size(), paths->front().string())};
}

absl::Status ControlService::CheckIsNotDrained() {
  uint64_t announcement_count = drain_announcement_count_;
  if (announcement_count == 0) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const bool is_draining,
                      HostCatalog(context_.forks.GetEtcdClient())
                          .IsDraining(context_.this_host.name(), GetStoreDeadline()));
  if (is_draining) return absl::ResourceExhaustedError("draining");
  drain_announcement_count_.compare_exchange_strong(announcement_count, 0);
  return absl::OkStatus();
}

}  // namespace flockfork
