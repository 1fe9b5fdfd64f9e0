#include "paging/fault/pending_faults.h"

#include <algorithm>

namespace flockfork {
namespace {

// The time that a woken thread on a loaded host gets to raise its fault again.
constexpr Duration kMaxRefaultDelay = 1s;

}  // namespace

void PendingFaults::Add(uint64_t address, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (faults_.empty()) stall_start_time_ = now;
  const auto [entry, is_new] = faults_.try_emplace(address, Fault{now, now});
  entry->second.is_raised = true;
  if (!is_new) return;
  ++fault_count_;
  ++counters_.faults;
}

void PendingFaults::Complete(AddressRange range, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  auto entry = faults_.lower_bound(range.address);
  while (entry != faults_.end() && entry->first < range.GetEnd()) {
    counters_.fault_latency.Record(std::max(now - entry->second.start_time, Duration::zero()));
    entry = Erase(entry, now);
  }
}

bool PendingFaults::Contains(uint64_t address) const {
  const absl::MutexLock lock(&mutex_);
  return faults_.contains(address);
}

bool PendingFaults::IsEmpty() const {
  const absl::MutexLock lock(&mutex_);
  return faults_.empty();
}

PendingFaults::Retry PendingFaults::PrepareRetry(TimePoint now, Duration min_age) {
  const absl::MutexLock lock(&mutex_);
  Retry retry;
  for (auto entry = faults_.begin(); entry != faults_.end();) {
    auto& [address, fault] = *entry;
    if (!fault.is_raised && now - fault.retry_time > kMaxRefaultDelay) {
      entry = Erase(entry, fault.retry_time);
      continue;
    }
    ++entry;
    if (!fault.is_raised || now - fault.start_time < min_age) continue;
    fault.waiting_time += std::min<Duration>(now - fault.retry_time, 1s);
    fault.retry_time = now;
    fault.is_raised = false;
    retry.addresses.push_back(address);
    if (fault.waiting_time > retry.longest_wait) {
      retry.longest_wait = fault.waiting_time;
      retry.longest_waiting_address = address;
    }
  }
  return retry;
}

uint64_t PendingFaults::GetFaultCount() const {
  const absl::MutexLock lock(&mutex_);
  return fault_count_;
}

Duration PendingFaults::GetStallTime(TimePoint now) const {
  const absl::MutexLock lock(&mutex_);
  return faults_.empty() ? stall_time_ : stall_time_ + (now - stall_start_time_);
}

PendingFaults::FaultMap::iterator PendingFaults::Erase(FaultMap::iterator entry, TimePoint now) {
  if (faults_.size() == 1) stall_time_ += std::max(now - stall_start_time_, Duration::zero());
  return faults_.erase(entry);
}

}  // namespace flockfork
