#include "job_service/host/pool_faults.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "job_service/history/replicated_files.h"
#include "job_service/records/peer_check.h"
#include "store/image_catalog.h"
#include "store/store_quota.h"

namespace flockfork {
namespace {

// A host that the pool has forgotten does not return, so its job goes on to fail.
absl::Status CheckReplicaHosts(const HostContext& context, const std::vector<std::string>& names,
                               const char* content_name) {
  const auto is_live = [&](const std::string& name) {
    return context.hosts.FindLiveHost(name, GetEtcdDeadline()).ok();
  };
  const auto is_known = [&](const std::string& name) {
    return context.hosts.FindKnownHost(name, GetEtcdDeadline()).ok();
  };
  if (std::ranges::any_of(names, is_live) || std::ranges::none_of(names, is_known)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(absl::StrFormat("the hosts of the job's %s are down: %s",
                                                content_name, absl::StrJoin(names, " and ")));
}

}  // namespace

absl::Status CheckJobReplicas(const HostContext& context, const proto::JobRecord& record) {
  const auto image = ImageCatalog(context.etcd).ReadEntry(record.image_id(), GetEtcdDeadline());
  if (absl::IsUnavailable(image.status())) return image.status();
  if (image.ok() && !image->record.parts().empty()) {
    const auto& names = image->record.parts(0).replica_hosts();
    FF_RETURN_IF_ERROR(CheckReplicaHosts(context, {names.begin(), names.end()}, "image"));
  }
  if (!record.has_secret_spec()) return absl::OkStatus();
  const ReplicatedFiles files(context);
  const auto file = files.FindFile(GetSecretSpecName(record.summary().job_id()));
  if (!file.ok()) return absl::IsUnavailable(file.status()) ? file.status() : absl::OkStatus();
  return CheckReplicaHosts(context, files.DescribeFile(*file).host_names, "credentials");
}

absl::Status FindPoolFault(const HostContext& context, const proto::JobRecord& record,
                           TimePoint start_time) {
  if (!context.registry.HasLease() || context.registry.GetLastExpiryTime() > start_time) {
    return absl::UnavailableError(context.GetHostName() + " has lost its connection to etcd");
  }
  FF_RETURN_IF_ERROR(CheckJobReplicas(context, record));
  FF_RETURN_IF_ERROR(StoreQuota(context.etcd).CheckRoomForFork(GetEtcdDeadline()));
  return CheckPeers(context);
}

}  // namespace flockfork
