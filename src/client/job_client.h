#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "client/job_states.h"

namespace flockfork {

// Connects to a daemon and sends `call`.
absl::StatusOr<UniqueFd> StartJobCall(const std::string& admin_socket_path,
                                      const proto::JobCall& call);

// The job operations of the admin socket. Errors include NotFound for an unknown job,
// PermissionDenied for another user's, and Unavailable if no daemon or no etcd answers.
// Thread-safe.
class JobClient {
 public:
  // Any daemon of the pool can answer any call. They are tried in order.
  explicit JobClient(std::vector<std::string> socket_paths)
      : socket_paths_(std::move(socket_paths)) {}

  // Can be repeated after an unknown outcome.
  absl::StatusOr<proto::JobSummary> SubmitJob(const proto::JobCall& call) const;
  // Returns the serialized summaries, oldest first, which take a third of the memory.
  absl::StatusOr<std::vector<std::string>> ListJobs(uint32_t state_mask) const;
  absl::StatusOr<proto::JobRecord> InspectJob(const std::string& job_id) const;
  // Returns the final record, or DeadlineExceeded. After its first read it retries through failures
  // of etcd and of daemons.
  absl::StatusOr<proto::JobRecord> WaitForJob(const std::string& job_id, TimePoint deadline) const;
  // These two return the final record.
  absl::StatusOr<proto::JobRecord> KillJob(const std::string& job_id) const;
  absl::StatusOr<proto::JobRecord> RemoveJob(const std::string& job_id) const;

 private:
  using ReplyHandler = std::function<void(proto::JobReply&)>;

  absl::Status CallDaemon(const proto::JobCall& call, const ReplyHandler& handle,
                          TimePoint deadline = TimePoint::max()) const;
  absl::StatusOr<proto::JobRecord> FetchRecord(proto::JobCall::Operation operation,
                                               const std::string& job_id,
                                               TimePoint deadline = TimePoint::max()) const;

  std::vector<std::string> socket_paths_;
};

}  // namespace flockfork
