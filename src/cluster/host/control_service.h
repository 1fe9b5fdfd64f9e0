#pragma once

#include "cluster/host/fork_table.h"
#include "proto/control.grpc.pb.h"

namespace flockfork {

// Checks each call of proto/control.proto and passes it to the fork's participant.
class ControlService final : public proto::Control::Service {
 public:
  // Tells whether a user may have a clone or a standby on this host. Can block until `deadline`.
  // `start_time` is that of the fork.
  using OwnerCheck = std::function<absl::Status(uid_t, TimePoint start_time, TimePoint deadline)>;
  using DemandReader = std::function<proto::TaskDemand(const proto::ReadTaskDemandRequest&)>;
  // Starts to vacate this host, and adds the work that remains to the reply.
  using DrainHandler = std::function<void(proto::AnnounceDrainReply&)>;

  ControlService(const ClusterContext& context, ForkTable& table, OwnerCheck check_owner,
                 DemandReader read_demand, DrainHandler handle_drain)
      : context_(context),
        table_(table),
        check_owner_(std::move(check_owner)),
        read_demand_(std::move(read_demand)),
        handle_drain_(std::move(handle_drain)) {}

  grpc::Status ReserveClone(grpc::ServerContext* call, const proto::ReserveCloneRequest* request,
                            proto::ReserveCloneReply* reply) override;
  grpc::Status RestoreClone(grpc::ServerContext* call, const proto::RestoreCloneRequest* request,
                            proto::EmptyReply* reply) override;
  grpc::Status ReleaseClone(grpc::ServerContext* call, const proto::ReleaseCloneRequest* request,
                            proto::EmptyReply* reply) override;
  grpc::Status ForwardCalls(grpc::ServerContext* call, const proto::ForwardCallsRequest* request,
                            grpc::ServerWriter<proto::ForwardCallsReply>* writer) override;
  grpc::Status SendHeartbeat(grpc::ServerContext* call, const proto::HeartbeatRequest* request,
                             proto::EmptyReply* reply) override;
  grpc::Status CancelReservation(grpc::ServerContext* call,
                                 const proto::CancelReservationRequest* request,
                                 proto::EmptyReply* reply) override;
  grpc::Status PrepareStandby(grpc::ServerContext* call,
                              const proto::PrepareStandbyRequest* request,
                              proto::EmptyReply* reply) override;
  grpc::Status Ping(grpc::ServerContext* call, const proto::PingRequest* request,
                    proto::EmptyReply* reply) override;
  grpc::Status DeliverMessage(grpc::ServerContext* call,
                              const proto::DeliverMessageRequest* request,
                              proto::EmptyReply* reply) override;
  grpc::Status ProbeReceiver(grpc::ServerContext* call, const proto::ProbeReceiverRequest* request,
                             proto::ProbeReceiverReply* reply) override;
  grpc::Status ReadLiveUsage(grpc::ServerContext* call, const proto::ReadLiveUsageRequest* request,
                             proto::MemberRecord* reply) override;
  grpc::Status ReadTaskDemand(grpc::ServerContext* call,
                              const proto::ReadTaskDemandRequest* request,
                              proto::TaskDemand* reply) override;
  grpc::Status ReadLaunchFailure(grpc::ServerContext* call,
                                 const proto::ReadLaunchFailureRequest* request,
                                 proto::LaunchFailure* reply) override;
  grpc::Status FindProcess(grpc::ServerContext* call, const proto::FindProcessRequest* request,
                           proto::EmptyReply* reply) override;
  grpc::Status ReadOwnerState(grpc::ServerContext* call,
                              const proto::ReadOwnerStateRequest* request,
                              proto::ReadOwnerStateReply* reply) override;
  grpc::Status AnnounceDrain(grpc::ServerContext* call, const proto::AnnounceDrainRequest* request,
                             proto::AnnounceDrainReply* reply) override;
  grpc::Status CheckUnlistedResults(grpc::ServerContext* call,
                                    const proto::CheckUnlistedResultsRequest* request,
                                    proto::EmptyReply* reply) override;

 private:
  // A coordinator can have chosen this host before the drain.
  absl::Status CheckIsNotDrained();
  grpc::Status CheckHeader(const proto::CallHeader& header) const;
  grpc::Status Dispatch(const proto::CallHeader& header,
                        const std::function<absl::Status(ForkParticipant&)>& handler);

  const ClusterContext& context_;
  ForkTable& table_;
  const OwnerCheck check_owner_;
  const DemandReader read_demand_;
  const DrainHandler handle_drain_;
  std::atomic<uint64_t> drain_announcement_count_ = 0;  // Since the flag was last found unset.
};

}  // namespace flockfork
