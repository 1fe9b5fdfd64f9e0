#include "worker/worker.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/synchronization/mutex.h>

#include <thread>

#include "base/descriptor_limit.h"
#include "base/machine.h"
#include "base/text_file.h"
#include "base/time.h"
#include "protocol/map/control_protocol.h"
#include "system/available_memory.h"
#include "system/cpu_share.h"
#include "system/procfs.h"
#include "worker/output_tasks.h"
#include "worker/slot_policy.h"
#include "worker/task_dispatch.h"

namespace flockfork {
namespace {

constexpr Duration kExitTimeout = 1500ms;  // A clone has 2 s to exit.
constexpr Duration kLoadInterval = 50ms;   // /proc/stat counts in steps of 10 ms.

// Returns the sum over the cores in the affinity mask.
double ReadIdleSeconds() {
  constexpr size_t kIdleIndex = 4;
  constexpr size_t kIoWaitIndex = 5;
  cpu_set_t cpus;
  const bool has_mask = sched_getaffinity(0, sizeof cpus, &cpus) == 0;
  uint64_t tick_count = 0;
  for (absl::string_view line : absl::StrSplit(ReadTextFile("/proc/stat").value_or(""), '\n')) {
    if (!absl::ConsumePrefix(&line, "cpu") || absl::StartsWith(line, " ")) continue;
    const std::vector<absl::string_view> words = SplitWords(line);
    if (has_mask && !CPU_ISSET(ParseNumber(line), &cpus)) continue;
    tick_count +=
        ParseNumber(GetWord(words, kIdleIndex)) + ParseNumber(GetWord(words, kIoWaitIndex));
  }
  return static_cast<double>(tick_count) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

class Worker {
 public:
  explicit Worker(ff_cluster* cluster) : cluster_(cluster) {}

  [[noreturn]] void MonitorLoad() {
    std::optional<CpuShare> cpu_share = CpuShare::FindOwnShare();
    double idle_core_count = 0;
    while (true) {
      StartSlots(idle_core_count);
      const TimePoint start_time = Clock::now();
      const double start_idle_seconds = ReadIdleSeconds();
      std::this_thread::sleep_for(kLoadInterval);
      const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
      idle_core_count = std::max(ReadIdleSeconds() - start_idle_seconds, 0.0) / seconds;
      if (!cpu_share.has_value()) continue;
      // Another clone that occupies all cores yields them only to runnable threads.
      idle_core_count =
          std::max(idle_core_count,
                   cpu_share->MeasureUnusedCoreCount(GetUsableCoreCount(), seconds).value_or(0));
    }
  }

 private:
  void StartSlots(double idle_core_count) {
    const uint64_t available_bytes = ReadAvailableMemoryBytes();
    const absl::MutexLock lock(&mutex_);
    load_.idle_core_count = idle_core_count;
    load_.available_bytes = available_bytes;
    load_.has_waiting_slot = running_count_ < load_.slot_count;
    for (uint32_t new_count = CountNewSlots(load_); new_count > 0; --new_count) {
      ++load_.slot_count;
      load_.busy_task_count = 0;
      std::thread([this] { RunSlot(); }).detach();
    }
  }

  void RunSlot() {
    bool has_left_slot = false;
    do {
      const ff_task task = ClaimTask();
      const absl::Status status =
          RunTask({cluster_, task.id, std::bind_front(&Worker::RecordMemory, this),
                   [&] { has_left_slot = TryLeaveSlot(); }},
                  task);
      if (!status.ok()) map_protocol::PrintErrorAndExit(status);
    } while (!has_left_slot && FinishTask());
    const absl::MutexLock lock(&mutex_);
    if (has_left_slot) --load_.transfer_count;
  }

  // A new thread continues the calling slot.
  bool TryLeaveSlot() {
    const absl::MutexLock lock(&mutex_);
    if (!CanLeaveSlot(load_)) return false;
    ++load_.transfer_count;
    --running_count_;
    std::thread([this] { RunSlot(); }).detach();
    return true;
  }

  ff_task ClaimTask() {
    ff_task task;
    const int result = ff_claim_task(cluster_, &task, /*timeout_ms=*/-1);
    // Not exit(3): the program's buffers and exit handlers belong to the tasks' processes.
    if (result == 0) {
      WaitForUploads(kExitTimeout);
      _exit(EXIT_SUCCESS);
    }
    if (result < 0) map_protocol::PrintErrorAndExit(absl::UnknownError(ff_get_last_error()));
    const absl::MutexLock lock(&mutex_);
    ++running_count_;
    return task;
  }

  // Returns whether the calling slot continues.
  bool FinishTask() {
    const absl::MutexLock lock(&mutex_);
    --running_count_;
    load_.has_finished_task = true;
    ++load_.busy_task_count;
    if (ShouldKeepSlot(load_)) return true;
    load_.busy_task_count = 0;
    --load_.slot_count;
    return false;
  }

  void RecordMemory(uint64_t process_bytes) {
    const absl::MutexLock lock(&mutex_);
    load_.peak_process_bytes = std::max(load_.peak_process_bytes, process_bytes);
  }

  ff_cluster* const cluster_;
  absl::Mutex mutex_;
  // The tasks' processes are restored with the program's own descriptor limit.
  HostLoad load_ ABSL_GUARDED_BY(mutex_){.core_count = GetUsableCoreCount(),
                                         .descriptor_limit = RaiseDescriptorLimit()};
  uint32_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace

void RunWorker(ff_cluster* cluster) { Worker(cluster).MonitorLoad(); }

}  // namespace flockfork
