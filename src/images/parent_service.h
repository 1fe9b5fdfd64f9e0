#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <map>
#include <memory>

#include "base/condition_variable.h"
#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/parents.grpc.pb.h"

namespace flockfork {

// The daemon's end of the connection of one `flockfork serve`. Thread-safe.
class ParentConnection {
 public:
  ParentConnection(UniqueFd socket, proto::ParentStatus status)
      : socket_(std::move(socket)), status_(std::move(status)) {}

  bool IsOpen() const;
  proto::ParentStatus GetStatus() const;
  void SetProcess(pid_t pid, uint64_t image_bytes);

  absl::Status ConfirmName();
  // Passes a call to the parent. Returns the socket of its response, whose closure cancels it.
  absl::StatusOr<UniqueFd> StartCall(const std::string& payload);
  // Waits for a StartCall in progress, and makes later ones fail.
  void StopCalls();

 private:
  const UniqueFd socket_;
  mutable absl::Mutex mutex_;
  proto::ParentStatus status_ ABSL_GUARDED_BY(mutex_);
  absl::Mutex send_mutex_;
  bool accepts_calls_ ABSL_GUARDED_BY(send_mutex_) = true;
};

// The resident parents of this host, as the other daemons reach them. Thread-safe.
class ParentService final : public proto::ResidentParents::Service {
 public:
  // Returns the number of hosts that hold an image of the process `pid` of `owner_uid`.
  using WarmHostCounter = std::function<uint32_t(uid_t owner_uid, pid_t pid)>;

  ParentService(uint64_t incarnation, WarmHostCounter count_warm_hosts)
      : incarnation_(incarnation), count_warm_hosts_(std::move(count_warm_hosts)) {}

  // Replaces an earlier connection of the same parent.
  void AddParent(const std::shared_ptr<ParentConnection>& parent);
  void RemoveParent(const std::shared_ptr<ParentConnection>& parent);

  grpc::Status DescribeParent(grpc::ServerContext* context, const proto::ParentRecord* record,
                              proto::ParentStatus* status) override;
  grpc::Status CallParent(grpc::ServerContext* context, const proto::CallParentRequest* request,
                          proto::ParentResponse* response) override;

 private:
  using ParentKey = std::pair<uid_t, uint64_t>;  // The owner and the parent ID.

  absl::StatusOr<std::shared_ptr<ParentConnection>> FindParent(const proto::ParentRecord& record);
  absl::Status RelayCall(const grpc::ServerContext& context,
                         const proto::CallParentRequest& request, proto::ParentResponse& response);

  const uint64_t incarnation_;
  const WarmHostCounter count_warm_hosts_;
  const TimePoint start_time_ = Clock::now();
  absl::Mutex mutex_;
  ConditionVariable parent_added_;
  std::map<ParentKey, std::shared_ptr<ParentConnection>> parents_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
