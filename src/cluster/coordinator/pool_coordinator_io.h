// Performs the operations of CoordinatorIo with gRPC and etcd.
#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <future>
#include <list>
#include <memory>
#include <stop_token>

#include "cluster/cluster_context.h"
#include "cluster/control/call_tree.h"
#include "cluster/coordinator/coordinator_io.h"
#include "cluster/fork_image.h"
#include "cluster/fork_view.h"
#include "cluster/queue/fork_queue.h"

namespace flockfork {

// Control calls are asynchronous. Each operation that blocks, on etcd or on a restore, gets a
// worker thread, which also logs and counts its effect. Only RequestPoll is thread-safe.
class PoolCoordinatorIo final : public CoordinatorIo {
 public:
  PoolCoordinatorIo(const ClusterContext& context, const std::string& fork_id,
                    std::shared_ptr<const ForkImage> image, std::shared_ptr<ForkView> view);
  // Waits for the workers, at most until their deadlines.
  ~PoolCoordinatorIo() override;

  // Drops the callbacks of all operations in progress. Later calls carry `epoch`.
  void ResetOperations(uint64_t epoch);
  // Runs callbacks until `deadline`, or until the state machine has to be polled.
  void WaitForEvents(TimePoint deadline);
  // Makes the current or next WaitForEvents return. Never blocks.
  void RequestPoll();
  // The epoch of the last WriteTakeover, whatever its outcome, or 0.
  uint64_t GetLastTakeoverEpoch() const { return last_takeover_epoch_; }

  HostStatus GetHostStatus(const proto::HostReference& host, int64_t min_revision) override;
  bool HasLease() const override;
  TimePoint GetLastElectionTime() const override;
  int64_t GetWallClockMicroseconds() const override { return GetUnixMicroseconds(); }
  void ReleaseClones(const proto::ReleaseCloneRequest& shared_request,
                     std::vector<ReleaseCall> calls, TimePoint deadline) override;
  void BypassForwarders() override;
  void SendHeartbeat(const proto::HostReference& host, proto::HeartbeatRequest request,
                     TimePoint deadline, StatusCallback on_finish) override;
  void PingHost(const proto::HostReference& host, TimePoint deadline,
                StatusCallback on_finish) override;
  void PrepareStandby(const proto::HostReference& host, proto::PageGroup group, TimePoint deadline,
                      StatusCallback on_finish) override;
  void ReadTaskDemand(proto::ReadTaskDemandRequest request, TimePoint deadline,
                      Callback<proto::TaskDemand> on_finish) override;
  void RequestHosts(const PlacementRequest& placement, uint32_t host_count,
                    uint32_t failed_start_count) override;
  std::optional<proto::HostGrant> GetGrant() const override;
  void SetWaitingRestart(const PlacementRequest* placement) override;
  void CheckForOtherWaiters(Callback<absl::StatusOr<bool>> on_finish) override;
  uint32_t CountUsableHosts(const PlacementRequest& request) override;
  void RankLiveHosts(PlacementRequest request,
                     Callback<absl::StatusOr<Placement>> on_finish) override;
  void StartRestart(RestartRequest request, Callback<absl::StatusOr<HostList>> on_finish) override;
  void FinishRestart(HostList unused_hosts) override;
  void WriteMember(const ForkState& state, MemberWrite write, StatusCallback on_finish) override;
  void WriteRecord(const ForkState& state, proto::ForkRecord record,
                   StatusCallback on_finish) override;
  void WriteOccupiedHosts(const ForkState& state, std::vector<std::string> host_names,
                          StatusCallback on_finish) override;
  void WriteTakeover(const ForkState& state, proto::ForkRecord record,
                     StatusCallback on_finish) override;

 private:
  // Returns a function with which a worker passes its result to `on_finish`.
  template <typename Result>
  std::function<void(Result)> MakeWorkerCallback(Callback<Result> on_finish);
  template <typename Result, typename Operation>
  void RunOnWorker(Operation operation, Callback<Result> on_finish);
  void StartWorker(std::function<void()> run);
  ControlClient::Callback<proto::EmptyReply> MakeCallCallback(StatusCallback on_finish,
                                                              bool polls_after_success);

  const ClusterContext& context_;
  const std::string fork_id_;
  const std::shared_ptr<const ForkImage> image_;
  const std::shared_ptr<ForkView> view_;

  ControlClient client_;
  std::vector<std::shared_ptr<TreeCall>> tree_calls_;   // Since the last BypassForwarders.
  std::stop_source stop_source_;                        // Replaced by ResetOperations.
  std::optional<std::promise<HostList>> unused_hosts_;  // The restart's worker waits for them.

  std::atomic<bool> is_poll_requested_ = false;
  absl::Mutex mutex_;
  std::vector<std::function<void()>> worker_events_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> refusing_hosts_ ABSL_GUARDED_BY(mutex_);  // In the last StartRestart.
  std::unique_ptr<QueueTicket> ticket_;
  std::unique_ptr<QueueTicket> restart_ticket_;
  uint64_t last_takeover_epoch_ = 0;
  std::list<std::future<void>> workers_;  // Last, because they use the members above.
};

}  // namespace flockfork
