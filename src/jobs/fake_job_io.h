// A job's program, files and daemon in memory, on a simulated clock.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "jobs/job_controller.h"

namespace flockfork {

class FakeJobIo final : public JobIo, public QueueIo {
 public:
  static constexpr uint64_t kSampleTaskCount = 2;

  explicit FakeJobIo(const JobControllerOptions& options = {})
      : controller(options, *this, *this) {}

  // Runs the events of the next `duration`, or until the job is final.
  void AdvanceTime(Duration duration) {
    const TimePoint end_time = now + duration;
    for (int poll_count = 0;; ++poll_count) {
      FF_CHECK(poll_count < 1'000'000);  // Otherwise an operation is repeated without a delay.
      const TimePoint poll_time = controller.Poll(now);
      if (controller.IsFinal()) return;
      if (ContinueSteps()) continue;
      const auto event = std::ranges::find_if(events_, [this](const auto& entry) {
        return !blocked_operations.contains(entry.second.name);
      });
      if (event != events_.end() && event->first <= now) {
        events_.extract(event).mapped().run();
        continue;
      }
      if (now == end_time) return;
      now = std::min({poll_time, end_time, event == events_.end() ? end_time : event->first});
    }
  }

  void ScheduleEvent(Duration delay, std::function<void()> run) {
    events_.emplace(now + delay, Event{"", std::move(run)});
  }

  void StopDaemon() {
    is_daemon_up = false;
    ++daemon_incarnation_;
  }

  // The job learns of it at once only if its daemon is up.
  void KillFork() {
    if (!on_fork_change_) return;
    killed_fork_ids_.insert(watched_fork_id_);
    if (is_daemon_up) on_fork_change_(absl::CancelledError("killed"), now);
  }

  size_t CountOperations(const std::string& name) const {
    return std::ranges::count(started_operations, name);
  }

  void PrepareProgram(JobCallback<absl::StatusOr<ProgramTraits>> on_finish) override {
    StartQuery<ProgramTraits>("prepare", program, on_finish);
  }
  absl::Status CheckProgram() override { return errors["program"]; }
  void CheckSplit(StatusCallback on_finish) override {
    StartTasks(kSampleTaskCount, /*closes_tasks=*/false);
    on_received_ = [=, this] { StartOperation("check", on_finish); };
  }
  void CutInput(StatusCallback on_finish) override {
    StartTasks(task_count, /*closes_tasks=*/true);
    on_submitted_ = [=, this] { StartOperation("cut", on_finish); };
  }
  void CollectOutputs(StatusCallback on_finish) override {
    on_received_ = [=, this] { StartOperation("collect", on_finish); };
    if (ends_collection_early) std::exchange(on_received_, nullptr)();
  }
  void FinishMerge(JobCallback<absl::StatusOr<bool>> on_finish) override {
    StartQuery<bool>("merge", waits_for_fork, on_finish);
  }
  void FinishProgram(StatusCallback on_finish) override { StartOperation("finish", on_finish); }
  void CommitFiles(StatusCallback on_finish) override { StartOperation("commit", on_finish); }
  void DeferOutcome(StatusCallback on_finish) override { StartOperation("defer", on_finish); }
  void ConfirmOutputs(StatusCallback on_finish) override { StartOperation("confirm", on_finish); }
  void AbortJob(const std::string& fork_id, StatusCallback on_finish) override {
    aborted_fork_id = fork_id;
    StartOperation("abort", on_finish);
  }

  void OpenQueue(JobCallback<QueueResult> on_finish) override {
    FF_CHECK(queue_ == nullptr);  // Two queues would hold two sets of hosts.
    queue_ = std::make_shared<Queue>(Queue{daemon_incarnation_});
    CallQueue("open", on_finish);
  }
  void DropQueue(bool was_lost) override {
    queue_.reset();
    lost_queue_count += was_lost ? 1 : 0;
  }
  void CheckFork(const std::string& fork_id, JobCallback<absl::Status> on_finish) override {
    StartOperation("inspect", [=, this](const absl::Status& status, TimePoint time) {
      if (!is_daemon_up) return on_finish(absl::UnavailableError("down"), time);
      on_finish(killed_fork_ids_.contains(fork_id) ? absl::CancelledError("killed") : status, time);
    });
  }
  void ForkProgram(bool is_replacement,
                   JobCallback<absl::StatusOr<std::string>> on_finish) override {
    FF_CHECK(is_replacement == !watched_fork_id_.empty());
    StartQuery<std::string>("fork", absl::StrCat("fork", CountOperations("fork") + 1), on_finish);
  }
  void WatchFork(const std::string& fork_id,
                 JobCallback<absl::StatusOr<ForkStatus>> on_change) override {
    watched_fork_id_ = fork_id;
    on_fork_change_ = on_change;
    StartQuery<ForkStatus>("watch", fork_status, on_change);
  }
  void AttachFork(const std::string& /*fork_id*/, JobCallback<QueueResult> on_finish) override {
    CallQueue("attach", on_finish);
  }
  void SendTask(uint64_t task_id, JobCallback<QueueResult> on_finish) override {
    FF_CHECK(!queue_->is_closed && !std::exchange(queue_->is_sending, true));
    queue_->task_ids.push_back(task_id);
    sent_task_ids.push_back(task_id);
    CallQueue("send", [on_finish, queue = queue_](const QueueResult& result, TimePoint time) {
      queue->is_sending = false;
      on_finish(result, time);
    });
  }
  void SendEndOfTasks(JobCallback<QueueResult> on_finish) override {
    FF_CHECK(!queue_->is_sending && !std::exchange(queue_->is_closed, true));
    CallQueue("close", on_finish);
  }

