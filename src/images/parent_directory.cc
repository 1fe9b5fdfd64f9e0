#include "images/parent_directory.h"

#include <thread>

#include "base/parallel.h"
#include "client/parent_limits.h"
#include "cluster/container_id.h"
#include "images/image_session.h"
#include "proto/parents.grpc.pb.h"
#include "rpc/status.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

// Covers the restart of a daemon, and the expiry of a dead host's lease.
constexpr Duration kUnreachableHostTimeout = 8s;
constexpr size_t kConcurrentProbeCount = 16;

std::string DescribeRecord(const proto::ParentRecord& record) {
  return absl::StrFormat("the resident parent \"%s\" on %s", record.name(), record.host().name());
}

// The name of `record` can have been replaced or removed since its read. In the second case, the
// result is empty.
absl::StatusOr<proto::ParentStatus> DescribeCurrentImage(const ImageService& images,
                                                         ParentCatalog& catalog,
                                                         proto::ParentRecord record) {
  while (IsDetached(record)) {
    absl::StatusOr<proto::ParentStatus> parent = DescribeDetachedParent(images, record);
    if (!absl::IsNotFound(parent.status())) return parent;
    FF_ASSIGN_OR_RETURN(const ParentCatalog::Entry entry,
                        catalog.ReadEntry(record.owner_uid(), record.name(), GetEtcdDeadline()));
    if (entry.record.image_id() == record.image_id()) return parent;
    record = entry.record;
  }
  return proto::ParentStatus();
}

}  // namespace

absl::Status CheckAcceptsNewParent(EtcdClient& etcd, const std::string& host_name) {
  FF_ASSIGN_OR_RETURN(const bool is_draining,
                      HostCatalog(etcd).IsDraining(host_name, GetEtcdDeadline()));
  if (!is_draining) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "host %1$s is draining and accepts no new resident parent; run `flockfork serve` on another "
      "host, or end the drain with `flockfork drain %1$s --cancel`",
      host_name));
}

absl::Status MakeNameInUseError(const proto::ParentRecord& holder) {
  return absl::AlreadyExistsError(absl::StrFormat(
      "the name \"%s\" is already in use by %s or choose another name", holder.name(),
      IsDetached(holder)
          ? "a detached parent; use --detach --replace, run `flockfork remove-parent`"
          : "a resident parent on " + holder.host().name() + "; stop that `flockfork serve`"));
}

absl::Status MakeParentNotFoundError(uid_t owner_uid, const std::string& name) {
  return absl::NotFoundError(absl::StrFormat(
      "uid %d has no resident parent \"%s\"; start it with `flockfork serve`, or see `flockfork "
      "parents`",
      owner_uid, name));
}

absl::Status CheckParentIsVisible(const proto::ParentRecord& record,
                                  const std::string& container_id) {
  if (IsVisibleInContainer(record, container_id)) return absl::OkStatus();
  return absl::PermissionDeniedError(absl::StrFormat(
      "permission denied: a container can use only its own resident parents, and \"%s\" is not "
      "one of them; run `flockfork map --parent` outside the container",
      record.name()));
}

absl::Status ParentDirectory::ClaimName(const proto::ParentRecord& record) {
  const TimePoint deadline = Clock::now() + kUnreachableHostTimeout;
  while (true) {
    FF_ASSIGN_OR_RETURN(const ParentCatalog::Entry entry,
                        catalog_.ReadEntry(record.owner_uid(), record.name(), GetEtcdDeadline()));
    if (IsDetached(entry.record)) return MakeNameInUseError(entry.record);
    if (entry.revision != 0 && entry.record.parent_id() != record.parent_id()) {
      const absl::Status status = ProbeParent(entry.record).status();
      const bool is_unknown =
          !status.ok() && !absl::IsNotFound(status) && MayHoldLease(entry.record.host());
      if (status.ok() || (is_unknown && Clock::now() >= deadline)) {
        return MakeNameInUseError(entry.record);
      }
      if (is_unknown) {
        std::this_thread::sleep_for(kParentReconnectInterval);
        continue;
      }
    }
    FF_ASSIGN_OR_RETURN(const bool is_written,
                        catalog_.WriteRecord(record, entry.revision, GetEtcdDeadline()));
    if (is_written) return absl::OkStatus();
  }
}

