#include "cluster/host/clone_freezer.h"

#include <algorithm>

#include "base/pidfd.h"

namespace flockfork {
namespace {

void SendSignal(const UniqueFd& pidfd, int signal_number) {
  syscall(SYS_pidfd_send_signal, pidfd.Get(), signal_number, nullptr, 0);
}

}  // namespace

void CloneFreezer::AttachAllocation(ForkAllocation& allocation) {
  const absl::MutexLock lock(&mutex_);
  allocation_ = &allocation;
}

std::function<void(ForkUsage&)> CloneFreezer::DetachAllocation() {
  const absl::MutexLock lock(&mutex_);
  allocation_ = nullptr;
  return MakeThawMutation();
}

std::function<void(ForkUsage&)> CloneFreezer::MakeThawMutation() const {
  return [is_frozen = is_frozen_, unstated_bytes = unstated_bytes_](ForkUsage& usage) {
    if (!is_frozen) return;
    --usage.frozen_clone_count;
    usage.frozen_unstated_bytes -= unstated_bytes;
  };
}

bool CloneFreezer::TryFreeze(uint64_t private_bytes) {
  const absl::MutexLock lock(&mutex_);
  if (allocation_ == nullptr || processes_.ListReleasedProcesses().empty()) return false;
  const uint64_t unstated_bytes =
      private_bytes - std::min(private_bytes, allocation_->GetUsage().demand.memory_bytes);
  const absl::Status status = allocation_->TryUpdateUsage([unstated_bytes](ForkUsage& usage) {
    ++usage.frozen_clone_count;
    usage.frozen_unstated_bytes += unstated_bytes;
  });
  if (!status.ok()) return false;
  is_frozen_ = true;
  unstated_bytes_ = unstated_bytes;
  StopProcesses();
  return true;
}

void CloneFreezer::StopNewProcesses() {
  const absl::MutexLock lock(&mutex_);
  StopProcesses();
}

void CloneFreezer::StopProcesses() {
  std::erase_if(stopped_processes_, [](const StoppedProcess& process) {
    return HasProcessExited(process.pidfd.Get());
  });
  std::vector<StoppedProcess> new_processes;
  for (const pid_t pid : processes_.ListReleasedProcesses()) {
    if (std::ranges::count(stopped_processes_, pid, &StoppedProcess::pid) > 0) continue;
    if (auto pidfd = OpenPidfd(pid); pidfd.ok()) new_processes.push_back({pid, *std::move(pidfd)});
  }
  if (new_processes.empty()) return;
  // An unrelated process can have reused a PID before its pidfd was opened.
  const std::vector<pid_t> current_pids = processes_.ListReleasedProcesses();
  for (StoppedProcess& process : new_processes) {
    if (std::ranges::count(current_pids, process.pid) == 0) continue;
    SendSignal(process.pidfd, SIGSTOP);
    stopped_processes_.push_back(std::move(process));
  }
}

bool CloneFreezer::CanThaw() {
  const absl::MutexLock lock(&mutex_);
  return allocation_ != nullptr && allocation_->CanUpdateUsage(MakeThawMutation());
}

bool CloneFreezer::TryThaw() {
  const absl::MutexLock lock(&mutex_);
  if (allocation_ == nullptr || !allocation_->TryUpdateUsage(MakeThawMutation()).ok()) return false;
  is_frozen_ = false;
  for (; !stopped_processes_.empty(); stopped_processes_.pop_back()) {
    SendSignal(stopped_processes_.back().pidfd, SIGCONT);
  }
  return true;
}

}  // namespace flockfork