  JobController controller;
  TimePoint now;

  // The behaviour of the fake. Operations are identified by the names above, and by "receive".
  ProgramTraits program;
  uint64_t task_count = 4;
  bool waits_for_fork = false;
  bool ends_collection_early = false;
  bool is_daemon_up = true;
  ForkStatus fork_status{.clone_count = 1, .are_clones_final = true};
  std::map<std::string, absl::Status> errors;
  std::set<std::string> blocked_operations;
  std::function<Duration()> draw_latency = [] { return 1ms; };

  // What the controller has done.
  std::vector<std::string> started_operations;
  std::vector<uint64_t> sent_task_ids;
  std::vector<uint64_t> accepted_task_ids;
  std::string aborted_fork_id;
  int lost_queue_count = 0;
  int dropped_output_count = 0;

 private:
  struct Event {
    std::string name;
    std::function<void()> run;
  };

  struct Queue {
    int daemon_incarnation = 0;
    std::vector<uint64_t> task_ids;
    size_t received_count = 0;
    bool is_sending = false;
    bool is_closed = false;
  };

  bool IsLost(const Queue& queue) const {
    return !is_daemon_up || queue.daemon_incarnation != daemon_incarnation_;
  }
  static QueueResult MakeLoss() { return {absl::UnavailableError("down"), /*is_lost=*/true}; }

  void StartOperation(const std::string& name, const StatusCallback& on_finish) {
    started_operations.push_back(name);
    events_.emplace(now + draw_latency(), Event{name, [=, this] { on_finish(errors[name], now); }});
  }

  template <typename Value>
  void StartQuery(const std::string& name, const Value& value,
                  const JobCallback<absl::StatusOr<Value>>& on_finish) {
    StartOperation(name, [=](const absl::Status& status, TimePoint time) {
      on_finish(status.ok() ? absl::StatusOr<Value>(value) : status, time);
    });
  }

  void CallQueue(const std::string& name, const JobCallback<QueueResult>& on_finish) {
    StartOperation(name, [=, this, queue = queue_](const absl::Status& status, TimePoint time) {
      const QueueResult result{.status = status, .has_timed_out = absl::IsDeadlineExceeded(status)};
      on_finish(IsLost(*queue) ? MakeLoss() : result, time);
    });
  }

  void StartTasks(uint64_t count, bool closes_tasks) {
    end_task_id_ += count;
    closes_tasks_ = closes_tasks;
  }

  // Acts as the threads that submit and receive. Returns whether one of them has advanced.
  bool ContinueSteps() {
    QueueController& queue = controller.GetQueue();
    if (!controller.GetError().ok()) return false;
    if (queue.HasSentAllTasks() && queue.GetLedger().GetNextTaskId() < end_task_id_) {
      if (queue.AddTask(/*is_urgent=*/false) + 1 == end_task_id_ && closes_tasks_)
        queue.CloseTasks();
    } else if (queue.HasSentAllTasks() && on_submitted_) {
      std::exchange(on_submitted_, nullptr)();
    } else if (accepted_task_ids.size() == end_task_id_ && on_received_) {
      std::exchange(on_received_, nullptr)();
    } else {
      return on_received_ && !is_receiving_ && queue.GetGeneration() && StartReceive();
    }
    return true;
  }

  // The queue can be lost and replaced while the output is in transit.
  bool StartReceive() {
    const bool is_lost = IsLost(*queue_);
    if (!is_lost && queue_->received_count == queue_->task_ids.size()) return false;
    is_receiving_ = true;
    const auto finish = [this, is_lost, queue = queue_,
                         generation = *controller.GetQueue().GetGeneration()] {
      is_receiving_ = false;
      if (is_lost) return controller.GetQueue().HandleResult(generation, MakeLoss(), now);
      const size_t index = queue->received_count++;
      const auto task_id = controller.GetQueue().AcceptOutput(generation, index, /*clone_id=*/1);
      dropped_output_count += task_id.has_value() ? 0 : 1;
      if (!task_id.has_value()) return;
      FF_CHECK(*task_id == queue->task_ids[index]);
      accepted_task_ids.push_back(*task_id);
    };
    events_.emplace(now + draw_latency(), Event{"receive", finish});
    return true;
  }

  std::multimap<TimePoint, Event> events_;
  std::shared_ptr<Queue> queue_;
  int daemon_incarnation_ = 0;
  std::string watched_fork_id_;
  std::set<std::string> killed_fork_ids_;
  JobCallback<absl::StatusOr<ForkStatus>> on_fork_change_;

  uint64_t end_task_id_ = 0;
  bool closes_tasks_ = false;
  bool is_receiving_ = false;
  std::function<void()> on_submitted_;
  std::function<void()> on_received_;
};

}  // namespace flockfork
