#include "map/job/pipeline_guard.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "client/job_client.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// The jobs of a pipeline start together, and each has its record by then.
constexpr Duration kFirstListingDelay = 1s;
constexpr Duration kListingInterval = 5s;
constexpr Duration kStarvationCheckInterval = 3s;
constexpr Duration kPollInterval = 20ms;

}  // namespace

void PipelineGuard::AddPipes(const std::vector<LaneFiles>& lanes_by_input) {
  for (const LaneFiles& lanes : lanes_by_input) {
    for (const std::unique_ptr<LaneFile>& lane : lanes) {
      auto* const stream = dynamic_cast<StreamLane*>(lane.get());
      if (stream == nullptr || !stream->IsPipe()) continue;
      pipes_.push_back(stream);
      starts_with_pipe_ |= lane == lanes.front();
    }
  }
}

bool PipelineGuard::HasOtherStreamWriter() const {
  const auto jobs =
      JobClient(client_.GetSocketPaths())
          .ListJobs(1U << proto::JobSummary::QUEUED | 1U << proto::JobSummary::RUNNING);
  const std::string job_id = state_.ReadValue(&JobProgress::job_id);
  return jobs.ok() && std::ranges::any_of(*jobs, [&job_id](const std::string& bytes) {
           proto::JobSummary job;
           if (!job.ParseFromString(bytes) || job.is_detached() || job.job_id() == job_id) {
             return false;
           }
           std::error_code error;
           return job.output() == "-" || job.output() == "/dev/stdout" ||
                  job.output().starts_with("/dev/fd/") ||
                  is_fifo(std::filesystem::path(job.working_directory()) / job.output(), error);
         });
}

PipeNames PipelineGuard::ListPipeNames(bool omits_readable_pipes) const {
  PipeNames names;
  for (StreamLane* const pipe : pipes_) {
    if (omits_readable_pipes && pipe->IsReadable()) continue;
    const auto name = ReadProcLink(getpid(), absl::StrCat("fd/", pipe->GetFd()));
    if (name.ok()) names.insert(*name);
  }
  return names;
}

void PipelineGuard::ReleaseForkWhileStarved(JobQueue& queue) const {
  while (!state_.WaitUntil(&JobProgress::is_final, Clock::now() + kStarvationCheckInterval)
              .value_or(true)) {
    if (!queue.IsIdle()) continue;
    const PipeNames empty_pipes = ListPipeNames(/*omits_readable_pipes=*/true);
    if (!empty_pipes.empty() && HasQueuedWritingCommand(empty_pipes)) queue.ReleaseIdleFork();
  }
}

absl::Status PipelineGuard::WaitForFirstBytes() const {
  TimePoint listing_time = Clock::now() + kFirstListingDelay;
  while (starts_with_pipe_ && std::ranges::none_of(pipes_, &StreamLane::IsReadable)) {
    if (Clock::now() >= listing_time) {
      if (!HasOtherStreamWriter()) break;
      listing_time = Clock::now() + kListingInterval;
    }
    FF_RETURN_IF_ERROR(
        state_.WaitUntil(&JobProgress::is_final, Clock::now() + kPollInterval).status());
  }
  return absl::OkStatus();
}

void PipelineGuard::SpoolWhileQueued() const {
  const auto is_queued = [](const JobProgress& progress) {
    return !progress.fork.wait_reason.empty();
  };
  while (state_.WaitUntil(is_queued).ok()) {
    const bool should_spool =
        HasOtherStreamWriter() || HasWritingCommand(ListPipeNames(/*omits_readable_pipes=*/false));
    for (const TimePoint deadline = Clock::now() + kListingInterval;
         Clock::now() < deadline && state_.ReadValue(is_queued);) {
      bool has_spooled = false;
      for (StreamLane* const pipe : pipes_) has_spooled |= should_spool && pipe->TrySpoolBytes();
      if (!has_spooled) std::this_thread::sleep_for(kPollInterval);
    }
  }
}

}  // namespace flockfork
