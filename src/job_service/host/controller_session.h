#pragma once

#include <sys/eventfd.h>

#include "job_service/host/controller_process.h"
#include "job_service/host/controller_watchdog.h"
#include "job_service/records/job_store.h"
#include "maintenance/host_context.h"

namespace flockfork {

// Stores the updates of one controller on this host, and keeps its key under the host's lease.
class ControllerSession {
 public:
  ControllerSession(const HostContext& context, std::string job_id)
      : context_(context), job_id_(std::move(job_id)) {}

  // Makes the session read the job's record. Thread-safe.
  void RequestRead() const { eventfd_write(event_.Get(), 1); }

  // Serves an attached job's `map` until its last update is stored. Creates `record` if necessary.
  // Calls `on_long_job`, unless the job ends within a fraction of a second and needs no cleanup.
  void ServeSubmitter(int socket_fd, const proto::JobRecord& record,
                      const std::function<void()>& on_long_job);

  // Claims the job unless its record has changed since `revision`. Returns the claimed record.
  absl::StatusOr<proto::JobRecord> ClaimEpoch(int64_t revision, Duration retry_timeout);
  // Requires ClaimEpoch. Returns once the job is final or the epoch has ended.
  void ServeProcess(const ControllerProcess& process, ControllerWatchdog& watchdog);
  // Requires ClaimEpoch. Ends the epoch of a controller that cannot start or continue.
  void FailEpoch(const absl::Status& error,
                 proto::JobUpdate::RetryCause cause = proto::JobUpdate::ERROR);

 private:
  bool IsLastUpdate() const { return update_.is_final() || update_.requests_retry(); }
  // Waits briefly for an event. Returns false once the socket is closed.
  bool ReceiveUpdates(int socket_fd);
  // Returns Cancelled if the controller must stop, and OK if nothing remains to be stored.
  absl::Status StoreUpdate(int socket_fd, JobStore::Change prepare);
  void StoreLastUpdate(int socket_fd, JobStore::Change prepare);
  void StoreRetryRequest(int socket_fd, proto::JobUpdate::RetryCause cause);

  const HostContext& context_;
  const std::string job_id_;
  const UniqueFd event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  uint64_t epoch_ = 0;
  proto::JobRecord claimed_record_;
  TimePoint claim_time_;
  proto::JobUpdate update_;
  int64_t stored_lease_id_ = 0;  // 0 if update_ must be written.
};

}  // namespace flockfork
