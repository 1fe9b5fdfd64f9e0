#include "worker/output_tasks.h"

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <map>
#include <thread>

#include "job_output/stored_bytes.h"
#include "storage/destination.h"
#include "worker/sort_tasks.h"

namespace flockfork {
namespace {

// Keeps the queued tasks from each waiting for a host that the controller is about to give up.
class UnreachableHosts {
 public:
  std::set<std::string> GetHosts(const proto::ReadPolicy& policy) {
    const absl::MutexLock lock(&mutex_);
    const bool is_current =
        policy.recovery_count() <= recovery_count_ && Clock::now() < expiry_time_;
    return is_current ? hosts_ : std::set<std::string>();
  }

  void AddHosts(const std::set<std::string>& hosts, const proto::ReadPolicy& policy) {
    const absl::MutexLock lock(&mutex_);
    if (hosts.empty() || policy.recovery_count() < recovery_count_) return;
    if (policy.recovery_count() > recovery_count_ || Clock::now() >= expiry_time_) {
      hosts_.clear();
      recovery_count_ = policy.recovery_count();
      expiry_time_ = Clock::now() + policy.timeout_ms() * 1ms;
    }
    hosts_.insert(hosts.begin(), hosts.end());
  }

 private:
  absl::Mutex mutex_;
  std::set<std::string> hosts_ ABSL_GUARDED_BY(mutex_);
  uint64_t recovery_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint expiry_time_ ABSL_GUARDED_BY(mutex_);
};

ABSL_CONST_INIT std::atomic<int> upload_count = 0;

// MinIO deletes a part if a repeated upload of it is cancelled at its end. So an upload that has
// begun continues when its task becomes redundant.
absl::StatusOr<proto::PartReceipt> WriteWholePart(const proto::WriteRequest& request,
                                                  std::string_view bytes, StorageAccess access) {
  const int added_count = request.destination().has_s3_upload() ? 1 : 0;
  if (added_count > 0 && std::exchange(access.stop_token, {}).stop_requested())
    return absl::CancelledError();
  upload_count += added_count;
  auto receipt =
      WritePart(request.destination(), request.part_index(), request.offset(), bytes, access);
  upload_count -= added_count;
  return receipt;
}

absl::StatusOr<proto::TaskSummary> RunRequest(const proto::TaskInput& input,
                                              const StorageAccess& access,
                                              const JobFileReadOptions& options) {
  if (input.has_partition()) return BuildSliceTable(input.partition(), *access.job_files, options);
  if (input.has_merge()) return MergeRange(input.merge(), input.job(), access, options);
  const proto::WriteRequest& request = input.write();
  FF_ASSIGN_OR_RETURN(const std::string bytes, LoadPart(request, *access.job_files, options));
  proto::TaskSummary summary;
  FF_ASSIGN_OR_RETURN(*summary.mutable_receipt(), WriteWholePart(request, bytes, access));
  return summary;
}

}  // namespace

absl::StatusOr<proto::TaskSummary> RunOutputTask(const proto::TaskInput& input,
                                                 const StorageAccess& access) {
  static auto* const unreachable_hosts = new UnreachableHosts;
  const proto::ReadPolicy& policy = input.job().read_policy();
  JobFileLosses losses;
  absl::StatusOr<proto::TaskSummary> result =
      RunRequest(input, access,
                 {.timeout = policy.timeout_ms() * 1ms,
                  .stop_token = access.stop_token,
                  .losses = &losses,
                  .skipped_hosts = unreachable_hosts->GetHosts(policy)});
  unreachable_hosts->AddHosts(losses.unreachable_hosts, policy);
  const bool has_losses = !losses.unreachable_hosts.empty() || !losses.missing_file_ids.empty();
  // Whatever fails a write here, another host or the controller may still write that part.
  if (result.ok() || !(has_losses || input.has_write())) return result;
  proto::TaskSummary summary;
  *summary.mutable_failure() = DescribeFailure(result.status(), losses);
  return summary;
}

void WaitForUploads(Duration timeout) {
  for (const TimePoint deadline = Clock::now() + timeout;
       upload_count > 0 && Clock::now() < deadline;) {
    std::this_thread::sleep_for(5ms);
  }
}

void StoreLargeFields(proto::TaskSummary& summary, const JobFileClient& client,
                      std::optional<JobFile> file) {
  for (proto::StoredBytes* const bytes :
       {summary.mutable_output(), summary.mutable_details(), summary.mutable_header()}) {
    MoveToJobFile(*bytes, client, file);
  }
  if (file.has_value()) *summary.mutable_file() = file->name;
}

}  // namespace flockfork
