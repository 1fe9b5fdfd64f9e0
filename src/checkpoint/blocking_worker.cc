#include "checkpoint/blocking_worker.h"

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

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
    const std::lock_guard lock(mutex_);
    states_.emplace(uid, std::move(state));
  }

  size_t CountWorkers(uid_t uid) {
    const std::lock_guard lock(mutex_);
    std::erase_if(states_, [](const auto& entry) { return entry.second.expired(); });
    return states_.count(uid);
  }

 private:
  std::mutex mutex_;
  std::multimap<uid_t, std::weak_ptr<void>> states_;
};

}  // namespace

struct BlockingWorker::State {
  void RunCalls();

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::function<absl::Status()>> calls;  // The first one stays while it runs.
  absl::Status status;
  bool is_closed = false;
};

void BlockingWorker::State::RunCalls() {
  std::unique_lock lock(mutex);
  while (true) {
    changed.wait(lock, [this] { return !calls.empty() || is_closed; });
    if (calls.empty()) return;
    std::function<absl::Status()> call = std::exchange(calls.front(), nullptr);
    const bool is_skipped = !status.ok() || is_closed;
    lock.unlock();
    const absl::Status result = is_skipped ? absl::OkStatus() : call();
    call = nullptr;  // Closing a file can block too.
    lock.lock();
    status.Update(result);
    calls.pop_front();
    if (calls.empty()) changed.notify_all();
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
  std::thread(&State::RunCalls, state).detach();
  return std::unique_ptr<BlockingWorker>(new BlockingWorker(uid, std::move(state)));
}

BlockingWorker::~BlockingWorker() {
  const std::lock_guard lock(state_->mutex);
  state_->is_closed = true;
  state_->changed.notify_all();
  if (!state_->calls.empty()) AbandonedWorkers::GetInstance().AddWorker(uid_, state_);
}

void BlockingWorker::PostCall(std::function<absl::Status()> call) {
  const std::lock_guard lock(state_->mutex);
  state_->calls.push_back(std::move(call));
  state_->changed.notify_all();
}

absl::Status BlockingWorker::WaitForCalls(TimePoint deadline) {
  std::unique_lock lock(state_->mutex);
  if (state_->changed.wait_until(lock, deadline, [this] { return state_->calls.empty(); })) {
    return state_->status;
  }
  return absl::DeadlineExceededError(
      "reading the parent's files and memory did not finish in time; check that the file systems "
      "of its open and mapped files respond");
}

}  // namespace flockfork