absl::StatusOr<std::vector<proto::ParentStatus>> ParentDirectory::ListParents(
    const PeerIdentity& caller) {
  const auto owner_uid = caller.uid == 0 ? std::nullopt : std::optional(caller.uid);
  FF_ASSIGN_OR_RETURN(const auto records, catalog_.ListRecords(owner_uid, GetEtcdDeadline()));
  std::vector<proto::ParentStatus> parents(records.size());
  std::vector<absl::Status> statuses(records.size());
  RunInParallel(records.size(), kConcurrentProbeCount, [&](size_t index) {
    const proto::ParentRecord& record = records[index];
    auto parent = IsDetached(record) ? DescribeCurrentImage(*context_.images, catalog_, record)
                                     : ProbeParent(record);
    if (IsDetached(record)) statuses[index] = parent.status();
    if (parent.ok()) parents[index] = *std::move(parent);
  });
  for (const absl::Status& status : statuses) FF_RETURN_IF_ERROR(status);
  std::erase_if(parents, [this](const proto::ParentStatus& parent) {
    return (parent.pid() == 0 && !IsDetached(parent.record())) ||
           !IsVisibleInContainer(parent.record(), container_id_);
  });
  return parents;
}

absl::StatusOr<std::string> ParentDirectory::CallParent(uid_t owner_uid, const std::string& name,
                                                        const std::string& payload,
                                                        const std::function<bool()>& is_canceled) {
  proto::CallParentRequest request;
  FF_ASSIGN_OR_RETURN(*request.mutable_record(), FindParent(owner_uid, name));
  FF_RETURN_IF_ERROR(CheckParentIsVisible(request.record(), container_id_));
  request.set_payload(payload);

  proto::ResidentParents::Stub stub(context_.channels.GetChannel(request.record().host()));
  grpc::CompletionQueue queue;
  grpc::ClientContext call_context;
  proto::ParentResponse response;
  grpc::Status status;
  const auto call = stub.AsyncCallParent(&call_context, request, &queue);
  void* tag = &status;
  call->Finish(&response, &status, tag);
  bool is_ok = false;
  while (queue.AsyncNext(&tag, &is_ok, ToGrpcDeadline(Clock::now() + kCancellationPollInterval)) ==
         grpc::CompletionQueue::TIMEOUT) {
    if (is_canceled()) call_context.TryCancel();
  }
  FF_RETURN_IF_ERROR(
      AddContext(FromGrpcStatus(status), "lost " + DescribeRecord(request.record())));
  FF_RETURN_IF_ERROR(
      absl::Status(static_cast<absl::StatusCode>(response.error_code()), response.error_message()));
  return std::move(*response.mutable_payload());
}

absl::StatusOr<proto::ParentStatus> ParentDirectory::ProbeParent(
    const proto::ParentRecord& record) const {
  const proto::HostReference host =
      context_.hosts.FindLiveHost(record.host().name(), GetEtcdDeadline()).value_or(record.host());
  grpc::ClientContext call_context;
  SetDeadline(call_context, Clock::now() + kParentProbeTimeout);
  proto::ParentStatus parent;
  proto::ResidentParents::Stub stub(context_.channels.GetChannel(host));
  FF_RETURN_IF_ERROR(FromGrpcStatus(stub.DescribeParent(&call_context, record, &parent)));
  return parent;
}

absl::StatusOr<proto::ParentRecord> ParentDirectory::FindParent(uid_t owner_uid,
                                                                const std::string& name) {
  const TimePoint deadline = Clock::now() + kUnreachableHostTimeout;
  while (true) {
    FF_ASSIGN_OR_RETURN(const ParentCatalog::Entry entry,
                        catalog_.ReadEntry(owner_uid, name, GetEtcdDeadline()));
    if (entry.revision == 0 || IsDetached(entry.record)) break;
    const absl::StatusOr<proto::ParentStatus> parent = ProbeParent(entry.record);
    if (parent.ok()) return parent->record();
    if (absl::IsNotFound(parent.status())) break;
    if (Clock::now() >= deadline) {
      // Its name is free once its host has no lease, and jobs stop waiting for it.
      return absl::Status(
          MayHoldLease(entry.record.host()) ? absl::StatusCode::kUnavailable
                                            : absl::StatusCode::kNotFound,
          absl::StrFormat("cannot reach %s (%s); run `flockfork serve` on another host",
                          DescribeRecord(entry.record), parent.status().message()));
    }
    std::this_thread::sleep_for(kParentReconnectInterval);
  }
  return MakeParentNotFoundError(owner_uid, name);
}

bool ParentDirectory::MayHoldLease(const proto::HostReference& host) const {
  const auto hosts = context_.hosts.GetLiveHosts(GetEtcdDeadline());
  return !hosts.ok() || std::ranges::any_of(*hosts, [&](const proto::HostRecord& record) {
    return record.host().name() == host.name();
  });
}

}  // namespace flockfork
