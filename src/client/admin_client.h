// The client side of the admin socket, in the library ff_admin_client, which links no gRPC.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "proto/admin.pb.h"
#include "results/chunk_codec.h"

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

  const std::vector<std::string>& GetSocketPaths() const { return socket_paths_; }

  absl::StatusOr<std::vector<proto::HostStatus>> ListHosts(
      TimePoint deadline = TimePoint::max()) const;
  absl::StatusOr<std::vector<proto::ForkSummary>> ListForks() const;
  // A clone's paging and usage are recorded when it exits. The daemon asks the hosts of up to
  // `live_usage_count` running clones for theirs, which adds up to 1 s.
  absl::StatusOr<proto::ForkDetails> InspectFork(const std::string& fork_id,
                                                 uint32_t live_usage_count = 0) const;

  // Returns the fork once every clone is final, or DeadlineExceeded. After its first read it
  // retries through failures of etcd and of daemons. Calls `observe`, if set, with each state seen
  // and about once per second while a daemon answers.
  absl::StatusOr<proto::ForkDetails> WaitForFork(const std::string& fork_id, TimePoint deadline,
                                                 const ForkObserver& observe = {}) const;

  // Passes up to `size` verified bytes of a committed result, from `offset` on, to `consume`.
  absl::Status ReadResult(const std::string& fork_id, uint32_t clone_id,
                          const DataConsumer& consume, uint64_t offset = 0,
                          uint64_t size = UINT64_MAX) const;
  // Like ReadResult, but leaves the decoding to the caller.
  absl::Status ReadEncodedResult(const std::string& fork_id, uint32_t clone_id,
                                 const ChunkConsumer& consume, uint64_t offset,
                                 uint64_t size) const;
  // Allows the result to expire. Call it once the bytes are safe elsewhere.
  absl::Status MarkCollected(const std::string& fork_id, uint32_t clone_id) const;
  absl::Status ReadLog(const std::string& fork_id, uint32_t clone_id, uint32_t attempt,
                       const DataConsumer& consume, bool selects_files = false,
                       uint64_t offset = 0) const;

  absl::Status KillFork(const std::string& fork_id) const;
  absl::Status RemoveFork(const std::string& fork_id) const;

  // `operation` is DRAIN_HOST, RESUME_HOST, FORGET_HOST or CHECK_EVACUATION.
  absl::Status ChangeHost(proto::AdminRequest::Operation operation,
                          const std::string& host_name) const;
  absl::Status ReadMetrics(const DataConsumer& consume) const;

  absl::StatusOr<std::vector<proto::ParentStatus>> ListParents() const;
  // Returns the answer of the caller's resident parent `name` to `payload`, without a time limit.
  // Each daemon that is tried can deliver the call once.
  absl::StatusOr<std::string> CallParent(const std::string& name, const std::string& payload) const;
  absl::Status RemoveParent(const std::string& name, std::optional<uid_t> owner_uid) const;

  absl::Status WriteProgress(const std::string& fork_id, const proto::ReadProgress& progress) const;
  // Returns NotFound if none has been written.
  absl::StatusOr<proto::ReadProgress> ReadProgress(const std::string& fork_id) const;
  absl::StatusOr<std::vector<proto::TaskTimeline>> ReadTimelines(const std::string& fork_id) const;

 private:
  using ResponseHandler = std::function<absl::Status(proto::AdminResponse&)>;

  // `handle` may advance `request`, which the next daemon receives after a failure.
  absl::Status CallDaemon(const proto::AdminRequest& request, const ResponseHandler& handle = {},
                          TimePoint deadline = TimePoint::max()) const;
  // For an operation that has one response with content.
  absl::StatusOr<proto::AdminResponse> FetchResponse(const proto::AdminRequest& request,
                                                     TimePoint deadline = TimePoint::max()) const;
  absl::Status ReadData(proto::AdminRequest request, const ChunkConsumer& consume) const;

  std::vector<std::string> socket_paths_;
  // The daemon that answered last. Shared, so that the client can be copied.
  std::shared_ptr<std::atomic<size_t>> preferred_index_ = std::make_shared<std::atomic<size_t>>();
};

}  // namespace flockfork
