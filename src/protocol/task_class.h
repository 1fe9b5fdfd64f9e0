#pragma once

#include <cstdint>

namespace flockfork {

// The run times of tasks are compared only within one kind.
enum class TaskKind : uint8_t { kGeneric, kAlign, kScan, kPartition, kMerge, kWrite, kDecision };

// What the scheduler knows about a task, besides its size.
struct TaskClass {
  TaskKind kind = TaskKind::kGeneric;
  bool is_urgent = false;  // It starts before all tasks that are not.

  uint16_t EncodeValue() const { return static_cast<uint8_t>(kind) << 1 | (is_urgent ? 1 : 0); }
  static TaskClass DecodeValue(uint16_t value) {
    return {static_cast<TaskKind>(value >> 1), (value & 1) != 0};
  }
};

// Starts the reason with which flockfork-worker returns a task before it exits because of its host.
// That exit counts against none of its other tasks.
inline constexpr char kHostFaultPrefix[] = "flockfork-worker leaves its host: ";

}  // namespace flockfork
