#pragma once

#include <string>

#include "client/progress_publisher.h"
#include "map/job/job_state.h"

namespace flockfork {

// Returns text such as "42%, 1,200 reads, 600 reads/s, 3s left", or "finding duplicates, 10%, 5s
// left + sort". The percentage and the time are those of the current phase.
std::string FormatProgress(const JobProgress& progress, TimePoint now);

// Returns the last line of a job that has succeeded.
std::string FormatSummary(const JobProgress& progress);

// Shows a job's progress on standard error and in `flockfork top`. On a terminal it redraws one
// line; otherwise it prints one every 10 s. A wait for hosts gets a line of its own whenever its
// reason has changed, at most once a minute.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(AdminClient client) : publisher_(std::move(client)) {}
  ProgressDisplay(const ProgressDisplay&) = delete;
  ~ProgressDisplay();

  void ShowProgress(const JobState& state);

 private:
  std::string FormatWaitIfDue(const JobProgress& progress, TimePoint now);

  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  ProgressPublisher publisher_;
  std::optional<TimePoint> last_line_time_;  // Set from the fork on.
  std::string last_wait_reason_;
  std::optional<TimePoint> next_wait_line_time_;
};

}  // namespace flockfork
