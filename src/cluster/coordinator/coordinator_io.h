// The interface between the state machines of this directory and the pool.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/placement/placement.h"
#include "proto/control.pb.h"
#include "proto/queue.pb.h"
#include "store/fork_state.h"
#include "store/host_status.h"

namespace flockfork {

// The resolution of the state machines' timeouts, and the delay before a failed operation is
// repeated.
inline constexpr Duration kCoordinatorPollInterval = 200ms;

struct CoordinatorOptions {
  proto::HostReference this_host;
  PlacementRequest placement;  // The constraints on any further host of the fork.
  bool is_standby_enabled = true;
  Duration restart_timeout{};
  std::optional<TimePoint> call_time;  // Of ff_fork. Known only in epoch 1.
};

// No method blocks or runs a callback. Callbacks are events: the driver runs them between calls of
// Poll, and never after the state machine is destroyed or reset.
class CoordinatorIo {
 public:
  template <typename Result>
  using Callback = std::function<void(const Result&, TimePoint now)>;
  using StatusCallback = Callback<absl::Status>;
  using HostList = std::vector<proto::HostReference>;

  struct ReleaseCall {
    proto::HostReference host;
    proto::ReleaseCloneRequest request;  // The fields that differ between the hosts.
    StatusCallback on_finish;
  };

  struct RestartRequest {
    uint32_t clone_count = 0;
    PlacementRequest placement;
    proto::PageGroup group;
    int64_t known_revision = 0;
    TimePoint deadline;
    std::optional<proto::HostGrant> grant;  // Set for additional clones.
  };

  struct MemberWrite {
    uint32_t member_id = 0;
    proto::MemberRecord member;
    std::optional<std::string> end_reason;  // Absent if the write assigns a host.
  };

  virtual ~CoordinatorIo() = default;

  // See HostDirectory and HostRegistry.
  virtual HostStatus GetHostStatus(const proto::HostReference& host, int64_t min_revision) = 0;
  virtual bool HasLease() const = 0;
  virtual TimePoint GetLastElectionTime() const = 0;
  // For the timestamps in records only.
  virtual int64_t GetWallClockMicroseconds() const = 0;

  // The calls of proto/control.proto. Many releases go through a call tree, and BypassForwarders
  // repeats the unanswered ones directly.
  virtual void ReleaseClones(const proto::ReleaseCloneRequest& shared_request,
                             std::vector<ReleaseCall> calls, TimePoint deadline) = 0;
  virtual void BypassForwarders() = 0;
  virtual void SendHeartbeat(const proto::HostReference& host, proto::HeartbeatRequest request,
                             TimePoint deadline, StatusCallback on_finish) = 0;
  virtual void PingHost(const proto::HostReference& host, TimePoint deadline,
                        StatusCallback on_finish) = 0;
  virtual void PrepareStandby(const proto::HostReference& host, proto::PageGroup group,
                              TimePoint deadline, StatusCallback on_finish) = 0;
  // Calls the host of the fork's task queue. Without an answer, the demand is 0.
  virtual void ReadTaskDemand(proto::ReadTaskDemandRequest request, TimePoint deadline,
                              Callback<proto::TaskDemand> on_finish) = 0;

  // See ForkQueue. RequestHosts replaces the fork's ticket, and `host_count` 0 withdraws it.
  virtual void RequestHosts(const PlacementRequest& placement, uint32_t host_count,
                            uint32_t failed_start_count) = 0;
  virtual std::optional<proto::HostGrant> GetGrant() const = 0;
  // While `placement` is not null, new forks pass through the queue, which keeps room for restarts.
  virtual void SetWaitingRestart(const PlacementRequest* placement) = 0;
  virtual void CheckForOtherWaiters(Callback<absl::StatusOr<bool>> on_finish) = 0;

  // Of the cached list of hosts, whatever their load. UINT32_MAX while there is no such list.
  virtual uint32_t CountUsableHosts(const PlacementRequest& request) = 0;
  virtual void RankLiveHosts(PlacementRequest request,
                             Callback<absl::StatusOr<Placement>> on_finish) = 0;

  // Restores between 1 and `request.clone_count` clones. After a success, call FinishRestart before
  // the next StartRestart; it cancels the reservations on `unused_hosts`. FailedPrecondition means
  // that hosts have failed, and none was full.
  virtual void StartRestart(RestartRequest request,
                            Callback<absl::StatusOr<HostList>> on_finish) = 0;
  virtual void FinishRestart(HostList unused_hosts) = 0;

  // Writes that take effect only if the fork record, and the member's record, still have their
  // revisions of `state`. A written member is in the state of the Poll that follows `on_finish`.
  virtual void WriteMember(const ForkState& state, MemberWrite write, StatusCallback on_finish) = 0;
  virtual void WriteRecord(const ForkState& state, proto::ForkRecord record,
                           StatusCallback on_finish) = 0;
  virtual void WriteOccupiedHosts(const ForkState& state, std::vector<std::string> host_names,
                                  StatusCallback on_finish) = 0;
  // Also puts the coordinator key under this host's lease.
  virtual void WriteTakeover(const ForkState& state, proto::ForkRecord record,
                             StatusCallback on_finish) = 0;
};

}  // namespace flockfork
