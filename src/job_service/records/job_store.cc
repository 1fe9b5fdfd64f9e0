#include "job_service/records/job_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "metrics/metrics.h"
#include "protocol/job_id.h"
#include "store/image_catalog.h"

namespace flockfork {
namespace {

constexpr char kSpecPrefix[] = "/flockfork/job-service/specs/";
constexpr char kKeyIndexPrefix[] = "/flockfork/job-service/keys/";
constexpr char kKillRequestPrefix[] = "/flockfork/job-service/kill-requests/";

std::string GetJobRecordKey(const std::string& job_id, bool is_final) {
  return (is_final ? kFinishedJobPrefix : kJobRecordPrefix) + job_id;
}

etcd::TxnRequest MakeWrite(const StoredJob& previous, const StoredJob& job, int64_t lease_id) {
  const std::string& job_id = job.GetJobId();
  const bool was_final = previous.IsFinal();
  etcd::TxnRequest request;
  *request.add_comparisons() =
      RequireRevision(GetJobRecordKey(job_id, was_final), previous.revision);
  *request.add_comparisons() = RequireRevision(GetJobRecordKey(job_id, !was_final), 0);
  *request.add_on_success() = MakeRecordPut(GetJobRecordKey(job_id, job.IsFinal()), job.record);
  *request.add_on_success() = MakeDelete(GetJobRecordKey(job_id, !job.IsFinal()));
  if (!job.has_controller) {
    *request.add_on_success() = MakeDelete(kJobControllerPrefix + job_id);
  } else if (lease_id != 0) {
    *request.add_on_success() = MakePut(kJobControllerPrefix + job_id, "", lease_id);
  }
  if (!job.IsFinal() || !job.IsDetached()) return request;
  *request.add_on_success() = MakeDelete(kSpecPrefix + job_id);
  *request.add_on_success() = MakeDelete(kReplicatedFilePrefix + GetSecretSpecName(job_id));
  *request.add_on_success() = ImageCatalog::MakePinDelete(previous.record.image_id(), job_id);
  const proto::JobSummary& summary = job.record.summary();
  if (!summary.job_key().empty() && summary.state() != proto::JobSummary::SUCCEEDED) {
    *request.add_on_success() = MakeDelete(GetJobKeyIndexKey(summary));
  }
  return request;
}

void CountTransition(const proto::JobSummary& previous, const proto::JobSummary& current) {
  if (previous.started_unix_us() == 0 && current.started_unix_us() != 0) {
    const int64_t wait_us = current.started_unix_us() - current.submitted_unix_us();
    GetMetrics().job_wait_seconds.Observe(static_cast<double>(std::max<int64_t>(wait_us, 0)) / 1e6);
  }
  if (current.state() == previous.state() || !IsFinalJobState(current.state())) return;
  const std::string state = absl::AsciiStrToLower(proto::JobSummary::State_Name(current.state()));
  GetMetrics().finished_jobs.Add({{"state", state}}).Increment();
}

}  // namespace

std::string GetJobKeyIndexKey(const proto::JobSummary& summary) {
  return absl::StrCat(kKeyIndexPrefix, GetJobOwner(summary.job_id()), "/",
                      absl::BytesToHexString(summary.job_key()));
}

std::string GetSecretSpecName(const std::string& job_id) { return job_id + ".spec"; }

absl::Status MakeJobNotFoundError(const std::string& job_id) {
  return absl::NotFoundError(absl::StrFormat(
      "there is no job %s, or it has been removed; see `flockfork jobs`", absl::CEscape(job_id)));
}

void JobStore::AppendCreation(etcd::TxnRequest& request, const proto::JobRecord& record,
                              const proto::JobSpec& spec) {
  const std::string& job_id = record.summary().job_id();
  *request.add_comparisons() = RequireRevision(kJobRecordPrefix + job_id, 0);
  *request.add_comparisons() = RequireRevision(kFinishedJobPrefix + job_id, 0);
  *request.add_on_success() = MakeRecordPut(kJobRecordPrefix + job_id, record);
  if (!record.has_secret_spec()) {
    *request.add_on_success() = MakeRecordPut(kSpecPrefix + job_id, spec);
  }
  ImageCatalog::AppendPin(request, record.image_id(), job_id);
  if (record.summary().job_key().empty()) return;
  *request.add_comparisons() = RequireRevision(GetJobKeyIndexKey(record.summary()), 0);
  *request.add_on_success() = MakePut(GetJobKeyIndexKey(record.summary()), job_id);
}

absl::StatusOr<StoredJob> JobStore::ReadJob(const std::string& job_id, TimePoint deadline) {
  std::vector<etcd::Operation> reads;
  for (const char* prefix :
       {kJobControllerPrefix, kKillRequestPrefix, kJobRecordPrefix, kFinishedJobPrefix}) {
    reads.push_back(MakeRead(MakeKeyRead(prefix + job_id)));
  }
  FF_ASSIGN_OR_RETURN(const auto responses, RunOperations(etcd_, std::move(reads), deadline));
  StoredJob job{.has_controller = !responses[0].range().entries().empty(),
                .has_kill_request = !responses[1].range().entries().empty()};
  for (const etcd::OperationResponse& response : std::span(responses).subspan(2)) {
    for (const etcd::KeyValue& entry : response.range().entries()) {
      FF_ASSIGN_OR_RETURN(job.record, DecodeRecord<proto::JobRecord>(entry));
      job.revision = entry.mod_revision();
    }
  }
  return job;
}

absl::Status JobStore::PutKillRequest(const std::string& job_id, TimePoint deadline) {
  const std::string unix_us = absl::StrCat(GetUnixMicroseconds());
  return RunOperations(etcd_, {MakePut(kKillRequestPrefix + job_id, unix_us)}, deadline).status();
}

absl::Status JobStore::DeleteKillRequest(const std::string& job_id, TimePoint deadline) {
  return RunOperations(etcd_, {MakeDelete(kKillRequestPrefix + job_id)}, deadline).status();
}

absl::Status JobStore::DeleteKillRequests(int64_t expiry_unix_us, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto entries, ReadAllEntries(etcd_, kKillRequestPrefix, deadline));
  std::vector<etcd::Operation> deletions;
  for (const etcd::KeyValue& entry : entries) {
    if (int64_t unix_us = 0;
        absl::SimpleAtoi(entry.value(), &unix_us) && unix_us < expiry_unix_us) {
      deletions.push_back(MakeDelete(entry.key()));
    }
  }
  return deletions.empty() ? absl::OkStatus()
                           : RunOperations(etcd_, std::move(deletions), deadline).status();
}

