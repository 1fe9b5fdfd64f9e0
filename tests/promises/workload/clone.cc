#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <thread>

#include "roles.h"

namespace flockfork::promises {
namespace {

constexpr uint64_t kChildWritePageStep = 37;
constexpr uint64_t kOrphanReadCount = 5000;
constexpr uint32_t kOrphanReadIntervalUs = 500;
constexpr uint64_t kUniqueResultPrefixSize = 16;
constexpr uint64_t kResultRunSize = 1'300'000;

[[noreturn]] void ExitAsPlanned(const Recorder& recorder, int status) {
  recorder.RecordEvent("planned_exit", {{"status", status}});
  if (status < 0) {
    const rlimit no_core_file{};
    setrlimit(RLIMIT_CORE, &no_core_file);
    raise(-status);
  }
  _exit(status);
}

void ScanAndWriteInChild(Image& image, const Member& member) {
  const Recorder& recorder = member.GetRecorder();
  const uint64_t write_seed = GetRandomValue();
  const pid_t pid = fork();
  RequireSuccess(pid >= 0, "fork");
  if (pid == 0) {
    const Recorder child_recorder = recorder.ExtendContext({{"is_child", true}});
    child_recorder.RecordContract("ff_commit_result in a fork(2) child", -EPERM,
                                  ff_commit_result(member.GetCluster(), "x", 1));
    image.ScanPages({"shuffled", image.GetPageCount() / 2, 0, GetRandomValue()}, child_recorder);
    image.FlipBytes(write_seed, kChildWritePageStep);
    _exit(0);
  }
  int status = 0;
  RequireSuccess(waitpid(pid, &status, 0) == pid, "waitpid");
  recorder.RecordEvent("child_exit", {{"wait_status", status}});
  if (status != 0) raise(SIGKILL);  // Which of the child's writes took place is unknown.
  if (image.IsShared()) image.ExpectFlippedBytes(write_seed, kChildWritePageStep);
}

// A later fork can take over the host's image, which no process of this one may then read.
void StartScanningOrphan(const Image& image, const Recorder& recorder) {
  const pid_t pid = fork();
  RequireSuccess(pid >= 0, "fork");
  if (pid != 0) return;
  setsid();
  const Recorder orphan_recorder =
      recorder.ExtendContext({{"is_child", true}, {"process", GetRandomValue()}});
  image.ScanPages({"uniform", kOrphanReadCount, kOrphanReadIntervalUs, GetRandomValue()},
                  orphan_recorder);
  _exit(0);
}

// Mixes incompressible runs with runs of bases, so that a stored result has both kinds of chunk.
std::vector<uint8_t> GenerateResult(uint64_t size) {
  const uint64_t seed = GetRandomValue();
  std::vector<uint8_t> bytes = GenerateBytes(seed, size);
  for (uint64_t offset = kUniqueResultPrefixSize; offset < size; ++offset) {
    if (HashPair(~seed, offset / kResultRunSize) % 2 == 0)
      bytes[offset] = "ACGT"[bytes[offset] % 4];
  }
  return bytes;
}

// Every call commits different bytes, so the history shows which call a stored result came from.
int CommitResult(const AttemptPlan& attempt, const Member& member, uint64_t size) {
  const std::vector<uint8_t> bytes = GenerateResult(size);
  const int fd = attempt.commits_file ? CreateUnlinkedFile(bytes) : -1;
  const Json fields = {{"digest", ComputeDigest(bytes)}};
  member.GetRecorder().RecordEvent("commit_call", fields);
  const double call_time = GetTime();
  const int result = fd >= 0 ? ff_commit_result_file(member.GetCluster(), fd)
                             : ff_commit_result(member.GetCluster(), bytes.data(), bytes.size());
  member.GetRecorder().RecordReturn("commit", call_time, result, fields);
  if (fd >= 0) close(fd);
  return result;
}

void PrintResult(const AttemptPlan& attempt, const Recorder& recorder) {
  const std::vector<uint8_t> bytes = GenerateResult(attempt.result_size);
  if (write(STDOUT_FILENO, bytes.data(), bytes.size()) != std::ssize(bytes)) {
    ExitAsPlanned(recorder, EXIT_FAILURE);  // The host is out of disk space.
  }
  recorder.RecordEvent("commit_call", {{"digest", ComputeDigest(bytes)}, {"is_stdout", true}});
}

}  // namespace

void RunClone(const ForkPlan& plan, ProcessState& state, const Member& member,
              const Recorder& job_recorder) {
  const Recorder& recorder = member.GetRecorder();
  const auto& attempts = plan.attempts[(member.GetId() - 1) % plan.attempts.size()];
  const AttemptPlan& attempt =
      attempts[(ff_get_attempt(member.GetCluster()) - 1) % attempts.size()];
  const auto exit_if_planned = [&](std::string_view point) {
    if (attempt.exit_point == point) ExitAsPlanned(recorder, attempt.exit_status);
  };

  // With standard output as the result, an exit with status 0 commits what has been written.
  if (plan.stdout_is_result) PrintResult(attempt, recorder);
  exit_if_planned("start");
  member.ObserveMember(member.GetId());
  if (attempt.remaps_image) {
    recorder.RecordEvent("remap_call");
    state.image.MoveMapping();
  }
  if (attempt.edits_image) state.image.EditRandomRanges(recorder);
  if (attempt.scans_in_child) ScanAndWriteInChild(state.image, member);
  if (attempt.scans_in_orphan) StartScanningOrphan(state.image, recorder);
  state.image.ScanPages(attempt.first_scan, recorder);
  for (const ChangePlan& change : attempt.changes) state.image.ApplyChange(change, recorder);
  if (attempt.rewrite_page_step > 0) state.image.FlipBytes(/*seed=*/1, attempt.rewrite_page_step);
  if (member.GetId() == 1) {
    const Recorder nested_recorder = job_recorder.ExtendContext({{"is_nested", true}});
    for (const ForkPlan& nested_plan : plan.nested_forks) {
      RunFork(nested_plan, state, nested_recorder);
    }
  }
  if (plan.tasks.task_count > 0) ExecuteTasks(plan.tasks, state.image, member);
  member.ExchangeMessages();
  std::this_thread::sleep_for(std::chrono::milliseconds(attempt.sleep_ms));
  state.image.ScanPages(attempt.second_scan, recorder);
  state.file.VerifyRemainder(recorder);
  member.ObserveMember(member.DrawCloneId());
  exit_if_planned("before_commit");
  if (plan.stdout_is_result) ExitAsPlanned(recorder, EXIT_SUCCESS);

  if (CommitResult(attempt, member, attempt.result_size) != 0) {
    ExitAsPlanned(recorder, EXIT_FAILURE);
  }
  exit_if_planned("after_commit");
  CommitResult(attempt, member, attempt.result_size / 2 + 16);  // Must give -EALREADY.
  member.ReadResult(member.DrawCloneId());
  state.image.ScanPages(attempt.scan_after_commit, recorder);
  ExitAsPlanned(recorder, EXIT_SUCCESS);
}

}  // namespace flockfork::promises
