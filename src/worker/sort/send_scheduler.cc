#include "worker/sort/send_scheduler.h"

#include <thread>
#include <utility>

namespace flockfork {

void SendScheduler::AddTransfer(uint32_t clone_id, bool is_urgent, Transfer transfer) {
  const absl::MutexLock lock(&mutex_);
  entries_.insert(is_urgent ? entries_.begin() : entries_.end(), {clone_id, std::move(transfer)});
  if (thread_count_ < kMaxThreadCount) {
    StartSender();
  } else if (!std::exchange(has_watcher_, true)) {
    std::thread([this] { WatchSenders(); }).detach();
  }
}

std::list<SendScheduler::Entry>::iterator SendScheduler::FindRunnableEntry() {
  auto entry = entries_.begin();
  while (entry != entries_.end() && busy_clone_ids_.contains(entry->clone_id)) ++entry;
  return entry;
}

void SendScheduler::StartSender() {
  ++thread_count_;
  std::thread([this] { RunTransfers(); }).detach();
}

void SendScheduler::RunTransfers() {
  const absl::MutexLock lock(&mutex_);
  for (auto next = FindRunnableEntry(); next != entries_.end(); next = FindRunnableEntry()) {
    Entry entry = std::move(*next);
    entries_.erase(next);
    busy_clone_ids_.insert(entry.clone_id);
    mutex_.Unlock();
    const bool has_next_message = entry.transfer();
    mutex_.Lock();
    busy_clone_ids_.erase(entry.clone_id);
    ++send_count_;
    if (has_next_message) entries_.push_back(std::move(entry));
  }
  --thread_count_;
}

void SendScheduler::WatchSenders() {
  const absl::MutexLock lock(&mutex_);
  while (!entries_.empty()) {
    const uint64_t previous_send_count = send_count_;
    mutex_.Unlock();
    std::this_thread::sleep_for(stall_timeout_);
    mutex_.Lock();
    if (send_count_ == previous_send_count && FindRunnableEntry() != entries_.end()) StartSender();
  }
  has_watcher_ = false;
}

}  // namespace flockfork
