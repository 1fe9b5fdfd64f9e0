#include "store/job_catalog.h"

#include "store/etcd/etcd_requests.h"
#include "store/schema.h"

namespace flockfork {
namespace {

constexpr char kProgressSuffix[] = "progress";
constexpr char kTimelineInfix[] = "tasks/";

}  // namespace

absl::Status JobCatalog::WriteProgress(const std::string& fork_id,
                                       const proto::ReadProgress& progress, TimePoint deadline) {
  return RunPut(fork_id, MakeRecordPut(GetJobPrefix(fork_id) + kProgressSuffix, progress),
                deadline);
}

absl::StatusOr<proto::ReadProgress> JobCatalog::ReadProgress(const std::string& fork_id,
                                                             TimePoint deadline) {
  const std::string key = GetJobPrefix(fork_id) + kProgressSuffix;
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range, etcd_.ReadRange(MakeKeyRead(key), deadline));
  if (range.entries().empty()) return absl::NotFoundError("no progress for fork " + fork_id);
  return DecodeRecord<proto::ReadProgress>(range.entries(0));
}

absl::Status JobCatalog::WriteTimeline(const std::string& fork_id, uint64_t incarnation,
                                       const proto::TaskTimeline& timeline, TimePoint deadline) {
  const std::string key =
      absl::StrFormat("%s%s%016x", GetJobPrefix(fork_id), kTimelineInfix, incarnation);
  return RunPut(fork_id, MakeRecordPut(key, timeline), deadline);
}

absl::StatusOr<std::vector<proto::TaskTimeline>> JobCatalog::ReadTimelines(
    const std::string& fork_id, TimePoint deadline) {
  return ReadAllRecords<proto::TaskTimeline>(etcd_, GetJobPrefix(fork_id) + kTimelineInfix,
                                             deadline);
}

absl::Status JobCatalog::RunPut(const std::string& fork_id, etcd::Operation put,
                                TimePoint deadline) {
  return RunOperationIf(etcd_, RequireKey(kSummaryPrefix + fork_id), std::move(put), deadline)
      .status();
}

}  // namespace flockfork
