// Times the cutting of `flockfork map` alone. Threads stand for the hosts of a pool.
//
// Usage: cut_benchmark HOST_COUNT INPUT [MATE_INPUT]
//
// With a HOST_COUNT of 0 the input counts as a file that only the submitting host has.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <ctime>
#include <iostream>

#include "base/time.h"
#include "genomics/alignments/bam_lane.h"
#include "genomics/reads/scan_task.h"
#include "genomics/reads/task_cutter.h"
#include "job_files/local_job_file_pool.h"

namespace flockfork {
namespace {

constexpr size_t kSampleInterval = 16;  // Of the tasks that are read.

double ReadSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

struct PoolCosts {
  std::atomic<double> cpu_seconds = 0;
  std::atomic<size_t> call_count = 0;
  std::atomic<size_t> message_bytes = 0;
};

void RunScan(const proto::ScanRequest& request, const StorageAccess& access, PoolCosts& costs,
             const std::function<void(absl::StatusOr<proto::ScanResult>)>& on_finish) {
  absl::StatusOr<proto::ScanResult> result = RunScanTask(request, access, OpenSequentialLane);
  if (result.ok()) costs.message_bytes += request.ByteSizeLong() + result->ByteSizeLong();
  ++costs.call_count;
  costs.cpu_seconds += ReadSeconds(CLOCK_THREAD_CPUTIME_ID);
  on_finish(std::move(result));
}

absl::Status RunBenchmark(size_t host_count, const std::vector<std::string>& inputs) {
  const auto directory = std::filesystem::temp_directory_path() / absl::StrCat("cuts-", getpid());
  std::filesystem::create_directory(directory);
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const LocalJobFilePool hosts(directory, {"host"});
  JobStorage storage(host_count > 0 ? DataPath::kDirect : DataPath::kSubmitter,
                     std::make_shared<CredentialSource>(),
                     {hosts.GetSocketPath("host"), JobFileClient::GenerateToken()});
  FF_ASSIGN_OR_RETURN(std::vector<LaneFiles> lanes, OpenInputLanes(inputs, storage));
  const auto cutter = TaskCutter::Create(std::move(lanes), storage, OpenSequentialLane, {});
  static PoolCosts traces;
  static PoolCosts scans;
  const auto submit_scan = [&](const proto::ScanRequest& request, const auto& on_finish) {
    std::thread(RunScan, request, storage.GetAccess(),
                std::ref(request.traces_window() ? traces : scans), on_finish)
        .detach();
  };
  cutter->SetScanPool({submit_scan, host_count});

  const double start_seconds = ReadSeconds(CLOCK_MONOTONIC);
  InputTask task;
  std::vector<InputTask> sampled_tasks;
  uint64_t task_count = 0;
  uint64_t payload_bytes = 0;
  for (; !task.is_last; ++task_count) {
    FF_ASSIGN_OR_RETURN(task, cutter->CutTask({}));
    payload_bytes += task.payload.CountBytes();
    if (task_count % kSampleInterval == kSampleInterval / 2) sampled_tasks.push_back(task);
  }
  const double cpu_seconds = ReadSeconds(CLOCK_PROCESS_CPUTIME_ID);
  absl::PrintF("%d records in %d tasks after %.2f s\n", task.first_record_index + task.record_count,
               task_count, ReadSeconds(CLOCK_MONOTONIC) - start_seconds);
  for (const auto& [name, costs] : {std::pair("traces", &traces), std::pair("scans", &scans)}) {
    absl::PrintF("%s: %d, %.2f CPU s, %d kB\n", name, costs->call_count.load(),
                 costs->cpu_seconds.load(), costs->message_bytes / 1000);
  }
  absl::PrintF("controller and spools: %.2f CPU s, %d kB of payloads\n",
               cpu_seconds - traces.cpu_seconds - scans.cpu_seconds, payload_bytes / 1000);
  for (const InputTask& sampled_task : sampled_tasks) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      FF_RETURN_IF_ERROR(cutter->ReadText(sampled_task, index).status());
    }
  }
  absl::PrintF("reading all tasks, extrapolated: %.2f CPU s\n",
               kSampleInterval * (ReadSeconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_seconds));
  return absl::OkStatus();
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  size_t host_count = 0;
  const absl::Status status =
      (argument_count == 3 || argument_count == 4) && absl::SimpleAtoi(arguments[1], &host_count)
          ? flockfork::RunBenchmark(host_count, {arguments + 2, arguments + argument_count})
          : absl::InvalidArgumentError("usage: cut_benchmark HOST_COUNT INPUT [MATE_INPUT]");
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
