#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <thread>

#include "roles.h"

namespace flockfork::promises {
namespace {

constexpr uint64_t kMinPayloadSize = 16;  // Enough random bytes to make the digest unique.
constexpr uint64_t kScannedPagesPerTask = 8;

// Each call returns different bytes, so the history shows which run an output came from.
std::vector<uint8_t> GeneratePayload(uint64_t max_size) {
  const uint64_t size = (GetRandomValue() % (max_size + 1)) >> (GetRandomValue() % 8);
  return GenerateBytes(GetRandomValue(), std::max(size, kMinPayloadSize));
}

Json DescribeTask(const ff_task& task) {
  return {{"task_id", task.id},
          {"digest", ComputeDigest({static_cast<const uint8_t*>(task.data), task.size})}};
}

bool DrawFlag(uint32_t percent) { return GetRandomValue() % 100 < percent; }

// Repeats `call` with short timeouts, whose expiry must have no effect.
auto RetryAfterTimeouts(auto call) {
  for (uint64_t limit_ms = 2;; limit_ms = std::min<uint64_t>(2 * limit_ms, 1000)) {
    const auto result = call(static_cast<int>(GetRandomValue() % limit_ms));
    if (result != -ETIMEDOUT) return result;
  }
}

bool SubmitTask(const TaskPlan& plan, uint64_t task_id, ff_cluster* queue,
                const Recorder& recorder) {
  std::vector<uint8_t> input = GeneratePayload(plan.max_input_size);
  const Json fields = DescribeTask({task_id, input.data(), input.size()});
  recorder.RecordEvent("task_submit_call", fields);
  const double call_time = GetTime();
  const int64_t result = RetryAfterTimeouts([&](int timeout_ms) {
    return ff_submit_task(queue, input.data(), input.size(), timeout_ms);
  });
  recorder.RecordReturn("task_submit", call_time, result, fields);
  return result >= 0;
}

// Returns whether further outputs can follow.
bool ReceiveOutput(ff_cluster* queue, const Recorder& recorder) {
  ff_task task{};
  size_t capacity = 0;
  ff_task_run run{};
  const double call_time = GetTime();
  const int result = RetryAfterTimeouts([&](int timeout_ms) {
    return ff_receive_task_run(queue, &task, &capacity, &run, timeout_ms);
  });
  const bool has_task = result == 1 || result == -ECANCELED;
  Json fields = has_task ? DescribeTask(task) : Json::object();
  fields["clone_id"] = run.clone_id;
  recorder.RecordReturn("task_output", call_time, result, fields);
  std::free(task.data);  // NOLINT(cppcoreguidelines-no-malloc)
  return has_task;
}

// Returns whether further tasks can follow.
bool ExecuteTask(const TaskPlan& plan, const Image& image, const Member& member) {
  ff_cluster* cluster = member.GetCluster();
  const Recorder& recorder = member.GetRecorder();
  ff_task task{};
  double call_time = GetTime();
  int result =
      RetryAfterTimeouts([&](int timeout_ms) { return ff_claim_task(cluster, &task, timeout_ms); });
  recorder.RecordReturn("task_claim", call_time, result,
                        result == 1 ? DescribeTask(task) : Json::object());
  if (result != 1) return false;
  std::free(task.data);  // NOLINT(cppcoreguidelines-no-malloc)

  image.ScanPages({"uniform", kScannedPagesPerTask, 0, task.id}, recorder);
  usleep(GetRandomValue() % (1 + (DrawFlag(plan.slow_percent) ? plan.slow_run_us : plan.run_us)));
  if (std::ranges::count(plan.crashing_ids, task.id) > 0 || DrawFlag(plan.crash_percent)) {
    recorder.RecordEvent("planned_exit", {{"status", -SIGKILL}, {"task_id", task.id}});
    raise(SIGKILL);
  }
  call_time = GetTime();
  if (DrawFlag(plan.failure_percent)) {
    const auto failure = static_cast<ff_task_failure>(GetRandomValue() % (FF_TASK_FATAL + 1));
    recorder.RecordEvent("task_fail_call", {{"task_id", task.id}, {"failure", failure}});
    result = ff_fail_task(cluster, task.id, failure, "planned failure");
  } else {
    std::vector<uint8_t> output = GeneratePayload(plan.max_output_size);
    recorder.RecordEvent("task_complete_call",
                         DescribeTask({task.id, output.data(), output.size()}));
    result = ff_complete_task(cluster, task.id, output.data(), output.size());
  }
  recorder.RecordReturn("task_end", call_time, result, {{"task_id", task.id}});
  return result == 0;
}

}  // namespace

void SubmitAndReceiveTasks(const TaskPlan& plan, ff_cluster* queue, const Recorder& recorder) {
  bool is_usable = true;
  for (uint64_t task_id = 0; is_usable && task_id < plan.task_count; ++task_id) {
    is_usable = SubmitTask(plan, task_id, queue, recorder) &&
                (task_id < plan.max_pending_count || ReceiveOutput(queue, recorder));
  }
  if (plan.is_abandoned) return;
  recorder.RecordEvent("task_close_call");
  recorder.RecordContract("ff_close_tasks", 0, ff_close_tasks(queue));
  while (is_usable) is_usable = ReceiveOutput(queue, recorder);
}

void ExecuteTasks(const TaskPlan& plan, const Image& image, const Member& member) {
  member.GetRecorder().RecordContract(
      "ff_complete_task without a claim", -EINVAL,
      ff_complete_task(member.GetCluster(), GetRandomValue() % plan.task_count, "x", 1));
  std::vector<std::jthread> threads(plan.thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      while (ExecuteTask(plan, image, member)) {
      }
    });
  }
}

}  // namespace flockfork::promises
