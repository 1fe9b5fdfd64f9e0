#include "cluster/host/fork_table.h"

#include <pthread.h>

#include <thread>

namespace flockfork {

ForkTable::~ForkTable() {
  const absl::MutexLock lock(&mutex_);
  while (thread_count_ > 0) participant_ended_.WaitUntil(mutex_, TimePoint::max());
}

ForkParticipant::Reference ForkTable::JoinFork(const std::string& fork_id) {
  const absl::MutexLock lock(&mutex_);
  // A participant that is ending still has the generation open, so its successor has to wait.
  while (participants_.contains(fork_id)) {
    if (auto reference = participants_[fork_id]->AcquireReference()) return reference;
    participant_ended_.WaitUntil(mutex_, TimePoint::max());
  }
  auto participant = std::make_shared<ForkParticipant>(context_, fork_id);
  ForkParticipant::Reference reference = participant->AcquireReference();
  ++thread_count_;
  std::thread([this, fork_id, participant]() mutable {
    pthread_setname_np(pthread_self(), "ff-participant");
    participant->RunUntilEnd();
    const absl::MutexLock erase_lock(&mutex_);
    participants_.erase(fork_id);
    participant_ended_.NotifyAll();
    mutex_.Unlock();
    participant.reset();  // Its destructor uses context_, so ~ForkTable must wait for it.
    mutex_.Lock();
    if (--thread_count_ == 0) participant_ended_.NotifyAll();
  }).detach();
  participants_[fork_id] = std::move(participant);
  return reference;
}

std::shared_ptr<ForkParticipant> ForkTable::FindFork(const std::string& fork_id) const {
  const absl::MutexLock lock(&mutex_);
  const auto entry = participants_.find(fork_id);
  return entry == participants_.end() ? nullptr : entry->second;
}

std::vector<std::shared_ptr<ForkParticipant>> ForkTable::ListForks() const {
  std::vector<std::shared_ptr<ForkParticipant>> participants;
  const absl::MutexLock lock(&mutex_);
  for (const auto& [fork_id, participant] : participants_) participants.push_back(participant);
  return participants;
}

std::shared_ptr<CloneAttempt> ForkTable::FindEnclosingAttempt(const GuestProcess& guest) const {
  const std::vector<ino_t> pid_namespaces = guest.ListNamespaces();
  for (const auto& participant : ListForks()) {
    auto attempt = participant->GetAttempts().FindEnclosingAttempt(pid_namespaces);
    if (attempt != nullptr) return attempt;
  }
  return nullptr;
}

std::shared_ptr<CloneAttempt> ForkTable::FindOwningAttempt(const GuestProcess& guest) const {
  const std::vector<ino_t> pid_namespaces = guest.ListNamespaces();
  for (const auto& participant : ListForks()) {
    for (const auto& attempt : participant->GetAttempts().ListAttempts()) {
      if (attempt->GetTaskProcesses().HasNamespace(pid_namespaces)) return attempt;
    }
  }
  return FindEnclosingAttempt(guest);
}

}  // namespace flockfork
