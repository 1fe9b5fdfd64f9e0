#include "map/detached/directory_monitor.h"

#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <future>
#include <thread>

#include "client/job_states.h"
#include "storage/shared_path.h"
#include "system/blocked_threads.h"

namespace flockfork {
namespace {

constexpr Duration kProbeInterval = 2s;

void WaitForAnswer(const std::filesystem::path& directory, JobRecorder& recorder) {
  const std::future<absl::Status> answer =
      std::async(std::launch::async, ProbeFileSystem, directory);
  int seconds = 0;  // Not read from a clock, so that a pause of this process is no stall.
  while (answer.wait_for(1s) != std::future_status::ready) {
    if (++seconds != kStallReportSeconds) continue;
    recorder.RecordStall(absl::StrFormat("the file system of %s has not answered for %d s",
                                         directory.native(), kStallReportSeconds));
  }
  if (seconds >= kStallReportSeconds) recorder.RecordStall("");
}

}  // namespace

absl::Status ProbeFileSystem(const std::filesystem::path& directory) {
  struct statfs status {};
  if (TEMP_FAILURE_RETRY(statfs(directory.c_str(), &status)) == 0 || errno == ENOSYS) {
    return absl::OkStatus();
  }
  const int error_number = errno;
  return MakeFileError(error_number, "cannot reach " + directory.native());
}

void StartDirectoryMonitor(std::set<std::filesystem::path> directories, bool is_cleanup,
                           JobRecorder& recorder) {
  std::thread([directories = std::move(directories), is_cleanup, &recorder] {
    BlockedThreadSampler sampler;
    for (bool was_blocked = false;;) {
      std::this_thread::sleep_for(kProbeInterval);
      for (const std::filesystem::path& directory : directories) WaitForAnswer(directory, recorder);
      if (is_cleanup) continue;  // Its stall is never compared, so a slow deletion would end it.
      // A file system can answer statfs, and hang in reads or writes.
      const bool is_blocked =
          sampler.SampleProcesses(std::array{getpid()}) * kProbeInterval > kStallReportSeconds * 1s;
      if (is_blocked) {
        recorder.RecordStall(
            absl::StrFormat("a file system has not answered a call of the controller for %d s",
                            kStallReportSeconds));
      } else if (was_blocked) {
        recorder.RecordStall("");
      }
      was_blocked = is_blocked;
    }
  }).detach();
}

}  // namespace flockfork
