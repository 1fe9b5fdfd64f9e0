#include "map/job/pipeline_guard.h"

#include <algorithm>
#include <filesystem>
#include <thread>

#include "client/job_client.h"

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

std::vector<proto::JobSummary> PipelineGuard::ListOtherStreamWriters() const {
  const auto jobs =
      JobClient(client_.GetSocketPaths())
          .ListJobs(1U << proto::JobSummary::QUEUED | 1U << proto::JobSummary::RUNNING);
  const std::string job_id = state_.ReadValue(&JobProgress::job_id);
  std::vector<proto::JobSummary> writers;
  for (const std::string& bytes : jobs.value_or(std::vector<std::string>())) {
    proto::JobSummary job;
    if (!job.ParseFromString(bytes) || job.is_detached() || job.job_id() == job_id) continue;
    std::error_code error;
    if (job.output() == "-" || job.output() == "/dev/stdout" ||
        job.output().starts_with("/dev/fd/") ||
        is_fifo(std::filesystem::path(job.working_directory()) / job.output(), error)) {
      writers.push_back(std::move(job));
    }
  }
  return writers;
}

bool PipelineGuard::IsWaitingForHosts(const proto::JobSummary& job) const {
  if (job.fork_id().empty()) return false;
  const auto fork = client_.InspectFork(job.fork_id());
  return fork.ok() && fork->record().phase() == proto::ForkRecord::QUEUED;
}

void PipelineGuard::ReleaseForkWhileStarved(JobQueue& queue) const {
  const auto is_starved = [&] {
    return queue.IsIdle() && !std::ranges::all_of(pipes_, &StreamLane::IsReadable);
  };
  while (!state_.WaitUntil(&JobProgress::is_final, Clock::now() + kStarvationCheckInterval)
              .value_or(true)) {
    if (is_starved() &&
        std::ranges::any_of(ListOtherStreamWriters(),
                            std::bind_front(&PipelineGuard::IsWaitingForHosts, this)) &&
        is_starved()) {
      queue.ReleaseIdleFork();
    }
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
    const bool should_spool = HasOtherStreamWriter();
    for (const TimePoint deadline = Clock::now() + kListingInterval;
         Clock::now() < deadline && state_.ReadValue(is_queued);) {
      bool has_spooled = false;
      for (StreamLane* const pipe : pipes_) has_spooled |= should_spool && pipe->TrySpoolBytes();
      if (!has_spooled) std::this_thread::sleep_for(kPollInterval);
    }
  }
}

}  // namespace flockfork
