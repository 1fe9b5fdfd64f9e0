#include "daemon/filter_session.h"

#include <thread>

#include "base/socket_io.h"
#include "cluster/file_guard/remaining_files.h"
#include "cluster/guest_error.h"
#include "daemon/process_session.h"
#include "job_service/host/submitter_files.h"
#include "job_service/records/job_rules.h"
#include "process/file_credentials.h"
#include "proto/map_task.pb.h"
#include "protocol/filter_digest.h"
#include "protocol/job_id.h"

namespace flockfork {
namespace {

// A controller records its fork while the clones start.
constexpr Duration kRecordTimeout = 60s;
constexpr Duration kRecordInterval = 20ms;

// Without pipefail, the failure of a pipeline's first program would pass for dropped reads.
constexpr char kShellScript[] =
    R"([ -x /bin/bash ] && exec /bin/bash -o pipefail -c "$1"; exec /bin/sh -c "$1")";

// A clone can have less access than its submitter. So it can start only the filters that the job's
// record names, and only if that record names its fork.
absl::StatusOr<proto::JobRecord> ReadAuthorizingRecord(const GuestCall& call, const JobHost& jobs,
                                                       const CloneAttempt& attempt,
                                                       const std::string& job_id,
                                                       const std::string& filter_set) {
  const std::string fork_id = attempt.GetMember()->GetIdentity().fork_id;
  TimePoint deadline = Clock::now() + kRecordTimeout;
  while (ParseJobOwner(job_id) == attempt.GetOwnerUid() && !call.connection.IsClosedByGuest()) {
    const auto job = JobStore(jobs.GetContext().etcd).ReadJob(job_id, GetEtcdDeadline());
    if (!job.ok()) deadline = Clock::now() + kRecordTimeout;
    if (job.ok() && job->record.summary().fork_id() == fork_id) {
      if (job->record.summary().filter_digest() != ComputeFilterDigest(filter_set)) break;
      return job->record;
    }
    if (Clock::now() >= deadline) break;
    std::this_thread::sleep_for(kRecordInterval);
  }
  return MakeGuestError(
      EACCES, absl::StrFormat("job %s does not have this filter in fork %s", job_id, fork_id));
}

absl::StatusOr<ForkImage> OpenSubmitterImage(const ClusterContext& context, const JobHost& jobs,
                                             const proto::JobRecord& record, ForkImage image) {
  proto::ReplicatedFile secret_file;
  FF_ASSIGN_OR_RETURN(const proto::JobSpec spec, jobs.ReadSpec(record, secret_file));
  auto files = OpenSubmitterFiles(context, jobs.GetContext(), record, spec, image.descriptor);
  if (!files.ok()) return MakeGuestError(EPERM, files.status().message());
  image.files = *std::move(files);
  return image;
}

absl::StatusOr<std::shared_ptr<TaskProcess>> StartFilter(const GuestCall& call,
                                                         const proto::FilterCall& request,
                                                         const proto::FilterSet& filters,
                                                         ForkImage image, CloneAttempt& attempt) {
  FF_ASSIGN_OR_RETURN(const UniqueFd input, CopyGuestFd(call.guest, request.stdin_fd()));
  FF_ASSIGN_OR_RETURN(const UniqueFd output, CopyGuestFd(call.guest, request.stdout_fd()));
  FF_ASSIGN_OR_RETURN(const UniqueFd errors, CopyGuestFd(call.guest, request.stderr_fd()));
  image.descriptor.set_working_directory(filters.working_directory());
  image.descriptor.set_umask(filters.umask());
  const ProcessCommand command{
      {"/bin/sh", "-c", kShellScript, "sh",
       request.is_output_filter() ? filters.output_command() : filters.input_command()},
      {filters.environment().begin(), filters.environment().end()}};
  return attempt.StartCommandProcess(std::make_shared<const ForkImage>(std::move(image)), command,
                                     input.Get(), output.Get(), errors.Get());
}

}  // namespace

absl::Status ServeStartFilter(const GuestCall& call, const ClusterContext& context,
                              const JobHost& jobs, CloneAttempt& attempt) {
  FF_ASSIGN_OR_RETURN(const std::string payload, call.connection.ReceiveMessage());
  proto::FilterCall request;
  proto::FilterSet filters;
  if (!request.ParseFromString(payload) || !filters.ParseFromString(request.filter_set())) {
    return MakeGuestError(EPROTO, "the FilterCall is malformed");
  }
  ForkImage image{.descriptor = MakeCommandDescriptor(attempt.GetDescriptor()),
                  .files = attempt.GetFiles()};
  if (request.uses_submitter_files()) {
    const auto open_image = [&]() -> absl::StatusOr<ForkImage> {
      FF_ASSIGN_OR_RETURN(
          const proto::JobRecord record,
          ReadAuthorizingRecord(call, jobs, attempt, filters.job_id(), request.filter_set()));
      return OpenSubmitterImage(context, jobs, record, image);
    };
    FF_ASSIGN_OR_RETURN(image, attempt.GetCommandImage(request.filter_set(), open_image));
  }
  const proto::Credentials credentials = GetHostCredentials(image.descriptor);
  const auto start_filter = [&] {
    return StartFilter(call, request, filters, std::move(image), attempt);
  };
  const auto report_exit = [&](TaskProcess& process, FileChanges::Visitor visit) {
    // Background processes count until they have closed the filter's pipes.
    if (char byte = 0; ReceiveAll(call.connection.GetFd(), &byte, 1) != 0) {
      return absl::CancelledError();
    }
    process.GetProcess().KillAndWaitForSignals();
    return VisitRemainingFiles(
        process.GetProcess().GetView().layers, credentials,
        {filters.temporary_directories().begin(), filters.temporary_directories().end()}, visit);
  };
  return ServeProcess(call, attempt, start_filter, report_exit);
}

}  // namespace flockfork
