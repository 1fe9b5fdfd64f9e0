#include "cluster/host/fork_allocation.h"

#include <sys/stat.h>

#include "base/random.h"
#include "base/status.h"
#include "paging/generation.h"

namespace flockfork {
namespace {

Resources ComputeDemand(const ForkUsage& usage) {
  if (usage.has_snapshot) return ComputeSnapshotResources(usage.demand);
  if (usage.clone_count == 0 && !usage.IsStandby()) return {};
  const uint32_t stopped_count =
      std::min(usage.ended_clone_count + usage.frozen_clone_count, usage.clone_count);
  Resources demand = ComputeForkResources(usage.demand, usage.clone_count - stopped_count);
  demand.memory_bytes = ComputeForkResources(usage.demand, usage.clone_count).memory_bytes +
                        usage.frozen_unstated_bytes;
  return demand;
}

}  // namespace

ForkUsage ForkAllocation::GetUsage() const {
  const absl::MutexLock lock(&mutex_);
  return usage_;
}

bool ForkAllocation::CanUpdateUsage(Mutation mutate) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  ForkUsage usage = GetUsage();
  mutate(usage);
  return allocation_.CanResize(ComputeDemand(usage), usage.GetImageIdentity());
}

absl::Status ForkAllocation::TryUpdateUsage(Mutation mutate) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  ForkUsage usage = GetUsage();
  mutate(usage);
  FF_RETURN_IF_ERROR(allocation_.Resize(ComputeDemand(usage), usage.GetImageIdentity()));
  SetUsage(usage);
  return absl::OkStatus();
}

void ForkAllocation::ForceUpdateUsage(Mutation mutate) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  ForkUsage usage = GetUsage();
  mutate(usage);
  allocation_.ForceResize(ComputeDemand(usage), usage.GetImageIdentity());
  SetUsage(usage);
}

void ForkAllocation::RemoveClone() {
  ForceUpdateUsage([](ForkUsage& usage) { --usage.clone_count; });
}

absl::Status ForkAllocation::ChargeOpenImage(const Generation& generation) {
  struct stat file_status {};
  const int fd = generation.DescribeImageMapping().fd;
  const bool has_file = fd >= 0 && fstat(fd, &file_status) == 0;
  return TryUpdateUsage([&](ForkUsage& usage) {
    usage.file_number = has_file ? file_status.st_ino : GenerateRandom<uint64_t>();
  });
}

void ForkAllocation::SetUsage(const ForkUsage& usage) {
  const absl::MutexLock lock(&mutex_);
  usage_ = usage;
  on_change_();
}

}  // namespace flockfork
