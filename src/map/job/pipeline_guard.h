#pragma once

#include "client/admin_client.h"
#include "genomics/lanes/stream_lane.h"
#include "map/job/job_queue.h"
#include "map/job/job_state.h"
#include "map/job/pipe_writers.h"

namespace flockfork {

// Keeps the jobs of `map --output - | map --input -` from waiting for each other's hosts. It acts
// only while the user has another unfinished job that writes to a stream. See
// journal/bugs/piped_jobs_deadlock_on_full_pool.md.
class PipelineGuard {
 public:
  PipelineGuard(const AdminClient& client, const JobState& state)
      : client_(client), state_(state) {}

  // Call it first. The lanes must outlive the process.
  void AddPipes(const std::vector<LaneFiles>& lanes_by_input);

  // Call it before the fork. A job keeps its last clone, whose host the writer may need.
  absl::Status WaitForFirstBytes() const;

  // Runs until the job ends. While its fork waits for hosts, it moves the bytes of the pipes into
  // temporary files, so that their writer can finish and release its own.
  void SpoolWhileQueued() const;

  // Runs until the job ends. Ends its fork while that is idle, a pipe is empty, and the fork of a
  // job that writes to such a pipe waits for hosts.
  void ReleaseForkWhileStarved(JobQueue& queue) const;

  bool HasPipes() const { return !pipes_.empty(); }

 private:
  bool HasOtherStreamWriter() const;
  PipeNames ListPipeNames(bool omits_readable_pipes) const;

  const AdminClient& client_;
  const JobState& state_;
  std::vector<StreamLane*> pipes_;
  bool starts_with_pipe_ = false;
};

}  // namespace flockfork
