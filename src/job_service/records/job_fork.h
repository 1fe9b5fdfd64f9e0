#pragma once

#include "cluster/container_id.h"
#include "maintenance/host_context.h"
#include "proto/job_records.pb.h"
#include "protocol/job_id.h"
#include "store/fork_store.h"

namespace flockfork {

// Kills the job's last fork, if it has one. A controller can report any ID as its fork's.
inline absl::Status KillJobFork(EtcdClient& etcd, const proto::JobSummary& job,
                                proto::ForkRecord::KillCause cause) {
  // Only the workers have the keys to abort a lost submitter's upload. They end by themselves.
  if (cause != proto::ForkRecord::KILL_REQUEST && !job.is_detached() &&
      job.output().starts_with("s3://")) {
    return absl::OkStatus();
  }
  ForkStore store(etcd);
  const auto fork = store.ReadMember(job.fork_id(), /*member_id=*/0, GetEtcdDeadline());
  if (absl::IsNotFound(fork.status())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(fork.status());
  const bool is_own = fork->record.owner_uid() == GetJobOwner(job.job_id()) &&
                      IsVisibleInContainer(fork->record, job.container_id());
  return is_own ? store.KillFork(job.fork_id(), GetEtcdDeadline(), cause) : absl::OkStatus();
}

}  // namespace flockfork
