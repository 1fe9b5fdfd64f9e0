#include "cluster/host/task_process.h"

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"

namespace flockfork {
namespace {

absl::Status MakeCloneEndedError() { return MakeGuestError(ECANCELED, "the clone has ended"); }

void AddPeakUsage(const TaskProcess& process, ProcessUsage& total) {
  const ProcessUsage peak = process.GetProcess().GetPeakUsage();
  total = {total.cpu_us + peak.cpu_us, std::max(total.private_bytes, peak.private_bytes)};
}

}  // namespace

void TaskProcess::RecordFailure(const absl::Status& error) {
  const absl::MutexLock lock(&mutex_);
  outcome_.Update(error);
}

void TaskProcess::KillNamespace(const absl::Status& error) {
  RecordFailure(error);
  process_->KillNamespace();
}

void TaskProcess::AddFileGuard() {
  const absl::MutexLock lock(&mutex_);
  ++guard_count_;
}

void TaskProcess::RemoveFileGuard(std::function<void()> clean_up) {
  const absl::MutexLock lock(&mutex_);
  failure_cleanups_.push_back(std::move(clean_up));
  --guard_count_;
  guard_removed_.NotifyAll();
}

bool TaskProcess::WaitForFileGuards() {
  const absl::MutexLock lock(&mutex_);
  while (guard_count_ > 0) guard_removed_.WaitUntil(mutex_, TimePoint::max());
  return outcome_.ok();
}

void TaskProcess::SetFileChanges(std::shared_ptr<const FileChanges> changes) {
  const absl::MutexLock lock(&mutex_);
  file_changes_ = std::move(changes);
}

std::shared_ptr<const FileChanges> TaskProcess::GetFileChanges() {
  const absl::MutexLock lock(&mutex_);
  return file_changes_;
}

absl::Status TaskProcess::WaitForOutcome() {
  if (const std::string reason = GetFailureReason(process_->WaitForExit()); !reason.empty()) {
    // A program that checks its writes fails by itself on a full disk.
    const absl::Status disk_status = process_->GetView().layers.CheckDiskSpace();
    KillNamespace(MakeGuestError(
        ECHILD, disk_status.ok() ? reason : absl::StrCat(reason, "; ", disk_status.message())));
  }
  // Background processes can have read inherited files since the exit.
  if (WaitForFileGuards()) {
    if (const absl::Status status = process_->VerifyInheritedState(); !status.ok()) {
      RecordFailure(MakeGuestError(ECHILD, status.message()));
    }
  }
  absl::ReleasableMutexLock lock(&mutex_);
  // A process at its memory limit can also make paging fail.
  const std::string reason = process_->ExplainFailure(std::string(outcome_.message()));
  absl::Status outcome = reason == outcome_.message() ? outcome_ : MakeGuestError(ECHILD, reason);
  const std::vector<std::function<void()>> cleanups = std::exchange(failure_cleanups_, {});
  lock.Release();
  for (const auto& clean_up : cleanups) {
    if (!outcome.ok()) clean_up();
  }
  return outcome;
}

absl::StatusOr<std::shared_ptr<TaskProcess>> TaskProcessSet::CreateProcess() {
  FF_ASSIGN_OR_RETURN(auto namespaces, RestoredProcess::CreateNamespaces());
  const auto delete_process = [this](TaskProcess* process) {
    const std::unique_ptr<TaskProcess> owner(process);
    const absl::MutexLock lock(&mutex_);
    processes_.erase(process);
    AddPeakUsage(*process, ended_usage_);
  };
  std::shared_ptr<TaskProcess> process(new TaskProcess(std::move(namespaces)), delete_process);
  const absl::MutexLock lock(&mutex_);
  if (is_killed_) return MakeCloneEndedError();
  if (processes_.size() >= kMaxProcessCount) {
    return MakeGuestError(
        EAGAIN, absl::StrFormat("a clone can have at most %d further processes", kMaxProcessCount));
  }
  processes_.emplace(process.get(), process);
  return process;
}

std::shared_ptr<TaskProcess> TaskProcessSet::FindProcess(const GuestProcess& guest) const {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [process, reference] : processes_) {
    if (process->GetProcess().IsSameProcess(guest)) return reference.lock();
  }
  return nullptr;
}

bool TaskProcessSet::HasNamespace(std::span<const ino_t> inodes) const {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::any_of(processes_, [&](const auto& entry) {
    return std::ranges::count(inodes, entry.first->GetProcess().GetPidNamespace()) > 0;
  });
}

ProcessUsage TaskProcessSet::MeasureUsage() const {
  absl::ReleasableMutexLock copy_lock(&mutex_);
  const auto processes = processes_;
  copy_lock.Release();  // A read of procfs can block.
  uint64_t private_bytes = 0;
  for (const auto& [key, reference] : processes) {
    if (const auto process = reference.lock()) {
      private_bytes += process->GetProcess().MeasureUsage().private_bytes;
    }
  }
  const absl::MutexLock lock(&mutex_);
  ProcessUsage usage{ended_usage_.cpu_us, std::max(ended_usage_.private_bytes, private_bytes)};
  for (const auto& [process, reference] : processes_) AddPeakUsage(*process, usage);
  return usage;
}

std::vector<std::shared_ptr<TaskProcess>> TaskProcessSet::ShareProcesses() const {
  std::vector<std::shared_ptr<TaskProcess>> processes;
  const absl::MutexLock lock(&mutex_);
  processes.reserve(processes_.size());
  for (const auto& [key, reference] : processes_) {
    if (auto process = reference.lock()) processes.push_back(std::move(process));
  }
  return processes;
}

std::vector<pid_t> TaskProcessSet::ListProcesses() const {
  std::vector<pid_t> pids;
  for (const auto& process : ShareProcesses()) {
    std::ranges::copy(process->GetProcess().ListProcesses(), std::back_inserter(pids));
  }
  return pids;
}

std::vector<pid_t> TaskProcessSet::ListReleasedProcesses() const {
  std::vector<pid_t> pids;
  for (const auto& process : ShareProcesses()) {
    if (!process->IsReleased()) continue;
    const std::vector<pid_t> tree = process->GetProcess().ListProcesses();
    pids.insert(pids.end(), tree.begin() + 1, tree.end());
  }
  return pids;
}

void TaskProcessSet::KillProcesses() {
  const absl::MutexLock lock(&mutex_);
  is_killed_ = true;
  for (const auto& [process, reference] : processes_) process->KillNamespace(MakeCloneEndedError());
}

}  // namespace flockfork
