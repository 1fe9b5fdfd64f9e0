#include "images/image_session.h"

#include <absl/strings/str_join.h>

#include "base/fd_wait.h"
#include "client/framing.h"
#include "client/parent_limits.h"
#include "cluster/launch/retained_images.h"
#include "cluster/placement/live_placement.h"
#include "images/image_pin.h"
#include "images/image_replicas.h"
#include "images/image_service.h"
#include "images/image_storage.h"
#include "images/parent_directory.h"
#include "proto/admin.pb.h"
#include "proto/control.grpc.pb.h"
#include "results/replica_placement.h"
#include "rpc/status.h"
#include "slurm/host_list.h"

namespace flockfork {
namespace {

// A launch outlasts its own timeout while its outcome is unknown.
constexpr Duration kLaunchOutcomeTimeout = 10s;
constexpr Duration kPingTimeout = 2s;

class ImageSession {
 public:
  ImageSession(ImageService& images, const ImageCaller& caller, const proto::ImageCall& call)
      : images_(images), caller_(caller), call_(call) {}

  absl::Status ServeCall() {
    switch (call_.operation_case()) {
      case proto::ImageCall::kStore:
        FF_RETURN_IF_ERROR(StoreCapture());
        break;
      case proto::ImageCall::kPin:
        FF_RETURN_IF_ERROR(PinImage());
        break;
      case proto::ImageCall::kLaunch:
        FF_RETURN_IF_ERROR(LaunchImage());
        break;
      case proto::ImageCall::kRemoveName:
        FF_RETURN_IF_ERROR(RemoveName());
        break;
      default:
        return absl::UnimplementedError("the ImageCall has no known operation");
    }
    proto::AdminResponse response;
    response.set_data(reply_.SerializeAsString());
    FF_RETURN_IF_ERROR(SendFrame(caller_.connection_fd, response));
    if (!reply_.image_id().empty())
      WaitForFdEvents(caller_.connection_fd, POLLIN, TimePoint::max());
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<ParentCatalog::Entry> ReadName() const {
    return ParentCatalog(context_.forks.GetEtcdClient())
        .ReadEntry(caller_.uid, call_.name(), GetEtcdDeadline());
  }

  absl::StatusOr<proto::StoredImageRecord> ReadOwnImage(const std::string& image_id) {
    FF_ASSIGN_OR_RETURN(auto entry, catalog_.ReadEntry(image_id, GetEtcdDeadline()));
    if (entry.record.owner_uid() != caller_.uid) return MakeImageNotFoundError(image_id);
    return std::move(entry.record);
  }

  absl::Status StoreCapture() {
    proto::ImageReply attachment;
    FF_RETURN_IF_ERROR(ReceiveFrame(caller_.connection_fd, attachment, kMaxParentResponseBytes,
                                    kAdminRequestTimeout));
    const SharedCapturedImage image =
        context_.retained_images->TakeCapture(caller_.uid, call_.store().capture_id());
    if (image == nullptr) {
      return absl::AbortedError(
          "the program has ended or flockforkd has restarted since the capture; try again");
    }
    proto::StoredImageRecord record = MakeImageRecord(*image, call_.store().command());
    // A drain of this host either precedes the check below, or finds the record of a job's image.
    if (call_.name().empty()) record.set_origin_host_name(context_.this_host.name());
    FF_RETURN_IF_ERROR(pin_.CreateImage(record));
    FF_RETURN_IF_ERROR(
        CheckAcceptsNewParent(context_.forks.GetEtcdClient(), context_.this_host.name()));
    reply_.set_image_id(record.image_id());

    std::stop_source cancellation;
    const std::jthread hangup_watcher([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested() &&
             !WaitForFdEvents(caller_.connection_fd, POLLRDHUP,
                              Clock::now() + kCancellationPollInterval)) {
      }
      cancellation.request_stop();
    });
    proto::StoredImageData data;
    data.set_program_description(attachment.program_description());
    data.set_default_clone_hosts(call_.store().default_clone_hosts());
    const auto& directories = call_.store().data_directories();
    FF_RETURN_IF_ERROR(StoreImage(context_, *image, std::move(data),
                                  {directories.begin(), directories.end()},
                                  cancellation.get_token()));
    return call_.name().empty() ? absl::OkStatus() : AssignName(record.image_id());
  }

