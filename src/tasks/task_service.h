#pragma once

#include <flockfork.h>

#include <map>

#include "cluster/host/fork_table.h"
#include "tasks/clone_preemptor.h"

namespace flockfork {

class TaskQueue;
class TaskWorker;
class TimelineRecorder;

// The task queues and the workers of this host: who may reach them, and when they end. Each has a
// thread, so the service must live until the process exits. Errors are guest errors. Thread-safe.
class TaskService {
 public:
  TaskService(const ClusterContext& context, ForkTable& table, TimelineRecorder& recorder)
      : context_(context), table_(table), recorder_(recorder) {}

  absl::StatusOr<ff_task_queue_address> OpenStandaloneQueue(const GuestProcess& owner,
                                                            const ff_task_queue_options& options);
  absl::StatusOr<std::shared_ptr<TaskQueue>> FindStandaloneQueue(uint64_t queue_id,
                                                                 const GuestProcess& owner);
  void CloseStandaloneQueue(uint64_t queue_id);
  // Makes a fork of `owner_uid` end with the queue, at once if that has ended. Has no effect if the
  // queue belongs to another user.
  void AttachFork(uint64_t queue_id, const std::string& fork_id, uid_t owner_uid);
  // Records the outcome of the fork's standalone queue, if that is complete. A final fork keeps its
  // state, so this must succeed before any step that ends its clones. Fails only with Unavailable.
  absl::Status RecordOutcomes(const std::string& fork_id);

  // These two create their result on first use.
  absl::StatusOr<std::shared_ptr<TaskQueue>> GetParentQueue(const std::string& fork_id);
  absl::StatusOr<std::shared_ptr<TaskWorker>> GetWorker(
      const std::shared_ptr<CloneAttempt>& attempt);

  // Returns the number of incomplete standalone queues whose forks may still run clones.
  size_t CountUsedQueues();

  // Works as ClonePreemptor::PreemptClone for this host's clone of `fork_id`. Has no effect unless
  // the fork is preemptible, and before the clone's first claim.
  void PreemptClone(const std::string& fork_id, const PreemptionRequest& request);
  // Also true for a frozen clone, which Admission does not count.
  bool HasPreemptedClone();

  // Serves Control.ReadTaskDemand.
  proto::TaskDemand ReadDemand(const proto::ReadTaskDemandRequest& request);

  // Serves the connection of another host's worker, on the calling thread.
  void ServeWorkerConnection(UniqueFd socket);

 private:
  struct StandaloneQueue {
    GuestProcess owner;
    std::shared_ptr<TaskQueue> queue;
  };

  std::optional<StandaloneQueue> FindStandaloneEntry(uint64_t queue_id);
  // Returns the queue of a fork of `owner_uid`, or PermissionDenied if it is another user's.
  absl::StatusOr<std::shared_ptr<TaskQueue>> FindQueue(uint64_t queue_id,
                                                       const std::string& fork_id, uid_t owner_uid);
  bool IsParentPresent(const std::string& fork_id) const;
  // Drives the timers of `queue` while `is_owner_present`, and then ends it.
  void RunQueue(TaskQueue& queue, const std::function<bool()>& is_owner_present);
  // RecordOutcomes for one standalone queue. Writes TASKS_FINISHED if it only awaits its owner.
  absl::Status RecordOutcome(const TaskQueue& queue, const std::string& fork_id);
  void KillRunningClones(const std::string& fork_id);

  const ClusterContext& context_;
  ForkTable& table_;
  TimelineRecorder& recorder_;

  absl::Mutex mutex_;
  std::map<uint64_t, StandaloneQueue> standalone_queues_ ABSL_GUARDED_BY(mutex_);
  // The complete queues that their owners have closed, by user and ID, until their clones have
  // ended.
  std::map<std::pair<uid_t, uint64_t>, std::weak_ptr<TaskQueue>> closed_queues_
      ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::shared_ptr<TaskQueue>> parent_queues_ ABSL_GUARDED_BY(mutex_);
  // By fork ID.
  std::map<std::string, std::shared_ptr<ClonePreemptor>> preemptors_ ABSL_GUARDED_BY(mutex_);
  std::map<const CloneAttempt*, std::shared_ptr<TaskWorker>> workers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
