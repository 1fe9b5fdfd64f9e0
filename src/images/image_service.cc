#include "images/image_service.h"

#include "base/thread_start.h"
#include "cluster/launch/fork_launch.h"
#include "cluster/launch/fork_record.h"
#include "rpc/status.h"

namespace flockfork {

grpc::Status ImageService::LaunchImage(grpc::ServerContext* /*context*/,
                                       const proto::LaunchImageRequest* request,
                                       proto::ImageReply* reply) {
  const absl::StatusOr<std::string> fork_id = StartFork(*request);
  if (fork_id.ok()) reply->set_fork_id(*fork_id);
  return ToGrpcStatus(fork_id.status());
}

grpc::Status ImageService::AuditImage(grpc::ServerContext* /*context*/,
                                      const proto::AuditImageRequest* request,
                                      proto::ImageReply* /*reply*/) {
  return ToGrpcStatus(audit_.ReconcileCopies(request->image_id(), /*min_surplus_age=*/0s));
}

absl::StatusOr<std::string> ImageService::StartFork(const proto::LaunchImageRequest& request) {
  FF_ASSIGN_OR_RETURN(const auto opened, opened_images_.OpenImage(request.record()));
  FF_ASSIGN_OR_RETURN(const ForkRequest fork, opened->MakeForkRequest(request.launch()));
  LaunchRequest launch{
      .record = MakeForkRecord(fork, {.uid = request.record().owner_uid()}, context_.this_host),
      .timeout = std::chrono::milliseconds(fork.arguments.timeout_ms),
      .task_host_name = fork.arguments.task_host_name,
      .ignores_drain = true};
  launch.record.set_stored_image_id(request.record().image_id());
  launch.record.set_container_id(request.container_id());

  const auto outcome = std::make_shared<std::promise<absl::StatusOr<std::string>>>();
  const LaunchCallbacks callbacks{
      .report_success = [outcome](const auto& parent) { outcome->set_value(parent.fork_id); },
      .report_failure = [outcome](const absl::Status& error) { outcome->set_value(error); }};
  std::future<absl::StatusOr<std::string>> fork_id = outcome->get_future();
  FF_RETURN_IF_ERROR(TryStartThread([&] {
    std::thread([this, launch, opened, callbacks] {
      LaunchFork(context_, table_, launch, opened->AcquireImage(), callbacks);
    }).detach();
  }));
  return fork_id.get();
}

}  // namespace flockfork