  absl::Status AssignName(const std::string& image_id) {
    proto::ParentRecord record;
    record.set_owner_uid(caller_.uid);
    record.set_name(call_.name());
    *record.mutable_host() = context_.this_host;
    record.set_image_id(image_id);
    record.set_container_id(caller_.container_id);
    while (true) {
      FF_ASSIGN_OR_RETURN(const ParentCatalog::Entry previous, ReadName());
      if (previous.record.image_id() == image_id) return absl::OkStatus();
      const bool may_replace = IsDetached(previous.record)
                                   ? call_.store().replaces_parent()
                                   : previous.record.parent_id() == call_.store().parent_id();
      if (previous.revision != 0 && !may_replace) return MakeNameInUseError(previous.record);
      FF_RETURN_IF_ERROR(catalog_.AssignName(record, previous, GetEtcdDeadline()).status());
      if (IsDetached(previous.record)) {
        DeleteImageIfUnpinned(context_, previous.record.image_id()).IgnoreError();
      }
    }
  }

  absl::Status RemoveName() {
    for (std::string image_id;;) {
      FF_ASSIGN_OR_RETURN(const ParentCatalog::Entry entry, ReadName());
      if (!image_id.empty() && entry.record.image_id() != image_id) return absl::OkStatus();
      if (entry.revision == 0) return MakeParentNotFoundError(caller_.uid, call_.name());
      if (!IsDetached(entry.record)) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "the resident parent \"%s\" is not detached; stop its `flockfork serve` on %s",
            call_.name(), entry.record.host().name()));
      }
      image_id = entry.record.image_id();
      FF_RETURN_IF_ERROR(catalog_.RemoveName(entry, GetEtcdDeadline()).status());
      DeleteImageIfUnpinned(context_, image_id).IgnoreError();
    }
  }

  absl::Status PinImage() {
    std::string image_id = call_.image_id();
    absl::Status status =
        image_id.empty() ? absl::NotFoundError("no image") : pin_.PinImage(image_id, caller_.uid);
    // The name can get another image between the read and the pin.
    while (call_.image_id().empty() && absl::IsNotFound(status)) {
      FF_ASSIGN_OR_RETURN(const ParentCatalog::Entry entry, ReadName());
      if (!IsDetached(entry.record)) return absl::OkStatus();
      FF_RETURN_IF_ERROR(CheckParentIsVisible(entry.record, caller_.container_id));
      if (std::exchange(image_id, entry.record.image_id()) == entry.record.image_id()) break;
      status = pin_.PinImage(image_id, caller_.uid);
    }
    FF_RETURN_IF_ERROR(status);
    reply_.set_image_id(image_id);
    if (!call_.pin().needs_description()) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const auto record, ReadOwnImage(image_id));
    FF_ASSIGN_OR_RETURN(const auto opened, images_.GetOpenedImages().OpenImage(record));
    reply_.set_program_description(opened->program_description);
    return absl::OkStatus();
  }

  // Asks only one host, so that no call results in two forks.
  absl::Status LaunchImage() {
    proto::LaunchImageRequest request;
    FF_ASSIGN_OR_RETURN(*request.mutable_record(), ReadOwnImage(call_.image_id()));
    *request.mutable_launch() = call_.launch();
    request.set_container_id(caller_.container_id);
    FF_ASSIGN_OR_RETURN(const auto opened, images_.GetOpenedImages().OpenImage(request.record()));
    FF_ASSIGN_OR_RETURN(const ForkRequest fork, opened->MakeForkRequest(call_.launch()));
    FF_ASSIGN_OR_RETURN(const proto::HostReference host,
                        SelectLaunchHost(ListParts(request.record()).at(0), fork));
    grpc::ClientContext call;
    SetDeadline(call, Clock::now() + fork.arguments.timeout_ms * 1ms + kLaunchOutcomeTimeout);
    proto::StoredImages::Stub stub(context_.channels.GetChannel(host));
    return AddContext(FromGrpcStatus(stub.LaunchImage(&call, request, &reply_)),
                      "cannot fork on " + host.name());
  }

  // The launching host runs no clone. So if the replicas are on the fork's stated clone hosts, this
  // host launches the image and reads it from there.
  absl::StatusOr<proto::HostReference> SelectLaunchHost(const proto::ResultReference& file,
                                                        const ForkRequest& fork) const {
    const auto is_clone_host = [&](const proto::HostReference& host) {
      return std::ranges::count(fork.clone_host_names, host.name()) > 0;
    };
    const auto& names = file.record().replica_hosts();
    FF_ASSIGN_OR_RETURN(auto hosts, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
    std::erase_if(
        hosts, [&](const auto& host) { return !HasReplicaOn(file.record(), host.host().name()); });
    std::ranges::sort(hosts, {}, [&](const proto::HostRecord& host) {
      return std::tuple(host.is_draining(), is_clone_host(host.host()), host.max_clone_count() > 0,
                        host.host().name() != names[0]);
    });
    absl::Status status = absl::UnavailableError("their hosts are down");
    for (const proto::HostRecord& record : hosts) {
      const proto::HostReference& host = record.host();
      status = AddContext(ProbeReplica(context_, file, host.name()), host.name());
      if (!status.ok()) continue;
      if (is_clone_host(host) && !is_clone_host(context_.this_host)) return context_.this_host;
      return SpareLastCloneHost(host, fork);
    }
    return absl::UnavailableError(absl::StrFormat("cannot use the image's replicas on %s: %s",
                                                  absl::StrJoin(names, " and "), status.message()));
  }

  // Returns `host`, or another that answers if the fork could run its clones only there.
  absl::StatusOr<proto::HostReference> SpareLastCloneHost(const proto::HostReference& host,
                                                          const ForkRequest& fork) const {
    FF_ASSIGN_OR_RETURN(const HostNameSet names,
                        ExpandCloneHosts(absl::StrJoin(fork.clone_host_names, ",")));
    FF_ASSIGN_OR_RETURN(auto others, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
    std::erase_if(others, [&](const auto& record) {
      return record.host().name() == host.name() || record.is_draining();
    });
    const auto can_run_clones = [&](const proto::HostRecord& record) {
      return IsHostAllowed(names, record.host().name()) && record.max_clone_count() > 0;
    };
    if (!IsHostAllowed(names, host.name()) || std::ranges::any_of(others, can_run_clones))
      return host;
    for (const proto::HostRecord& record : others) {
      grpc::ClientContext call;
      SetDeadline(call, Clock::now() + kPingTimeout);
      proto::EmptyReply reply;
      proto::Control::Stub stub(context_.channels.GetChannel(record.host()));
      const grpc::StatusCode code = stub.Ping(&call, {}, &reply).error_code();
      if (code != grpc::UNAVAILABLE && code != grpc::DEADLINE_EXCEEDED) return record.host();
    }
    return host;
  }

  ImageService& images_;
  const ClusterContext& context_ = images_.GetContext();
  const ImageCaller& caller_;
  const proto::ImageCall& call_;
  ImageCatalog catalog_ = GetImageCatalog(context_);
  ImagePin pin_{context_, call_.pin_id()};
  proto::ImageReply reply_;
};

}  // namespace

