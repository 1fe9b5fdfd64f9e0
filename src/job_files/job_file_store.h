#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "job_files/job_file_limits.h"
#include "proto/job_files.pb.h"

namespace flockfork {

// The job files of one host, in one subdirectory for each user and token. Trusts nothing in a
// request but its owner_uid. Thread-safe.
class JobFileStore {
 public:
  struct StoredFile {
    std::string job_name;
    uint64_t file_id = 0;
    uint64_t size_bytes = 0;
    int64_t modified_unix_ns = 0;

    auto operator<=>(const StoredFile&) const = default;
  };

  // The jobs that `directory` already has get kDefaultJobFileLifetime.
  JobFileStore(std::filesystem::path directory, TimePoint now);

  // `fd` is the request's descriptor, and is replaced by the reply's.
  absl::Status RunOperation(const proto::JobFileRequest& request, TimePoint now,
                            proto::JobFileReply& reply, UniqueFd& fd);
  void DeleteExpiredJobs(TimePoint now);

  // Omits the files that are empty, published or reserved.
  std::vector<StoredFile> ListFiles() const;
  // Passes the content of `file` to `send_chunk`. Skips what is deleted or unreadable.
  absl::Status ExportFile(
      const StoredFile& file,
      const std::function<absl::Status(const proto::JobFileChunk&)>& send_chunk) const;
  absl::Status ImportChunk(const proto::JobFileChunk& chunk, uint64_t min_free_disk_bytes,
                           TimePoint now);

 private:
  using SharedFd = std::shared_ptr<const UniqueFd>;
  struct Job {
    TimePoint expiry_time;
    std::map<uint64_t, SharedFd> published_files;
  };
  // Keyed by the name of the job's subdirectory.
  using JobMap = std::map<std::string, Job>;

  std::filesystem::path GetFilePath(const std::string& job_name, uint64_t file_id) const;
  Job& ExtendLifetime(const std::string& job_name, TimePoint expiry_time)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::StatusOr<UniqueFd> OpenFile(const std::string& job_name, uint64_t file_id, TimePoint now);
  absl::Status PublishFile(const std::string& job_name, uint64_t file_id, UniqueFd fd,
                           TimePoint now);
  absl::StatusOr<SharedFd> OpenForReading(const std::string& job_name, uint64_t file_id);
  absl::Status ReadExtents(const std::string& job_name, const proto::JobFileRequest::Read& read,
                           proto::JobFileReply& reply);
  void SetLifetime(const std::string& job_name, Duration lifetime, TimePoint now);
  void DeleteJob(JobMap::node_type job) const;

  const std::filesystem::path directory_;
  absl::Mutex mutex_;
  JobMap jobs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
