#include "job_service/host/submitter_files.h"

#include <sys/stat.h>

#include "base/random.h"
#include "checkpoint/confinement/mount_plan.h"
#include "checkpoint/files/file_roots.h"
#include "cluster/files/file_service.h"
#include "files/file_lookup.h"
#include "files/source/detached_readers.h"
#include "files/source/stored_files.h"
#include "job_service/records/job_store.h"
#include "process/kernel_time.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// setlocale(3) reads it, besides the files that FileSource knows.
constexpr char kLocaleAliasPath[] = "/etc/locale.alias";

absl::StatusOr<proto::SubmitterFiles> ParseSubmitterFiles(const proto::JobRecord& record) {
  proto::SubmitterFiles files;
  if (files.ParseFromString(record.submitter_files()) && !files.mounts().empty()) return files;
  return absl::PermissionDeniedError(
      "`flockfork map` runs in a sandbox, which a filter would lack with --parent or with a "
      "program in a container; run it outside the sandbox, or let it start the program itself");
}

// Asks the submitting host. While that is down, the record of the job names the awaited file.
class SubmitterOrigin {
 public:
  SubmitterOrigin(const ClusterContext& cluster, EtcdClient& etcd, std::string job_id,
                  proto::SubmitterFiles files)
      : cluster_(cluster), etcd_(etcd), job_id_(std::move(job_id)), files_(std::move(files)) {}

  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) {
    absl::StatusOr<proto::FileResult> result = CallHost(query);
    const bool has_failed = absl::IsUnavailable(result.status());
    UpdateWaitReason(has_failed ? query.path() : "");
    if (!has_failed) return result;
    return AddContext(result.status(), "only " + files_.host_name() + " has it");
  }

 private:
  absl::StatusOr<proto::FileResult> CallHost(const proto::FileQuery& query) const {
    FF_ASSIGN_OR_RETURN(const proto::HostReference host,
                        cluster_.hosts.FindLiveHost(files_.host_name(), GetEtcdDeadline()));
    proto::OriginFileRequest request;
    *request.mutable_setup() = files_.setup();
    *request.mutable_query() = query;
    return cluster_.files->ReadOriginFile(host, request);
  }

  void UpdateWaitReason(const std::string& failed_path) {
    const absl::MutexLock lock(&mutex_);
    // A prefetch is not repeated.
    if (std::exchange(last_failed_path_, failed_path) != failed_path && !failed_path.empty())
      return;
    const std::string reason = failed_path.empty()
                                   ? ""
                                   : absl::StrCat("waiting for ", failed_path, ", which only ",
                                                  files_.host_name(), " has");
    if (reason == published_reason_) return;
    const auto set_reason = [&](StoredJob& job) {
      if (job.revision == 0 || job.IsFinal()) return MakeJobNotFoundError(job_id_);
      job.record.set_wait_reason(reason);
      return absl::OkStatus();
    };
    const auto job =
        JobStore(etcd_).UpdateJob(job_id_, /*lease_id=*/0, set_reason, GetEtcdDeadline());
    if (!absl::IsUnavailable(job.status())) published_reason_ = reason;
  }

  const ClusterContext& cluster_;
  EtcdClient& etcd_;
  const std::string job_id_;
  const proto::SubmitterFiles files_;
  absl::Mutex mutex_;
  std::string last_failed_path_ ABSL_GUARDED_BY(mutex_);
  std::string published_reason_ ABSL_GUARDED_BY(mutex_);
};

// Resolves the index of a directory, or the first block of a file.
void ResolveContents(FileSource& source, const std::string& path) {
  std::deque<proto::FileAnswer> answers;
  const auto resolve =
      [&](const proto::FileQuery& query) -> absl::StatusOr<const proto::FileAnswer*> {
    proto::FileRequest request;
    *request.add_items()->mutable_query() = query;
    const proto::FileReply reply = source.AnswerQueries(request);
    FF_RETURN_IF_ERROR(GetResultStatus(reply.results(0)));
    return &answers.emplace_back(reply.results(0).answer());
  };
  const absl::StatusOr<FileNode> node = LookUpPath(resolve, path);
  if (!node.ok() || node->error_number != 0) return;
  const mode_t mode = node->attributes->mode();
  if (S_ISDIR(mode)) resolve(MakeQuery(proto::FileQuery::INDEX, *node)).IgnoreError();
  if (S_ISREG(mode)) resolve(MakeQuery(proto::FileQuery::BLOCK, *node)).IgnoreError();
}

}  // namespace

