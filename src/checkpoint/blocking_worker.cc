#include "checkpoint/blocking_worker.h"

#include <absl/synchronization/mutex.h>

#include <deque>
#include <map>
#include <thread>

#include "base/condition_variable.h"
#include "base/thread_start.h"

namespace flockfork {
namespace {

constexpr size_t kMaxAbandonedWorkerCount = 64;  // For each user.

// The threads that still had calls when their worker was destroyed.
class AbandonedWorkers {
 public:
  static AbandonedWorkers& GetInstance() {
    static auto* const instance = new AbandonedWorkers;
    return *instance;
  }

  // `state` expires when the thread ends.
  void AddWorker(uid_t uid, std::weak_ptr<void> state) {
    const absl::MutexLock lock(&mutex_);
    states_.emplace(uid, std::move(state));
  }

  size_t CountWorkers(uid_t uid) {
    const absl::MutexLock lock(&mutex_);
    std::erase_if(states_, [](const auto& entry) { return entry.second.expired(); });
    return states_.count(uid);
  }

 private:
  absl::Mutex mutex_;
  std::multimap<uid_t, std::weak_ptr<void>> states_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

struct BlockingWorker::State {
  void RunCalls();

  absl::Mutex mutex;
  ConditionVariable changed;
  std::deque<std::function<absl::Status()>> calls
      ABSL_GUARDED_BY(mutex);  // The first one stays while it runs.
  absl::Status status ABSL_GUARDED_BY(mutex);
  bool is_closed ABSL_GUARDED_BY(mutex) = false;
};

void BlockingWorker::State::RunCalls() {
  const absl::MutexLock lock(&mutex);
  while (true) {
    changed.WaitForCondition(
        mutex, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex) { return !calls.empty() || is_closed; });
    if (calls.empty()) return;
    std::function<absl::Status()> call = std::exchange(calls.front(), nullptr);
    const bool is_skipped = !status.ok() || is_closed;
    mutex.Unlock();
    const absl::Status result = is_skipped ? absl::OkStatus() : call();
    call = nullptr;  // Closing a file can block too.
    mutex.Lock();
    status.Update(result);
    calls.pop_front();
    if (calls.empty()) changed.NotifyAll();
  }
}

absl::StatusOr<std::unique_ptr<BlockingWorker>> BlockingWorker::Start(uid_t uid) {
  if (AbandonedWorkers::GetInstance().CountWorkers(uid) >= kMaxAbandonedWorkerCount) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "%d file accesses for uid=%d are still waiting; repair or abort the file system that does "
        "not respond",
        kMaxAbandonedWorkerCount, uid));
  }
  auto state = std::make_shared<State>();
  FF_RETURN_IF_ERROR(TryStartThread([&] { std::thread(&State::RunCalls, state).detach(); }));
  return std::unique_ptr<BlockingWorker>(new BlockingWorker(uid, std::move(state)));
}

BlockingWorker::~BlockingWorker() {
  const absl::MutexLock lock(&state_->mutex);
  state_->is_closed = true;
  state_->changed.NotifyAll();
  if (!state_->calls.empty()) AbandonedWorkers::GetInstance().AddWorker(uid_, state_);
}

void BlockingWorker::PostCall(std::function<absl::Status()> call) {
  const absl::MutexLock lock(&state_->mutex);
  state_->calls.push_back(std::move(call));
  state_->changed.NotifyAll();
}

absl::Status BlockingWorker::WaitForCalls(TimePoint deadline) {
  const absl::MutexLock lock(&state_->mutex);
  if (state_->changed.WaitUntil(
          state_->mutex, deadline,
          [this]() ABSL_SHARED_LOCKS_REQUIRED(state_->mutex) { return state_->calls.empty(); })) {
    return state_->status;
  }
  return absl::DeadlineExceededError(
      "reading the parent's files and memory did not finish in time; check that the file systems "
      "of its open and mapped files respond");
}

}  // namespace flockfork
