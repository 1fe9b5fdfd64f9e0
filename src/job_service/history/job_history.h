#pragma once

#include <functional>
#include <optional>

#include "job_service/history/replicated_files.h"

namespace flockfork {

struct HistoryLimits {
  int segment_job_count = 256;
  int64_t max_segment_count = 2000;
  Duration max_age = 30 * 24h;
};

// Also true for the names of a segment's files.
bool IsSegmentName(const std::string& name);

struct JobFilter {
  bool Matches(const proto::JobSummary& summary) const;

  std::optional<uid_t> owner_uid;  // Unset for all users.
  std::string container_id;        // Empty for all containers.
  uint32_t state_mask = kAllJobStates;
};

// All jobs of the pool: those in etcd, and the older final ones in immutable segments, each of
// which is two ReplicatedFiles. A call that needs a segment fails if it cannot read that.
// Thread-safe.
class JobHistory {
 public:
  using SummaryConsumer = std::function<absl::Status(proto::JobReply&)>;

  explicit JobHistory(const HostContext& context, const HistoryLimits& limits = {})
      : context_(context), limits_(limits), files_(context) {}

  // Returns NotFound if there is no such job.
  absl::StatusOr<proto::JobRecord> FindJob(const std::string& job_id) const;
  // Returns the job that has the ID of `summary`, or has its key and has not failed.
  absl::StatusOr<std::optional<proto::JobSummary>> FindEarlierSubmission(
      const proto::JobSummary& summary) const;
  // Passes the summaries in batches. A job can occur twice, and its first summary then counts.
  absl::Status ListJobs(const JobFilter& filter, const SummaryConsumer& consume) const;
  // The job is final.
  absl::Status RemoveJob(const std::string& job_id) const;
  // Gives up the jobs of a segment, or only their logs if the rest is readable. Refuses one that is
  // readable.
  absl::Status RemoveLostSegment(const std::string& name) const;

  // Moves final records from etcd to new segments, and deletes what exceeds the limits.
  absl::Status CompactRecords(int64_t now_unix_us, const std::stop_token& stop_token) const;

 private:
  struct SegmentList {
    std::vector<proto::HistorySegment> segments;  // The newest first.
    int64_t version = 0;                          // The revision of kHistoryVersionKey before.
  };

  absl::StatusOr<SegmentList> ListSegments() const;
  // Omits the removed jobs. Returns Aborted if the segment has been deleted.
  absl::StatusOr<proto::JobRecordList> ReadSegment(const proto::HistorySegment& segment,
                                                   bool reads_logs) const;
  absl::StatusOr<std::optional<proto::JobRecord>> FindArchivedJob(const proto::JobSummary& pattern,
                                                                  bool reads_logs) const;
  absl::Status ListArchivedJobs(const JobFilter& filter, const SummaryConsumer& consume) const;
  // Runs `request`, or returns Aborted if the history no longer has `version`.
  absl::Status ChangeHistory(etcd::TxnRequest request, int64_t version) const;
  absl::Status AddSegment(proto::JobRecordList records, int64_t version) const;
  // Without `deletes_files`, the hosts quarantine the replicas that they still have.
  absl::Status DeleteSegment(const std::string& name, bool deletes_files) const;
  absl::Status DeleteFinalRecord(const etcd::KeyValue& entry, bool is_archived) const;
  // These two return whether they have changed the history.
  absl::StatusOr<bool> ArchiveRecords(int64_t expiry_unix_us) const;
  absl::StatusOr<bool> DeleteOldestSegment(int64_t expiry_unix_us) const;

  const HostContext& context_;
  const HistoryLimits limits_;
  const ReplicatedFiles files_;
};

}  // namespace flockfork
