#include "cluster/host/fork_table.h"

#include <thread>

namespace flockfork {

ForkParticipant::Pin ForkTable::JoinFork(const std::string& fork_id) {
  std::unique_lock lock(mutex_);
  // A participant that is ending still has the generation open, so its successor has to wait.
  while (participants_.contains(fork_id)) {
    if (auto pin = participants_[fork_id]->AcquirePin()) return pin;
    participant_ended_.wait(lock);
  }
  auto participant = std::make_shared<ForkParticipant>(context_, fork_id);
  ForkParticipant::Pin pin = participant->AcquirePin();
  std::thread([this, fork_id, participant] {
    participant->Run();
    const std::lock_guard erase_lock(mutex_);
    participants_.erase(fork_id);
    participant_ended_.notify_all();
  }).detach();
  participants_[fork_id] = std::move(participant);
  return pin;
}

std::shared_ptr<ForkParticipant> ForkTable::FindFork(const std::string& fork_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = participants_.find(fork_id);
  return entry == participants_.end() ? nullptr : entry->second;
}

std::shared_ptr<CloneAttempt> ForkTable::FindEnclosingAttempt(pid_t pid) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [fork_id, participant] : participants_) {
    if (auto attempt = participant->FindEnclosingAttempt(pid)) return attempt;
  }
  return nullptr;
}

}  // namespace flockfork
