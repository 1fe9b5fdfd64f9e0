#include "cluster/resources/host_cgroups.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/text_file.h"
#include "cluster/resources/memory_shares.h"
#include "system/cgroup_delegation.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr uint64_t kDefaultCpuWeight = 100;  // Of all clones together, of a user, and of one core.
constexpr uint64_t kMaxCpuWeight = 10'000;
// Leases, heartbeats and faults must not wait behind clones.
constexpr uint64_t kDaemonCpuWeight = 10 * kDefaultCpuWeight;
constexpr uint64_t kMaxThreadCount = 131'072;
constexpr int kUpdateIntervalMs = 200;

// Leaves half of the system's IDs and threads to other programs.
uint64_t ComputeMaxThreadCount(const Cgroup& subtree) {
  uint64_t system_count = subtree.ReadNumber("pids.max").value_or(UINT64_MAX);
  system_count =
      std::min(system_count, subtree.GetParent().ReadNumber("pids.max").value_or(UINT64_MAX));
  for (const char* const path : {"/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"}) {
    if (const auto text = ReadTextFile(path); text.ok()) {
      system_count = std::min(system_count, ParseNumber(*text));
    }
  }
  return std::min(system_count / 2, kMaxThreadCount);
}

}  // namespace

absl::StatusOr<std::unique_ptr<HostCgroups>> HostCgroups::Create(
    const Cgroup& subtree, uint64_t memory_limit_bytes,
    std::function<HostMemory()> measure_memory) {
  std::unique_ptr<HostCgroups> host(
      new HostCgroups(subtree, memory_limit_bytes, std::move(measure_memory)));
  if (!host->wake_event_.IsValid()) return MakeErrnoError("eventfd failed");
  FF_RETURN_IF_ERROR(
      subtree.GetChild(kDaemonCgroupName).WriteFile("cpu.weight", absl::StrCat(kDaemonCpuWeight)));
  const Cgroup& clones = host->clones_cgroup_;
  clones.RemoveTree();
  FF_RETURN_IF_ERROR(clones.Create({{"cgroup.subtree_control", kCgroupControllers},
                                    {"pids.max", absl::StrCat(host->max_thread_count_)}}));
  // A clone at its limit would otherwise fill the swap space. A kernel without swap lacks the file.
  clones.WriteFile("memory.swap.max", "0").IgnoreError();
  host->monitor_thread_ = std::jthread(std::bind_front(&HostCgroups::MonitorMemory, host.get()));
  return host;
}

HostCgroups::HostCgroups(const Cgroup& subtree, uint64_t memory_limit_bytes,
                         std::function<HostMemory()> measure_memory)
    : clones_cgroup_(subtree.GetChild(kClonesCgroupName)),
      memory_limit_bytes_(memory_limit_bytes),
      max_thread_count_(ComputeMaxThreadCount(subtree)),
      measure_memory_(std::move(measure_memory)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

HostCgroups::~HostCgroups() {
  monitor_thread_.request_stop();
  eventfd_write(wake_event_.Get(), 1);
}

absl::StatusOr<std::shared_ptr<CloneCgroup>> HostCgroups::CreateCloneCgroup(
    const std::string& fork_id, uid_t owner_uid, const proto::CloneRequirements& requirements) {
  std::shared_ptr<CloneCgroup> result;  // Its deleter locks the mutex.
  const absl::MutexLock lock(&mutex_);
  const Cgroup user = clones_cgroup_.GetChild(absl::StrCat("user-", owner_uid));
  const auto& clone = clones_.emplace_back(std::make_shared<CloneCgroup>(
      user.GetChild(absl::StrCat(fork_id, ".", ++created_count_)), requirements.memory_bytes()));
  result.reset(clone.get(), [this, clone](CloneCgroup*) { RemoveCloneCgroup(clone); });

  FF_RETURN_IF_ERROR(user.Create({{"cgroup.subtree_control", kCgroupControllers},
                                  {"pids.max", absl::StrCat(max_thread_count_ / 2)}}));
  const uint64_t cpu_weight =
      std::clamp(requirements.core_count() * kDefaultCpuWeight, kDefaultCpuWeight, kMaxCpuWeight);
  const uint64_t memory_bytes =
      requirements.memory_bytes() != 0 ? requirements.memory_bytes() : memory_limit_bytes_;
  FF_RETURN_IF_ERROR(
      clone->GetCgroup().Create({{"cgroup.subtree_control", "+memory"},
                                 {"cpu.weight", absl::StrCat(cpu_weight)},
                                 {"memory.max", absl::StrCat(memory_bytes)},
                                 {"pids.max", absl::StrCat(max_thread_count_ / 4)}}));
  eventfd_write(wake_event_.Get(), 1);
  return result;
}

// Also removes what could not be removed earlier, because its processes were still exiting.
void HostCgroups::RemoveCloneCgroup(const std::shared_ptr<CloneCgroup>& clone) {
  const absl::MutexLock lock(&mutex_);
  std::erase(clones_, clone);
  const auto get_path = [](const auto& other) { return other->GetCgroup().GetPath(); };
  for (const Cgroup& user : clones_cgroup_.ListChildren()) {
    for (const Cgroup& child : user.ListChildren()) {
      if (std::ranges::count(clones_, child.GetPath(), get_path) == 0) child.RemoveTree();
    }
    if (user.ListChildren().empty()) user.RemoveTree();
  }
  eventfd_write(wake_event_.Get(), 1);
}

void HostCgroups::MonitorMemory(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "ff-memory");
  // The file signals POLLPRI from when the clones exceed memory.high until it is read.
  const UniqueFd events(
      open((clones_cgroup_.GetPath() / "memory.events.local").c_str(), O_RDONLY | O_CLOEXEC));
  while (true) {
    eventfd_t unused_value = 0;
    eventfd_read(wake_event_.Get(), &unused_value);
    if (stop_token.stop_requested()) return;
    const bool has_events = pread(events.Get(), &unused_value, sizeof unused_value, 0) > 0;
    const bool has_clones = UpdateMemoryLimits();
    pollfd entries[] = {{wake_event_.Get(), POLLIN}, {has_events ? events.Get() : -1, POLLPRI}};
    poll(entries, std::size(entries), has_clones ? kUpdateIntervalMs : -1);
  }
}

