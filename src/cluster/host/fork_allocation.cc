#include "cluster/host/fork_allocation.h"

#include "base/status.h"
#include "paging/pager.h"

namespace flockfork {
namespace {

Resources ComputeDemand(const ForkUsage& usage) {
  // The snapshot shares the parent's memory, which no clone may be promised.
  if (usage.has_snapshot) return {usage.image_bytes, 0, 1};
  if (usage.clone_count == 0 && !usage.IsStandby()) return {};
  return {.memory_bytes = Pager::EstimateMemory(usage.image_bytes),
          .clone_count = usage.clone_count,
          .fork_count = 1,
          .image_bytes = usage.image_bytes};
}

}  // namespace

ForkUsage ForkAllocation::GetUsage() const {
  const absl::MutexLock lock(&mutex_);
  return usage_;
}

absl::Status ForkAllocation::TryUpdateUsage(Mutation mutate) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  ForkUsage usage = GetUsage();
  mutate(usage);
  FF_RETURN_IF_ERROR(allocation_.Resize(ComputeDemand(usage)));
  SetUsage(usage);
  return absl::OkStatus();
}

void ForkAllocation::ForceUpdateUsage(Mutation mutate) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  ForkUsage usage = GetUsage();
  mutate(usage);
  allocation_.ForceResize(ComputeDemand(usage));
  SetUsage(usage);
}

void ForkAllocation::RemoveClone() {
  ForceUpdateUsage([](ForkUsage& usage) { --usage.clone_count; });
}

void ForkAllocation::SetUsage(const ForkUsage& usage) {
  const absl::MutexLock lock(&mutex_);
  usage_ = usage;
  on_change_();
}

}  // namespace flockfork