absl::Status ServeImageCall(ImageService& images, const ImageCaller& caller,
                            const std::string& payload) {
  proto::ImageCall call;
  if (!call.ParseFromString(payload)) return absl::InvalidArgumentError("malformed ImageCall");
  ImageCaller owner = caller;
  if (call.remove_name().has_owner_uid()) owner.uid = call.remove_name().owner_uid();
  if (owner.uid != caller.uid && caller.uid != 0) {
    return absl::PermissionDeniedError(
        "permission denied: only root can remove another user's parent");
  }
  if (!caller.container_id.empty() && (call.has_remove_name() || call.store().replaces_parent())) {
    return absl::PermissionDeniedError(
        "permission denied: a container cannot remove or replace a parent; run the command outside "
        "it");
  }
  return ImageSession(images, owner, call).ServeCall();
}

absl::StatusOr<proto::ParentStatus> DescribeDetachedParent(const ImageService& images,
                                                           const proto::ParentRecord& record) {
  const ClusterContext& context = images.GetContext();
  FF_ASSIGN_OR_RETURN(const auto entry,
                      GetImageCatalog(context).ReadEntry(record.image_id(), GetEtcdDeadline()));
  FF_ASSIGN_OR_RETURN(const auto warm_hosts, ListWarmHosts(context, entry.record.affinity_key()));
  int replica_count = kReplicaCount;
  for (const proto::ResultReference& part : ListParts(entry.record)) {
    replica_count = std::min(replica_count, CountLiveReplicas(context, part));
  }
  proto::ParentStatus status;
  *status.mutable_record() = record;
  status.set_command(entry.record.command());
  status.set_image_bytes(entry.record.memory_bytes());
  status.set_warm_host_count(warm_hosts.size());
  status.set_replica_count(replica_count);
  return status;
}

}  // namespace flockfork