uint64_t HostCgroups::ComputeCloneCapacity(uint64_t used_bytes) const {
  const HostMemory memory = measure_memory_();
  const uint64_t configured_bytes =
      memory_limit_bytes_ - std::min(memory.daemon_bytes, memory_limit_bytes_);
  // If other programs exhaust the machine, the end of small clones would not help.
  return std::clamp(used_bytes + memory.obtainable_bytes, configured_bytes / 8, configured_bytes);
}

// The kernel must not enforce the common limit: it would end the process with the largest resident
// size, which includes the shared image. So memory.high stalls all allocations first, until the
// lower limit of the largest clone has taken effect.
bool HostCgroups::UpdateMemoryLimits() {
  absl::ReleasableMutexLock lock(&mutex_);
  const std::vector<std::shared_ptr<CloneCgroup>> clones = clones_;
  lock.Release();

  const uint64_t charged_bytes = clones_cgroup_.ReadUnreclaimableBytes();
  std::vector<MemoryDemand> demands;
  uint64_t used_bytes = 0;
  uint64_t unstated_bytes = 0;
  uint64_t promised_bytes = kMinMemoryShareBytes;
  for (const auto& clone : clones) {
    const uint64_t stated_bytes = clone->GetStatedMemoryBytes();
    demands.push_back({clone->GetCgroup().ReadUnreclaimableBytes(), stated_bytes != 0});
    used_bytes += demands.back().used_bytes;
    if (stated_bytes == 0) unstated_bytes += demands.back().used_bytes;
    promised_bytes += std::max(stated_bytes, kMinMemoryShareBytes);
  }
  // Files that ended clones have left on a tmpfs count like the memory of other programs.
  const uint64_t orphaned_bytes = charged_bytes - std::min(charged_bytes, used_bytes);
  const uint64_t capacity_bytes = ComputeCloneCapacity(used_bytes);
  const uint64_t margin_bytes = capacity_bytes / 16;
  unreserved_bytes_ = unstated_bytes + (unstated_bytes > kMinMemoryShareBytes ? margin_bytes : 0);
  const uint64_t high_bytes = std::max(capacity_bytes - margin_bytes / 2, promised_bytes);
  const uint64_t max_bytes = std::max(memory_limit_bytes_, high_bytes + margin_bytes / 2);

  for (size_t index = 0; index < clones.size(); ++index) {
    std::vector<MemoryDemand> other_demands = demands;
    other_demands.erase(other_demands.begin() + static_cast<ptrdiff_t>(index));
    clones[index]->ApplyMemoryLimit(
        demands[index].is_stated
            ? clones[index]->GetStatedMemoryBytes()
            : ComputeMemoryShare(capacity_bytes - margin_bytes, other_demands));
  }
  clones_cgroup_.SetMemoryLimit("memory.high", orphaned_bytes + high_bytes);
  clones_cgroup_.SetMemoryLimit("memory.max", orphaned_bytes + max_bytes);
  return !clones.empty();
}

}  // namespace flockfork
