#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <memory>
#include <mutex>

#include "roles.h"
#include "writer_thread.h"

namespace flockfork::promises {
namespace {

constexpr int kJoinIntervalMs = 500;
constexpr size_t kMaxMessageSize = 16 << 20;

std::vector<uint32_t> hook_clone_ids;

void RecordHookCall(uint32_t clone_id, void* /*context*/) { hook_clone_ids.push_back(clone_id); }

// Returns the number of clones.
uint32_t ObserveClones(const Member& member) {
  const uint32_t clone_count = member.ObserveCloneList();
  for (uint32_t id = 1; id <= clone_count; ++id) member.ObserveMember(id);
  return clone_count;
}

void JoinClones(const Member& member) {
  const double call_time = GetTime();
  int result = 0;
  while ((result = ff_join_clones(member.GetCluster(), kJoinIntervalMs)) == -ETIMEDOUT) {
    member.ObserveMember(member.DrawCloneId());
  }
  member.GetRecorder().RecordReturn("join", call_time, result);
  const uint32_t clone_count = ObserveClones(member);
  for (uint32_t id = 1; id <= clone_count; ++id) member.ReadResult(id);
}

void MakeInvalidCalls(const Member& member) {
  ff_cluster* cluster = member.GetCluster();
  const Recorder& recorder = member.GetRecorder();
  const std::vector<uint8_t> bytes(GetRandomValue() % 16 == 0 ? kMaxMessageSize + 1 : 0);
  if (!bytes.empty()) {
    recorder.RecordContract("ff_send_message above 16 MiB", -EMSGSIZE,
                            ff_send_message(cluster, 1, bytes.data(), bytes.size()));
  }
  recorder.RecordContract("ff_commit_result in the parent", -EPERM,
                          ff_commit_result(cluster, "x", 1));
  recorder.RecordContract("ff_discard_memory, unmapped", -EFAULT,
                          ff_discard_memory(reinterpret_cast<void*>(kPageSize), kPageSize));
}

// `task_queue` is null unless the fork was made for a standalone queue.
void RunParent(const ForkPlan& plan, ProcessState& state, const Member& member,
               ff_cluster* task_queue) {
  const Recorder& recorder = member.GetRecorder();
  if (plan.parent_write_page_step > 0) {  // No clone may see these writes.
    state.image.FlipBytes(GetRandomValue(), plan.parent_write_page_step);
  }
  ObserveClones(member);
  if (plan.tasks.task_count > 0) {
    SubmitAndReceiveTasks(plan.tasks, task_queue != nullptr ? task_queue : member.GetCluster(),
                          recorder);
  }
  if (plan.parent_ending == "crash") {
    recorder.RecordEvent("planned_exit", {{"status", -SIGKILL}});
    raise(SIGKILL);
  }
  MakeInvalidCalls(member);
  member.ExchangeMessages();
  if (plan.parent_ending == "kill") {
    recorder.RecordEvent("kill_call");
    const double call_time = GetTime();
    recorder.RecordReturn("kill", call_time, ff_kill_clones(member.GetCluster()));
  }
  if (plan.parent_ending != "close") JoinClones(member);
  // Neither the scratch mark nor a clone may have changed the parent's memory.
  state.image.ScanPages({.read_count = state.image.GetPageCount()}, recorder);
  recorder.RecordEvent("planned_exit", {{"status", 0}});
  ff_close_cluster(member.GetCluster());
}

// Returns the range that clones must see as zeros.
Image::Range GiveHints(const ForkPlan& plan, const Image& image, const Recorder& recorder) {
  const uint64_t max_size = image.GetPageCount() * kPageSize / 4;
  if (plan.prefetches) {
    const Image::Range range = image.ChooseRange(max_size);
    recorder.RecordContract("ff_prefetch_memory", 0,
                            ff_prefetch_memory(image.GetAddress(range), range.size));
  }
  if (!plan.marks_scratch) return {};
  const Image::Range range = image.ChooseRange(max_size);
  recorder.RecordContract("ff_mark_scratch", 0,
                          ff_mark_scratch(image.GetAddress(range), range.size));
  return range;
}

// Uses the simplest form of ff_fork that can express `plan`. `task_queue` can be null.
int CallFork(const ForkPlan& plan, const ff_task_queue_address* task_queue, ff_cluster** cluster) {
  const ff_fork_options options = {plan.clone_count, plan.min_clone_count, plan.max_attempts,
                                   plan.timeout_ms};
  const uint32_t flags = (plan.stdout_is_result ? FF_FORK_STDOUT_IS_RESULT : 0) |
                         (plan.has_standby ? 0 : FF_FORK_NO_STANDBY) |
                         (plan.is_elastic ? FF_FORK_ELASTIC : 0);
  if (plan.clone_hosts.empty()) {
    return task_queue == nullptr ? ff_fork_with_flags(&options, flags, cluster)
                                 : ff_fork_for_task_queue(&options, flags, task_queue, cluster);
  }
  const ff_fork_attributes attributes = {.flags = flags,
                                         .core_count = plan.core_count,
                                         .memory_bytes = plan.memory_mib << 20,
                                         .queue_timeout_ms = plan.queue_timeout_ms,
                                         .clone_hosts = plan.clone_hosts.c_str(),
                                         .task_queue = task_queue};
  return ff_fork_with_attributes(&options, &attributes, cluster);
}

}  // namespace

void RunFork(const ForkPlan& plan, ProcessState& state, const Recorder& job_recorder) {
  static std::once_flag hook_flag;
  std::call_once(hook_flag, ff_register_clone_hook, RecordHookCall, nullptr);
  hook_clone_ids.clear();
  for (const ChangePlan& change : plan.changes) state.image.ApplyChange(change, job_recorder);
  usleep(plan.delay_ms * 1000);

  // A failed call yields no fork ID, so the history identifies forks by a label of its own.
  const Recorder recorder =
      job_recorder.ExtendContext({{"fork", std::to_string(GetRandomValue())}});
  ff_cluster* task_queue = nullptr;
  ff_task_queue_address queue_address{};
  if (plan.tasks.window_size > 0) {
    const ff_task_queue_options queue_options = {.ordered_window_bytes = plan.tasks.window_size};
    const double open_time = GetTime();
    const int result = ff_open_task_queue(&queue_options, &queue_address, &task_queue);
    job_recorder.RecordReturn("task_queue_open", open_time, result);
    if (result < 0) return;
  }
  const std::unique_ptr<ff_cluster, decltype(&ff_close_cluster)> queue_owner(task_queue,
                                                                             ff_close_cluster);
  recorder.RecordEvent("fork_call", {{"clone_count", plan.clone_count},
                                     {"min_clone_count", plan.min_clone_count},
                                     {"max_attempts", plan.max_attempts},
                                     {"timeout_ms", plan.timeout_ms},
                                     {"has_standby", plan.has_standby},
                                     {"is_elastic", plan.is_elastic},
                                     {"stdout_is_result", plan.stdout_is_result},
                                     {"queue_timeout_ms", plan.queue_timeout_ms},
                                     {"is_ordered", plan.tasks.window_size > 0},
                                     {"model_digest", state.image.ComputeModelDigest()},
                                     {"machine", GetMachineId()},
                                     {"uid", geteuid()}});
  const Image::Range scratch_range = GiveHints(plan, state.image, recorder);
  WriterThread writer(recorder);
  ff_cluster* cluster = nullptr;
  const double call_time = GetTime();
  const int result = CallFork(plan, task_queue == nullptr ? nullptr : &queue_address, &cluster);
  if (result <= 0) {
    recorder.RecordReturn("fork", call_time, result);
    writer.StopInParent();
  }
  if (result < 0) return;

  const Member member(cluster, result, plan, recorder,
                      {{"hook_clone_ids", hook_clone_ids},
                       {"model_digest", state.image.ComputeModelDigest()},
                       {"maps_host_image", state.image.IsMappedFromHostImage()}});
  if (result == 0) return RunParent(plan, state, member, task_queue);
  writer.VerifyInClone(member.GetRecorder());
  state.image.ExpectZeros(scratch_range);
  RunClone(plan, state, member, job_recorder);
}

}  // namespace flockfork::promises