absl::StatusOr<proto::JobSpec> JobStore::ReadSpec(const std::string& job_id, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue entry, ReadKey(kSpecPrefix + job_id, deadline));
  if (entry.mod_revision() == 0) return MakeJobNotFoundError(job_id);
  return DecodeRecord<proto::JobSpec>(entry);
}

absl::StatusOr<bool> JobStore::HasUnfinishedJobs(TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range,
                      etcd_.ReadRange(MakeCountRead(kJobRecordPrefix).range(), deadline));
  return range.count() > 0;
}

absl::StatusOr<etcd::KeyValue> JobStore::ReadKey(const std::string& key, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range, etcd_.ReadRange(MakeKeyRead(key), deadline));
  return range.entries().empty() ? etcd::KeyValue() : range.entries(0);
}

absl::StatusOr<StoredJob> JobStore::UpdateJob(const std::string& job_id, int64_t lease_id,
                                              Change change, TimePoint deadline) {
  while (true) {
    FF_ASSIGN_OR_RETURN(const StoredJob previous, ReadJob(job_id, deadline));
    StoredJob job = previous;
    FF_RETURN_IF_ERROR(change(job));
    if (lease_id == 0 && job.record.SerializeAsString() == previous.record.SerializeAsString()) {
      return job;
    }
    FF_CHECK(job.GetJobId() == job_id);
    FF_ASSIGN_OR_RETURN(const auto result,
                        etcd_.RunTransaction(MakeWrite(previous, job, lease_id), deadline));
    job.revision = result.response.header().revision();
    if (!result.response.succeeded()) continue;
    CountTransition(previous.record.summary(), job.record.summary());
    return job;
  }
}

}  // namespace flockfork
