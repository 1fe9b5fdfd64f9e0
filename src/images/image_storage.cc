#include "images/image_storage.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "images/image_files.h"
#include "images/image_replicas.h"
#include "maintenance/host_context.h"
#include "paging/stored/image_file.h"
#include "protocol/image_interface.h"
#include "results/replica_placement.h"
#include "results/result_service.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

// After an outage of etcd, the hosts need a moment to register again.
absl::Status WaitForReplicaHosts(const ClusterContext& context, const std::stop_token& stop_token) {
  constexpr Duration kRegistrationTimeout = 10s;
  constexpr Duration kPollInterval = 200ms;
  for (const TimePoint deadline = Clock::now() + kRegistrationTimeout;;) {
    FF_ASSIGN_OR_RETURN(const auto hosts, context.hosts.GetLiveHosts(GetEtcdDeadline()));
    if (hosts.size() >= kReplicaCount) return absl::OkStatus();
    if (Clock::now() >= deadline || stop_token.stop_requested()) {
      return absl::FailedPreconditionError(
          absl::StrFormat("an image needs the disks of %d hosts, but %d is up; start another host",
                          kReplicaCount, hosts.size()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::StatusOr<proto::ResultRecord> StorePart(const ClusterContext& context,
                                              const std::string& image_id, uint32_t part_index,
                                              const ResultReader& read,
                                              const std::stop_token& stop_token) {
  const auto list_preferred_hosts = [] { return std::vector<proto::HostReference>(); };
  return context.results.ReplicateResult(image_id, part_index, /*attempt=*/0, read,
                                         list_preferred_hosts, stop_token);
}

// A drain that has started before the image was listed has found its host empty, and may have
// returned. Any later drain waits for the replica.
absl::Status LeaveDrainingHosts(const ClusterContext& context, const std::string& image_id,
                                const std::stop_token& stop_token) {
  EtcdClient& etcd = context.forks.GetEtcdClient();
  while (true) {
    FF_ASSIGN_OR_RETURN(const ImageCatalog::Entry entry,
                        GetImageCatalog(context).ReadEntry(image_id, GetEtcdDeadline()));
    const proto::ResultReference file = ListParts(entry.record).at(0);
    std::string draining_name;
    for (const std::string& name : file.record().replica_hosts()) {
      FF_ASSIGN_OR_RETURN(const bool is_draining,
                          HostCatalog(etcd).IsDraining(name, GetEtcdDeadline()));
      if (is_draining) draining_name = name;
    }
    if (draining_name.empty()) return absl::OkStatus();
    const absl::StatusOr<MoveTarget> target =
        ReplicaPlacement(etcd, context.results.GetReplicaClient(), stop_token)
            .CopyToTarget(file, draining_name, ReplicaPlacement::MoveReason::kDrain);
    if (!target.ok()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "an image needs %d hosts that are not draining, but it cannot move from %s: %s",
          kReplicaCount, draining_name, target.status().message()));
    }
    const absl::Status status = ReplacePartHost(context, file, draining_name, *target);
    // The janitor moves it too, and may have made the target delete its copy.
    if (!absl::IsAborted(status) && !absl::IsDataLoss(status)) FF_RETURN_IF_ERROR(status);
  }
}

}  // namespace

proto::StoredImageRecord MakeImageRecord(const CapturedImage& image, const std::string& command) {
  proto::StoredImageRecord record;
  record.set_image_id(absl::BytesToHexString(image.image_id));
  record.set_owner_uid(image.descriptor->uid());
  record.set_command(command);
  record.set_memory_bytes(image.summary.memory_bytes);
  record.set_affinity_key(image.summary.affinity_key);
  record.set_created_unix_us(GetUnixMicroseconds());
  return record;
}

absl::Status StoreImage(const ClusterContext& context, const CapturedImage& image,
                        proto::StoredImageData data,
                        const std::vector<std::string>& data_directories,
                        const std::stop_token& stop_token) {
  const std::string image_id = absl::BytesToHexString(image.image_id);
  FF_RETURN_IF_ERROR(WaitForReplicaHosts(context, stop_token));
  FF_ASSIGN_OR_RETURN(*data.mutable_stored_files(),
                      CaptureImageFiles(context, image, data_directories));
  data.set_interface_version(kImageInterfaceVersion);
  data.set_serialized_descriptor(image.descriptor->SerializeAsString());
  data.set_process_command(image.summary.command);

  proto::ImageFileHeader header;
  header.set_image_id(image.image_id);
  *header.mutable_layout() = image.descriptor->layout();
  header.set_launch_data(data.SerializeAsString());
  ImageFileEncoder encoder(header, image.pages);
  FF_ASSIGN_OR_RETURN(
      const proto::ResultRecord file,
      StorePart(context, image_id, /*part_index=*/0,
                std::bind_front(&ImageFileEncoder::ReadBytes, &encoder), stop_token));

  ImageCatalog catalog = GetImageCatalog(context);
  FF_ASSIGN_OR_RETURN(ImageCatalog::Entry entry, catalog.ReadEntry(image_id, GetEtcdDeadline()));
  *entry.record.add_parts() = file;
  entry.record.set_origin_host_name(context.this_host.name());
  entry.record.set_origin_address(context.this_host.address());
  FF_RETURN_IF_ERROR(catalog.UpdateRecord(entry, GetEtcdDeadline()));
  spdlog::info("image_id={} uid={} size_bytes={} stored on {}", image_id, entry.record.owner_uid(),
               file.size_bytes(), absl::StrJoin(file.replica_hosts(), " and "));
  return LeaveDrainingHosts(context, image_id, stop_token);
}

}  // namespace flockfork
