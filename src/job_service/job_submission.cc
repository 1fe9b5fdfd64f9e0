#include "job_service/job_submission.h"

#include <absl/strings/str_join.h>

#include "cluster/placement/capacity.h"
#include "images/image_service.h"
#include "job_files/job_file_client.h"
#include "job_service/host/submitter_check.h"
#include "protocol/job_id.h"
#include "slurm/host_list.h"
#include "store/host_catalog.h"
#include "store/image_catalog.h"
#include "store/store_quota.h"

namespace flockfork {
namespace {

// A job waits without limit for hosts that are down. `map` has checked only its own list.
absl::Status CheckParentCloneHosts(const HostContext& context, const std::string& host_list) {
  FF_ASSIGN_OR_RETURN(const HostNameSet names, ExpandCloneHosts(host_list));
  if (names.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const auto hosts, HostCatalog(context.etcd).ListHosts(GetEtcdDeadline()));
  const auto can_run_clones = [&](const KnownHost& host) {
    return ContainsHost(names, host.record.host().name()) &&
           CanHoldClone(GetHostCapacity(host.record), {}, {});
  };
  if (std::ranges::any_of(hosts, can_run_clones)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the parent has the clone hosts %s, but the pool has no such host that runs clones; see "
      "`flockfork hosts`, and give --clone-hosts",
      host_list));
}

absl::StatusOr<etcd::TxnRequest> PrepareCreation(const HostContext& context,
                                                 proto::JobRecord& record,
                                                 const proto::JobSpec& spec) {
  FF_ASSIGN_OR_RETURN(const ImageCatalog::Entry image,
                      ImageCatalog(context.etcd).ReadEntry(record.image_id(), GetEtcdDeadline()));
  if (image.record.owner_uid() != GetJobOwner(record.summary().job_id())) {
    return MakeImageNotFoundError(record.image_id());
  }
  if (record.demand().clone_hosts().empty() && context.images != nullptr) {
    FF_ASSIGN_OR_RETURN(const auto opened,
                        context.images->GetOpenedImages().OpenImage(image.record));
    FF_RETURN_IF_ERROR(CheckParentCloneHosts(context, opened->default_clone_hosts));
    record.mutable_demand()->set_clone_hosts(opened->default_clone_hosts);
  }
  record.set_accepted_unix_us(GetUnixMicroseconds());
  etcd::TxnRequest request;
  JobStore::AppendCreation(request, record, spec);
  if (record.has_secret_spec()) {
    FF_RETURN_IF_ERROR(ReplicatedFiles(context).WriteFile(
        GetSecretSpecName(record.summary().job_id()), EncodeRecord(spec), request));
  }
  return request;
}

// Takes summaries whose path digests differ.
std::string DescribePathDifference(const proto::JobSummary& earlier,
                                   const proto::JobSummary& current) {
  constexpr size_t kMaxValueBytes = 1024;
  std::vector<std::string> differences;
  const auto compare = [&](const char* name, const std::string& earlier_value,
                           const std::string& current_value) {
    if (earlier_value == current_value) return;
    differences.push_back(absl::StrFormat("%s was '%s' and is '%s'", name,
                                          earlier_value.substr(0, kMaxValueBytes),
                                          current_value.substr(0, kMaxValueBytes)));
  };
  compare("--input", absl::StrJoin(earlier.inputs(), " "), absl::StrJoin(current.inputs(), " "));
  compare("--output", earlier.output(), current.output());
  compare("the working directory", earlier.working_directory(), current.working_directory());
  return differences.empty() ? "the target of a symbolic link or the query of a URL differs"
                             : absl::StrJoin(differences, "; ");
}

}  // namespace

absl::StatusOr<proto::JobSummary> SubmitJob(JobHost& host, const JobCaller& caller,
                                            const proto::JobCall& call, proto::JobRecord record) {
  const HostContext& context = host.GetContext();
  if (host.GetOptions().requires_slurm_allocation) return MakeSlurmRefusal();
  if (!caller.container_id.empty()) return MakeConfinementRefusal("the namespaces of a container");
  FF_ASSIGN_OR_RETURN(*record.mutable_process_credentials(),
                      ReadSubmitterCredentials(caller.connection_fd, caller.peer));
  record.set_image_id(call.image_id());
  record.set_file_token(JobFileClient::GenerateToken());
  record.set_has_secret_spec(call.spec().has_storage_credentials());

  for (bool is_checked = false;; is_checked = true) {
    FF_ASSIGN_OR_RETURN(const etcd::KeyValue history_version,
                        JobStore(context.etcd).ReadKey(kHistoryVersionKey, GetEtcdDeadline()));
    FF_ASSIGN_OR_RETURN(const auto earlier,
                        JobHistory(context).FindEarlierSubmission(record.summary()));
    const std::string& digest = record.summary().path_digest();
    if (earlier.has_value() && !digest.starts_with(earlier->path_digest()) &&
        !earlier->path_digest().starts_with(digest)) {
      return absl::AlreadyExistsError(
          absl::StrFormat("job %s has this --job-key, but other inputs or another output: %s; "
                          "choose another key, or "
                          "remove that job",
                          earlier->job_id(), DescribePathDifference(*earlier, record.summary())));
    }
    if (earlier.has_value()) return *earlier;
    if (call.image_id().empty()) return MakeJobNotFoundError(record.summary().job_id());

    if (!is_checked) {
      FF_RETURN_IF_ERROR(StoreQuota(context.etcd).CheckRoomForJob(GetEtcdDeadline()));
      FF_RETURN_IF_ERROR(
          CheckSubmitterDomain(caller.connection_fd, host.GetOptions().guest_socket_path, record));
    }
    FF_ASSIGN_OR_RETURN(etcd::TxnRequest request, PrepareCreation(context, record, call.spec()));
    *request.add_comparisons() =
        RequireRevision(kHistoryVersionKey, history_version.mod_revision());
    FF_ASSIGN_OR_RETURN(const auto result, context.etcd.RunTransaction(request, GetEtcdDeadline()));
    host.GetScheduler().WakeScheduler();
    if (result.response.succeeded()) return record.summary();
  }
}

}  // namespace flockfork
