// The calls on a guest connection after guest_protocol::Operation::kOpenTaskSession. A session
// outlives its calls, because a new connection costs more than a short task. The daemon answers
// with a guest_protocol::Reply.
#pragma once

#include <flockfork.h>

#include <cstdint>

// ff_submit_task_parts with the result of TaskClass::EncodeValue. Not public API.
extern "C" int64_t ff_submit_task_of_class(ff_cluster* cluster, uint16_t task_class,
                                           const struct iovec* parts, size_t part_count);
// After the last output of a queue with kAwaitConfirmationFlag: ends the clones, but leaves the
// fork running until the confirmation. Not public API.
extern "C" int ff_defer_task_outcome(ff_cluster* cluster);
// For a queue with kSingleRunFlag: if tasks remain, ends the queue, and waits until no reachable
// host runs one. That takes at most 10 s. Not public API.
extern "C" int ff_end_task_runs(ff_cluster* cluster);
// Call it before the confirmation. It lets `fork_id` succeed even if the queue's daemon has ended.
// Not public API.
extern "C" void ff_set_confirmation_marker(const char* fork_id);

namespace flockfork::task_protocol {

inline constexpr uint64_t kMaxInputBytes = uint64_t{16} << 20;
// Of an output, and of an input of a standalone queue.
inline constexpr uint64_t kMaxPayloadBytes = uint64_t{1} << 30;

// A flag of ff_task_queue_options that is not public API. The queue is complete only once its owner
// has called ff_close_tasks again after the last output, so that its forks fail with an owner that
// cannot store the outputs.
inline constexpr uint32_t kAwaitConfirmationFlag = 1U << 30;
// Likewise. If the janitor ends the queue's last fork, calls return -ECONNRESET instead of
// -EHOSTDOWN, so that the owner forks again.
inline constexpr uint32_t kResetIfAbandonedFlag = 1U << 29;
// A queue without clones waits for etcd without a time limit.
inline constexpr uint32_t kWaitForStoreFlag = 1U << 27;
// A task has one run at a time, so its side effects need not tolerate a concurrent or aborted
// repeat. It runs again only after a crash or the end of its worker's stream, which kills that run.
inline constexpr uint32_t kSingleRunFlag = 1U << 26;

enum class Operation : uint16_t {
  // Reads size_bytes and timeout_ms. Reply payload: a Credit for at least that input, which
  // replaces the session's previous one.
  kRequestCredit = 1,
  // Reads code. The input follows, and uses up credit. No reply.
  kSubmitTask = 2,
  kCloseTasks = 3,
  // Reads timeout_ms. Reply: value is the number of OutputHeaders that follow it, each with its
  // bytes, and is 0 once all outputs are received.
  kReceiveOutputs = 4,
  // Reads timeout_ms. Reply: value is the task ID and the payload is the input; or kNoTask.
  kClaimTask = 5,
  // Reads task_id. The output follows.
  kCompleteTask = 6,
  // Reads task_id and code. The reason follows.
  kFailTask = 7,
  // Reads task_id and timeout_ms. Reply: value is the result of ff_wait_task_redundant.
  kWaitTaskRedundant = 8,
  kDeferOutcome = 20,
  kEndRuns = 21,
};

inline constexpr int64_t kNoTask = -1;

struct Call {
  Operation operation{};
  uint16_t code = 0;  // An ff_task_failure, or an encoded TaskClass.
  int32_t timeout_ms = -1;
  uint64_t task_id = 0;
  uint64_t size_bytes = 0;
};

// What a session may submit without waiting for the daemon.
struct Credit {
  uint64_t next_task_id = 0;
  uint64_t task_count = 0;
  uint64_t size_bytes = 0;

  // Returns false, without effect, if the credit does not cover the task.
  bool ChargeTask(uint64_t input_bytes) {
    if (task_count == 0 || size_bytes == 0 || input_bytes > size_bytes) return false;
    *this = {next_task_id + 1, task_count - 1, size_bytes - input_bytes};
    return true;
  }
};

struct OutputHeader {
  uint64_t task_id = 0;
  uint32_t size_bytes = 0;
  uint32_t is_cancelled = 0;  // The bytes are then the error text.
  ff_task_run run{};
};

}  // namespace flockfork::task_protocol
