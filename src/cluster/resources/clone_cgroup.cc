#include "cluster/resources/clone_cgroup.h"

#include <fcntl.h>

namespace flockfork {

CloneCgroup::Leaf::Leaf(CloneCgroup& clone, int index)
    : clone_(clone),
      index_(index),
      cgroup_(clone.GetLeafCgroup(index)),
      earlier_kill_count_(CountMemoryKills()) {}

CloneCgroup::Leaf::~Leaf() {
  const absl::MutexLock lock(&clone_.mutex_);
  clone_.used_leaf_indexes_.erase(index_);
}

absl::StatusOr<UniqueFd> CloneCgroup::Leaf::OpenDirectory() const {
  if (index_ > 0) {
    FF_RETURN_IF_ERROR(clone_.further_cgroup_.Create({{"cgroup.subtree_control", "+memory"}}));
    if (const auto limit_bytes = clone_.cgroup_.ReadNumber("memory.max")) {
      clone_.LimitTaskProcesses(*limit_bytes);
    }
  }
  FF_RETURN_IF_ERROR(cgroup_.Create({{"memory.oom.group", "1"}}));
  UniqueFd directory(open(cgroup_.GetPath().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid()) return MakeErrnoError("opening %s failed", cgroup_.GetPath().string());
  return directory;
}

absl::Status CloneCgroup::Leaf::AddProcess(pid_t pid) const {
  FF_RETURN_IF_ERROR(OpenDirectory().status());
  return cgroup_.WriteFile("cgroup.procs", absl::StrCat(pid));
}

uint64_t CloneCgroup::Leaf::CountMemoryKills() const {
  return cgroup_.ReadCounters("memory.events", {"oom_kill"});
}

std::string CloneCgroup::Leaf::ExplainFailure(std::string failure_reason) const {
  if (failure_reason.empty()) return "";
  if (HasMemoryKill()) return clone_.DescribeMemoryKill();
  if (const Cgroup& parent = clone_.cgroup_; parent.ReadCounters("pids.events", {"max"}) > 0) {
    absl::StrAppendFormat(&failure_reason,
                          " after the clone had reached its limit of %d processes and threads",
                          parent.ReadNumber("pids.max").value_or(0));
  }
  return failure_reason;
}

std::unique_ptr<CloneCgroup::Leaf> CloneCgroup::AcquireLeaf() {
  absl::ReleasableMutexLock lock(&mutex_);
  int index = 0;
  while (!used_leaf_indexes_.insert(index).second) ++index;
  lock.Release();
  return std::make_unique<Leaf>(*this, index);
}

absl::Status CloneCgroup::AddChild(pid_t child_id, pid_t pid) {
  std::unique_ptr<Leaf> leaf = TakeChildLeaf(child_id);
  if (leaf == nullptr) leaf = AcquireLeaf();
  FF_RETURN_IF_ERROR(leaf->AddProcess(pid));
  const absl::MutexLock lock(&mutex_);
  child_leaves_[child_id].swap(leaf);
  return absl::OkStatus();
}

std::unique_ptr<CloneCgroup::Leaf> CloneCgroup::TakeChildLeaf(pid_t child_id) {
  const absl::MutexLock lock(&mutex_);
  auto entry = child_leaves_.extract(child_id);
  return entry ? std::move(entry.mapped()) : nullptr;
}

ProcessUsage CloneCgroup::MeasureUsage() const {
  const uint64_t peak_bytes = cgroup_.ReadNumber("memory.peak").value_or(0);
  const uint64_t current_bytes = cgroup_.ReadNumber("memory.current").value_or(0);
  const uint64_t freed_bytes = peak_bytes - std::min(peak_bytes, current_bytes);
  return {cgroup_.ReadCounters("cpu.stat", {"usage_usec"}),
          cgroup_.ReadUnreclaimableBytes() + freed_bytes};
}

Cgroup CloneCgroup::GetLeafCgroup(int index) const {
  return index == 0 ? cgroup_.GetChild("first") : further_cgroup_.GetChild(absl::StrCat(index));
}

void CloneCgroup::ApplyMemoryLimit(uint64_t limit_bytes) const {
  LimitTaskProcesses(limit_bytes);
  cgroup_.SetMemoryLimit("memory.max", limit_bytes);
}

// The kernel can select a second victim before the memory of the first is free. Further processes
// therefore reach a limit of their own first, at which the clone's first process is no candidate.
void CloneCgroup::LimitTaskProcesses(uint64_t clone_limit_bytes) const {
  const uint64_t withheld_bytes =
      GetLeafCgroup(0).ReadUnreclaimableBytes() + clone_limit_bytes / 32;
  further_cgroup_.SetMemoryLimit("memory.max",
                                 clone_limit_bytes - std::min(clone_limit_bytes, withheld_bytes));
}

std::string CloneCgroup::DescribeMemoryKill() const {
  if (cgroup_.ReadCounters("memory.events", {"oom"}) == 0) {
    return "out of memory: the clone's host had none left";
  }
  if (stated_memory_bytes_ != 0) {
    return absl::StrFormat("out of memory: the clone exceeded the %d MiB that its job has stated",
                           stated_memory_bytes_ >> 20);
  }
  return absl::StrFormat(
      "out of memory: at %d MiB, the clone exceeded its share of the host; reserve memory with "
      "--memory-mib or memory_bytes",
      cgroup_.ReadNumber("memory.peak").value_or(0) >> 20);
}

}  // namespace flockfork
