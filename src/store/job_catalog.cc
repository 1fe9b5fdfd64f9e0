#include "store/job_catalog.h"

#include "store/etcd_requests.h"
#include "store/schema.h"

namespace flockfork {
namespace {

constexpr char kProgressSuffix[] = "progress";
constexpr char kTimelineInfix[] = "tasks/";

}  // namespace

absl::Status JobCatalog::WriteProgress(const std::string& fork_id,
                                       const proto::ReadProgress& progress, TimePoint deadline) {
  return WriteValue(fork_id, kProgressSuffix, EncodeRecord(progress), deadline);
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
  return WriteValue(fork_id, absl::StrFormat("%s%016x", kTimelineInfix, incarnation),
                    EncodeRecord(timeline), deadline);
}

absl::StatusOr<std::vector<proto::TaskTimeline>> JobCatalog::ReadTimelines(
    const std::string& fork_id, TimePoint deadline) {
  return ReadAllRecords<proto::TaskTimeline>(etcd_, GetJobPrefix(fork_id) + kTimelineInfix,
                                             deadline);
}

absl::Status JobCatalog::WriteValue(const std::string& fork_id, const std::string& key_suffix,
                                    std::string value, TimePoint deadline) {
  return RunOperationIf(etcd_, RequireKey(kSummaryPrefix + fork_id),
                        MakePut(GetJobPrefix(fork_id) + key_suffix, std::move(value)), deadline)
      .status();
}

}  // namespace flockfork
