// The client side of the admin socket, in the library ff_admin_client, which links no gRPC.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "proto/admin.pb.h"

namespace flockfork {

// Each call opens its own connection, so the object is thread-safe. Errors include NotFound for an
// unknown fork, PermissionDenied for another user's fork, and Unavailable if no daemon or no etcd
// answers. An error of a callback ends the call and is returned unchanged.
class AdminClient {
 public:
  using DataConsumer = std::function<absl::Status(std::span<const std::byte>)>;
  using ForkObserver = std::function<absl::Status(const proto::ForkDetails&)>;

  // Any daemon of the pool can answer any call. The client moves to the next of `socket_paths` when
  // a daemon is dead, paused or cut off, and resumes streams where they stopped.
  explicit AdminClient(std::vector<std::string> socket_paths);

  absl::StatusOr<std::vector<proto::HostStatus>> ListHosts() const;
  absl::StatusOr<std::vector<proto::ForkSummary>> ListForks() const;
  absl::StatusOr<proto::ForkDetails> InspectFork(const std::string& fork_id) const;

  // Returns the fork once every clone is final, or DeadlineExceeded. Outlasts failures of etcd and
  // of daemons. Calls `observe`, if set, with each state seen and at least once per second while a
  // daemon answers.
  absl::StatusOr<proto::ForkDetails> WaitForFork(const std::string& fork_id, TimePoint deadline,
                                                 const ForkObserver& observe = {}) const;

  // Passes the verified bytes of a committed result to `consume`, in order.
  absl::Status ReadResult(const std::string& fork_id, uint32_t clone_id,
                          const DataConsumer& consume) const;
  // Allows the result to expire. Call it once the bytes are safe elsewhere.
  absl::Status MarkCollected(const std::string& fork_id, uint32_t clone_id) const;
  absl::Status ReadLog(const std::string& fork_id, uint32_t clone_id, uint32_t attempt,
                       const DataConsumer& consume) const;

  absl::Status KillFork(const std::string& fork_id) const;
  absl::Status RemoveFork(const std::string& fork_id) const;
  // Deletes the bytes of the committed results. Keeps the fork's records and logs.
  absl::Status FreeResults(const std::string& fork_id) const;

  // `operation` is DRAIN_HOST, RESUME_HOST or FORGET_HOST.
  absl::Status ChangeHost(proto::AdminRequest::Operation operation,
                          const std::string& host_name) const;
  absl::Status ReadMetrics(const DataConsumer& consume) const;

 private:
  std::vector<std::string> socket_paths_;
};

}  // namespace flockfork
