// How many tasks a host runs at once. A slot runs one task after another. The program's thread
// count is unknown, so further slots follow the idle time. See journal/map-worker.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace flockfork {

struct HostLoad {
  uint32_t core_count = 1;
  double idle_core_count = 0;  // The mean of the last interval.
  uint64_t available_bytes = 0;
  uint64_t peak_process_bytes = 0;         // The largest private memory of a task's process so far.
  uint64_t descriptor_limit = UINT64_MAX;  // Of the worker.
  uint32_t slot_count = 0;
  uint32_t transfer_count = 0;   // Of the tasks that have left their slots.
  uint32_t busy_task_count = 0;  // Finished since a slot was added or removed for the load.
  bool has_finished_task = false;
  bool has_waiting_slot = false;  // A slot has no task.
};

// One task computes while another starts, reads, writes or exits.
inline constexpr uint32_t kPermanentSlotCount = 2;

// Half of the memory stays free, since the running processes can still grow.
inline uint64_t CountFittingProcesses(const HostLoad& load) {
  constexpr uint64_t kMinProcessBytes = 256 << 20;
  return load.available_bytes / 2 / std::max(load.peak_process_bytes, kMinProcessBytes);
}

// One share of the descriptors is for the worker itself and the program's open files.
inline uint64_t CountSlotsWithDescriptors(const HostLoad& load) {
  constexpr uint64_t kDescriptorsPerSlot = 32;
  const uint64_t share_count = load.descriptor_limit / kDescriptorsPerSlot;
  return share_count - std::min<uint64_t>(share_count, load.slot_count + load.transfer_count + 1);
}

inline uint32_t CountNewSlots(const HostLoad& load) {
  if (load.slot_count == 0) return 1;
  if (load.has_waiting_slot || load.slot_count > load.core_count) return 0;
  // On a cold host, cores are idle because the first tasks wait for pages. Each further process
  // would slow that transfer, since every page is installed in every process.
  const double usable_core_count = load.has_finished_task ? load.idle_core_count : 0;
  const uint64_t needed_count =
      load.slot_count < kPermanentSlotCount ? 1 : std::lround(usable_core_count);
  // The count at most doubles, because one more process can occupy many cores.
  return std::min<uint64_t>({needed_count, load.slot_count, load.core_count + 1 - load.slot_count,
                             CountFittingProcesses(load), CountSlotsWithDescriptors(load)});
}

// Returns whether a slot that has finished a task claims another. Each attempt to do with fewer
// slots can leave cores idle until a new task has read its input, so those attempts are rare.
inline bool ShouldKeepSlot(const HostLoad& load) {
  constexpr uint32_t kTaskCountBeforeRemoval = 4;
  return load.slot_count == 1 ||
         (CountFittingProcesses(load) > 0 && (load.slot_count <= kPermanentSlotCount ||
                                              load.busy_task_count < kTaskCountBeforeRemoval));
}

// Returns whether a task that mostly waits for the storage leaves its slot to another task.
inline bool CanLeaveSlot(const HostLoad& load) {
  return load.transfer_count < load.core_count && CountFittingProcesses(load) > 1 &&
         CountSlotsWithDescriptors(load) > 0;
}

}  // namespace flockfork
