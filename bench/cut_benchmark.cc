// Times the cutting of `flockfork map` alone, and the decoding of its largest payload.
//
// Usage: cut_benchmark INPUT [MATE_INPUT]

#include <sys/resource.h>

#include <ctime>
#include <iostream>

#include "base/time.h"
#include "genomics/reads/task_cutter.h"

namespace flockfork {
namespace {

double GetSecondsSince(TimePoint start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

absl::Status RunBenchmark(const std::vector<std::string>& inputs) {
  TimePoint start_time = Clock::now();
  FF_ASSIGN_OR_RETURN(const auto cutter, TaskCutter::Open(inputs));
  InputTask task;
  InputTask largest_task;
  uint64_t task_count = 0;
  uint64_t payload_bytes = 0;
  for (; !task.is_last; ++task_count) {
    FF_ASSIGN_OR_RETURN(task, cutter->CutTask({}));
    for (const std::string_view part : task.payload.parts) payload_bytes += part.size();
    if (task.base_count >= largest_task.base_count) largest_task = task;
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  absl::PrintF("%.3f s, %.3f CPU s, peak %d MiB: %d records, %d tasks, %.1f MB of payloads",
               GetSecondsSince(start_time), static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
               usage.ru_maxrss >> 10, task.first_record_index + task.record_count, task_count,
               payload_bytes / 1e6);

  const std::string payload = largest_task.payload.JoinParts();
  start_time = Clock::now();
  FF_RETURN_IF_ERROR(DecodeTaskPayload(payload).status());
  absl::PrintF("; %d records decode in %.1f ms\n", largest_task.record_count,
               1000 * GetSecondsSince(start_time));
  return absl::OkStatus();
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  const absl::Status status =
      argument_count == 2 || argument_count == 3
          ? flockfork::RunBenchmark({arguments + 1, arguments + argument_count})
          : absl::InvalidArgumentError("usage: cut_benchmark INPUT [MATE_INPUT]");
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
