// The keys of jobs in etcd. docs/stored-formats.md describes them.
#pragma once

#include <absl/functional/function_ref.h>

#include "job_service/records/job_rules.h"
#include "store/schema.h"

namespace flockfork {

// One watch on kActiveJobPrefix covers the next two.
inline constexpr char kActiveJobPrefix[] = "/flockfork/job-service/active/";
inline constexpr char kJobRecordPrefix[] = "/flockfork/job-service/active/records/";
inline constexpr char kJobControllerPrefix[] = "/flockfork/job-service/active/controllers/";
// Final records, until they move to a segment of the history.
inline constexpr char kFinishedJobPrefix[] = "/flockfork/job-service/finished/";
// Rewritten whenever a final record leaves etcd or its segment.
inline constexpr char kHistoryVersionKey[] = "/flockfork/job-service/history/version";
inline constexpr char kHistorySegmentPrefix[] = "/flockfork/job-service/history/segments/";
inline constexpr char kReplicatedFilePrefix[] = "/flockfork/job-service/files/";
inline constexpr char kJobSchedulerKey[] = "/flockfork/job-service/scheduler";

// Returns the etcd key that holds the ID of the job with the user and the job_key of `summary`.
std::string GetJobKeyIndexKey(const proto::JobSummary& summary);
std::string GetSecretSpecName(const std::string& job_id);
absl::Status MakeJobNotFoundError(const std::string& job_id);

// Thread-safe.
class JobStore {
 public:
  using Change = absl::FunctionRef<absl::Status(StoredJob&)>;

  explicit JobStore(EtcdClient& etcd) : etcd_(etcd) {}

  // Adds the creation of a detached job, with its key and the pin of its image, to `request`.
  static void AppendCreation(etcd::TxnRequest& request, const proto::JobRecord& record,
                             const proto::JobSpec& spec);

  // The revision is 0 if the job is not in etcd.
  absl::StatusOr<StoredJob> ReadJob(const std::string& job_id, TimePoint deadline);
  absl::StatusOr<proto::JobSpec> ReadSpec(const std::string& job_id, TimePoint deadline);
  absl::StatusOr<bool> HasUnfinishedJobs(TimePoint deadline);
  // The revision is 0 if `key` is absent.
  absl::StatusOr<etcd::KeyValue> ReadKey(const std::string& key, TimePoint deadline);

  // Makes the `map` of an attached job end whenever it returns, also after the record's removal.
  absl::Status PutKillRequest(const std::string& job_id, TimePoint deadline);
  absl::Status DeleteKillRequest(const std::string& job_id, TimePoint deadline);
  // Deletes those that are older than `expiry_unix_us`.
  absl::Status DeleteKillRequests(int64_t expiry_unix_us, TimePoint deadline);

  // Applies `change`, which can run several times, and returns the result or its error. A
  // controller gets `lease_id`, unless that is 0. A job that becomes final loses its spec and its
  // image in the same transaction.
  absl::StatusOr<StoredJob> UpdateJob(const std::string& job_id, int64_t lease_id, Change change,
                                      TimePoint deadline);

 private:
  EtcdClient& etcd_;
};

}  // namespace flockfork