absl::StatusOr<std::string> DescribeSubmitterFiles(const std::string& host_name,
                                                   const std::string& credentials) {
  proto::SubmitterFiles files;
  files.set_host_name(host_name);
  files.mutable_setup()->mutable_credentials()->ParseFromString(credentials);
  WaitForFileClock(ReadClock(CLOCK_REALTIME));
  files.mutable_setup()->set_fork_time_ns(ToNanoseconds(ReadClock(CLOCK_REALTIME_COARSE)));
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(getpid(), "mountinfo"));
  const MountTable table(text);
  if (table.GetMounts().empty()) {
    return absl::FailedPreconditionError("the root directory of flockforkd is not a mount point");
  }
  const std::vector<proto::Mount> mounts = PlanMounts(table, table);
  files.mutable_mounts()->Assign(mounts.begin(), mounts.end());
  return files.SerializeAsString();
}

absl::StatusOr<std::string> CaptureStartupFiles(const proto::JobRecord& record,
                                                const proto::JobSpec& spec) {
  FF_ASSIGN_OR_RETURN(const proto::SubmitterFiles files, ParseSubmitterFiles(record));
  proto::FilterPlan plan;
  proto::FilterSet filters;
  if (!plan.ParseFromString(spec.filter_plan()) || !filters.ParseFromString(plan.filter_set())) {
    return absl::InvalidArgumentError("the filter_plan of the new job is malformed");
  }
  proto::Descriptor descriptor;
  descriptor.set_working_directory(filters.working_directory());
  *descriptor.mutable_mounts() = files.mounts();
  // For private writes, even a shared network file system is served.
  for (proto::Mount& mount : *descriptor.mutable_mounts()) mount.clear_network_key();

  DetachedReaders readers;
  const auto results = std::make_shared<StoredFiles>(
      std::bind_front(&DetachedReaders::AnswerQuery, &readers, files.setup()));
  FileSource source(results, descriptor);
  source.ReadAnswerLog(/*first_index=*/0);
  ResolveContents(source, kLocaleAliasPath);
  for (const std::string& path : filters.search_directories()) ResolveContents(source, path);
  for (const std::string& path : filters.temporary_directories()) ResolveContents(source, path);
  for (const std::string& path : plan.fastp_report_paths()) ResolveContents(source, path);
  for (const std::string& path : plan.discarded_paths()) ResolveContents(source, path);
  return results->ListResults().SerializeAsString();
}

absl::StatusOr<std::shared_ptr<GenerationFiles>> OpenSubmitterFiles(const ClusterContext& cluster,
                                                                    const HostContext& host,
                                                                    const proto::JobRecord& record,
                                                                    const proto::JobSpec& spec,
                                                                    proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(const proto::SubmitterFiles files, ParseSubmitterFiles(record));
  descriptor.clear_confinement();
  descriptor.clear_working_directory_inode();
  *descriptor.mutable_mounts() = files.mounts();
  proto::Thread& thread = *descriptor.mutable_threads(0);
  thread.clear_seccomp_filter_indexes();
  *thread.mutable_credentials() = files.setup().credentials();

  const auto origin = std::make_shared<StoredFiles>(std::bind_front(
      &SubmitterOrigin::AnswerQuery,
      std::make_shared<SubmitterOrigin>(cluster, host.etcd, record.summary().job_id(), files)));
  proto::FileReply startup_results;
  startup_results.ParseFromString(spec.startup_files());
  origin->AddResults(startup_results, /*are_final=*/true);

  // This host is the only member of the generation, and so its source.
  proto::GenerationSpec generation;
  generation.set_generation_id(absl::StrCat("submitter-", GenerateRandom<uint64_t>()));
  generation.set_owner_uid(descriptor.uid());
  generation.set_is_stored(record.summary().is_detached());
  std::shared_ptr<GenerationFiles> result =
      cluster.files->OpenGeneration(generation, descriptor, origin);
  result->UpdateGroup<std::vector<proto::HostReference>>({cluster.this_host}, {});
  return result;
}

}  // namespace flockfork
