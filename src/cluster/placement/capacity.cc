#include "cluster/placement/capacity.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <functional>

#include "paging/pager.h"

namespace flockfork {
namespace {

enum class Shortage { kNone, kMemory, kClones, kCores, kForks, kBuffers };

// An image that shares a file has private pages for at most this fraction of its size.
constexpr uint64_t kOverlayDivisor = 16;

void CombineResources(Resources& sum, const Resources& term, auto combine) {
  for (const auto field :
       {&Resources::memory_bytes, &Resources::buffer_bytes, &Resources::image_bytes,
        &Resources::core_count, &Resources::stated_core_count}) {
    sum.*field = combine(sum.*field, term.*field);
  }
  for (const auto field : {&Resources::clone_count, &Resources::fork_count}) {
    sum.*field = combine(sum.*field, term.*field);
  }
}

Shortage FindShortage(const Resources& capacity, const Resources& current, const Resources& next) {
  const auto is_short_of = [&](auto Resources::*field) {
    return next.*field > current.*field && next.*field > capacity.*field;
  };
  if (is_short_of(&Resources::memory_bytes)) return Shortage::kMemory;
  if (is_short_of(&Resources::clone_count)) return Shortage::kClones;
  if (next.stated_core_count > 0 && is_short_of(&Resources::core_count)) return Shortage::kCores;
  if (is_short_of(&Resources::fork_count)) return Shortage::kForks;
  if (is_short_of(&Resources::buffer_bytes)) return Shortage::kBuffers;
  return Shortage::kNone;
}

}  // namespace

Resources ComputeForkResources(const CloneDemand& demand, uint32_t clone_count) {
  // More than any host has, and small enough that no sum overflows.
  constexpr uint64_t kMaxCloneBytes = uint64_t{1} << 50;
  return {.memory_bytes = Pager::EstimateMemory(demand.image_bytes) +
                          clone_count * std::min(demand.memory_bytes, kMaxCloneBytes),
          .clone_count = clone_count,
          .fork_count = 1,
          .image_bytes = demand.image_bytes,
          .core_count = clone_count * std::max<uint64_t>(demand.core_count, 1),
          .stated_core_count = clone_count * uint64_t{demand.core_count}};
}

// The snapshot shares the parent's memory, which no clone may be promised.
Resources ComputeSnapshotResources(const CloneDemand& demand) {
  return {.memory_bytes = demand.image_bytes, .fork_count = 1};
}

void HostUsage::AddClone(const CloneDemand& demand) {
  AddResources(ComputeForkResources(demand, 1), {.parent_key = demand.parent_key});
}

void HostUsage::AddResources(const Resources& resources, const ImageIdentity& image) {
  CombineResources(sum_, resources, std::plus());
  if (image.parent_key == 0 || resources.image_bytes == 0) return;
  const Image added{image, resources.image_bytes};
  const auto get_rank = [](const Image& entry) {
    return std::pair(entry.identity.file_number != 0, entry.size_bytes);
  };
  images_.insert(std::ranges::upper_bound(images_, get_rank(added), std::greater(), get_rank),
                 added);
}

void HostUsage::RemoveResources(const Resources& resources, const ImageIdentity& image) {
  CombineResources(sum_, resources, std::minus());
  if (image.parent_key == 0 || resources.image_bytes == 0) return;
  images_.erase(std::ranges::find(images_, Image{image, resources.image_bytes}));
}

Resources HostUsage::GetTotal() const {
  Resources total = sum_;
  for (const Image& image : images_) {
    const auto* owner = std::find_if(images_.data(), &image, [&](const Image& other) {
      return other.identity == image.identity ||
             ImageIdentity{.parent_key = other.identity.parent_key} == image.identity;
    });
    if (owner == &image) continue;
    const uint64_t shared_bytes =
        std::min(owner->size_bytes, image.size_bytes - image.size_bytes / kOverlayDivisor);
    total.memory_bytes -= shared_bytes;
    total.image_bytes -= shared_bytes;
  }
  return total;
}

CloneDemand GetCloneDemand(const proto::ActiveFork& fork) {
  return {.core_count = fork.core_count(),
          .memory_bytes = fork.memory_bytes(),
          .image_bytes = fork.image_bytes(),
          .parent_key = fork.parent_key()};
}

PoolUsage SumPoolUsage(std::span<const proto::ActiveFork> forks) {
  PoolUsage usage;
  for (const proto::ActiveFork& fork : forks) {
    const CloneDemand demand = GetCloneDemand(fork);
    for (const std::string& host_name : fork.clone_host_names()) usage[host_name].AddClone(demand);
  }
  return usage;
}

const HostUsage& GetHostUsage(const PoolUsage& usage, const std::string& host_name) {
  static const HostUsage kIdleUsage;
  const auto entry = usage.find(host_name);
  return entry == usage.end() ? kIdleUsage : entry->second;
}

Resources GetHostCapacity(const proto::HostRecord& record) {
  return {.memory_bytes = record.memory_bytes(),
          .clone_count = record.has_max_clone_count() ? record.max_clone_count() : UINT32_MAX,
          .fork_count = record.has_max_fork_count() ? record.max_fork_count() : UINT32_MAX,
          .buffer_bytes = record.memory_bytes() / 8,
          .core_count = record.core_count()};
}

absl::Status CheckCapacity(const Resources& capacity, const Resources& current,
                           const Resources& next) {
  const auto get_free = [&](uint64_t Resources::*field) {
    return capacity.*field - std::min(current.*field, capacity.*field);
  };
  switch (FindShortage(capacity, current, next)) {
    case Shortage::kNone:
      break;
    case Shortage::kMemory:
      return absl::ResourceExhaustedError(
          absl::StrFormat("short of memory: %d MiB needed, %d MiB free",
                          (next.memory_bytes - current.memory_bytes) >> 20,
                          get_free(&Resources::memory_bytes) >> 20));
    case Shortage::kClones:
      return absl::ResourceExhaustedError(
          absl::StrFormat("short of cores: max_clone_count=%d is reached", capacity.clone_count));
    case Shortage::kCores:
      return absl::ResourceExhaustedError(
          absl::StrFormat("short of cores: %d needed, %d of core_count=%d free",
                          next.core_count - current.core_count, get_free(&Resources::core_count),
                          capacity.core_count));
    case Shortage::kForks:
      return absl::ResourceExhaustedError(absl::StrFormat(
          "short of link capacity: max_fork_count=%d is reached", capacity.fork_count));
    case Shortage::kBuffers:
      return absl::ResourceExhaustedError(absl::StrFormat(
          "short of buffer memory: its limit of %d MiB is reached", capacity.buffer_bytes >> 20));
  }
  return absl::OkStatus();
}

bool CanHoldClone(const Resources& capacity, const HostUsage& usage, const CloneDemand& demand) {
  HostUsage next_usage = usage;
  next_usage.AddClone(demand);
  return FindShortage(capacity, usage.GetTotal(), next_usage.GetTotal()) == Shortage::kNone;
}

}  // namespace flockfork
