#pragma once

#include <map>
#include <memory>

#include "flockfork.h"
#include "genomics/reads/payload_spool.h"
#include "guest/malloc_ptr.h"
#include "map/shared_state.h"
#include "protocol/map/task_output.h"
#include "protocol/task_protocol.h"

namespace flockfork {

// The outcome of a task. Receiving into it again reuses its buffer.
struct ReceivedTask {
  uint64_t task_id = 0;
  absl::Status failure;  // Aborted if the program failed on this task.
  TaskOutput output;     // Refers to `buffer`.
  ff_task_run run{};
  guest::MallocPtr<char> buffer;
  size_t buffer_bytes = 0;
};

// A job's task queue in this host's daemon. Its clones end with it. The inputs are retained until
// their outputs are received, so that a new queue and fork can continue after a restart of the
// daemon. One thread at a time can submit, and one can receive.
class JobQueue {
 public:
  // Forks the program for the queue at the address, and returns the fork's ID.
  using ForkFunction = std::function<absl::StatusOr<std::string>(const ff_task_queue_address&)>;

  // Call these three before OpenQueue. The outputs then include the tasks' files.
  void EnableFileCollection(bool includes_temporary_files);
  // For tasks that leave data in their clones.
  void KeepIdleClones() { options_.flags |= FF_TASK_QUEUE_KEEP_IDLE_CLONES; }
  // ReceiveTask fails if `check` fails for the output.
  void SetOutputCheck(std::function<absl::Status(const TaskOutput&)> check) {
    check_output_ = std::move(check);
  }

  // `batch_base_count` is as for TaskCutter.
  absl::Status OpenQueue(uint32_t clone_count, uint64_t batch_base_count,
                         ForkFunction fork_program);
  // Replaces each lost queue, on a thread of its own. Returns only with an error. `queue_timeout`
  // limits each wait for the daemon, unless it is 0.
  absl::Status RecoverFromRestarts(Duration queue_timeout);

  // Whether the retained inputs are below their limit. Only ReceiveTask frees them, so the thread
  // that receives must not wait for that.
  bool HasInputSpace() const;
  absl::Status WaitForInputSpace() const;

  // Waits while the daemon's queue is full.
  absl::Status SubmitTask(const TaskPayload& payload);
  uint64_t GetNextTaskId() const { return next_task_id_; }
  absl::Status CloseTasks();

  // Outputs arrive in the order of their tasks, and a failure at once. Returns false after the
  // last.
  absl::StatusOr<bool> ReceiveTask(ReceivedTask& task);
  // Call it once all outputs are stored. Only then do the clones end, and the fork succeed.
  void ConfirmOutputs() const;
  // Ends the clones before that call. The fork is listed as running until then.
  void DeferOutcome() const;

 private:
  using Handle = std::shared_ptr<ff_cluster>;

  struct State {
    absl::Status error;
    Handle handle;        // Null from the loss of a queue until the next one has a fork.
    std::string fork_id;  // Of the last queue.
    bool is_resubmitting = false;
    bool is_closed = false;
    std::vector<uint64_t> task_ids;  // Indexed by the task's ID in the current queue.
    std::map<uint64_t, StoredPayload> inputs;
    uint64_t input_bytes = 0;
  };

  bool IsBelowInputLimit(const State& state) const {
    return state.input_bytes < max_retained_bytes_;
  }
  absl::StatusOr<Handle> OpenAndFork();
  absl::Status ResubmitTasks(const Handle& handle);
  int64_t SendTask(const Handle& handle, const TaskPayload& payload) const;
  // Returns OK also if `result` shows the loss of the queue, and starts the recovery.
  absl::Status CheckResultOrRecover(const Handle& handle, int64_t result);
  // Waits until the caller may submit, and then applies `update`.
  absl::StatusOr<Handle> BeginSubmission(const std::function<void(State&)>& update);

  ff_task_queue_options options_{.flags = FF_TASK_QUEUE_INPUT_LIMIT_PER_CLONE |
                                          task_protocol::kAwaitConfirmationFlag |
                                          task_protocol::kResetIfAbandonedFlag};
  uint64_t max_retained_bytes_ = 0;
  ForkFunction fork_program_;
  std::function<absl::Status(const TaskOutput&)> check_output_;
  bool is_daemon_down_ = false;  // At the last OpenAndFork.
  std::string collection_request_;
  uint64_t next_task_id_ = 0;
  SharedState<State> state_;
};

}  // namespace flockfork
