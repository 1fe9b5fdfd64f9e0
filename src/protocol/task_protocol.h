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

// A task child is a fork(2) child of a clone that claims tasks itself, and fails without its
// siblings. See journal/python-map-processes.md. These calls are not public API.
//
// In a new child, before it has other threads: lets it use `cluster` for the task calls. Unless
// `hook_id` is 0, calls the clone hooks with it.
extern "C" int ff_become_task_child(ff_cluster* cluster, uint32_t hook_id);
// In the clone, which has reaped the child `pid`: kills that child's descendants, and fails its
// task. `subject` names the work that was in progress, and can be empty. With
// `can_reduce_children`, a lack of memory is no crash of the task. Returns a ChildOutcome.
extern "C" int ff_end_task_child(ff_cluster* cluster, int pid, int wait_status, const char* subject,
                                 int can_reduce_children);
// ff_find_private_file for a task child whose task has only its output left to send. It finds no
// file while a sibling may have temporary ones, or once it has found one.
extern "C" ssize_t ff_find_file_after_task(ff_cluster* cluster, uint64_t task_id, char* buffer,
                                           size_t capacity);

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

// Request::capacity of the kOpenTaskSession of a task child.
inline constexpr uint64_t kChildSession = 1;
// The soft RLIMIT_LOCKS of a task child is this plus its PID. Linux does not enforce that limit,
// and descendants keep it after setsid(2), execve(2) and the exit of their parents.
inline constexpr uint64_t kChildMarkerBase = uint64_t{1} << 40;

enum class ChildOutcome {
  kHandled = 0,
  kOutOfMemory = 1,  // Its task is returned. The clone must run fewer children.
  kHostFault = 2,    // Its task is still held. The clone must exit with an error.
};

// Precedes the subject in the payload of kEndChild.
struct ChildExit {
  int32_t pid = 0;
  int32_t wait_status = 0;
};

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
  // Reads code, which is can_reduce_children. A ChildExit follows. Reply: value is a ChildOutcome.
  kEndChild = 22,
  // Reads task_id. Reply payload: a path, or nothing.
  kFindFileAfterTask = 23,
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
