#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "map/control_server.h"
#include "map/job_state.h"
#include "map/shim_config.h"

namespace flockfork {

// Runs the samples of the split check in clones of the waiting parent. They share its index, and
// have the confinement and the restarts of the job's own clones.
class SampleForks {
 public:
  // The arguments must outlive the object.
  SampleForks(const AdminClient& client, const ControlServer& server, JobState& state,
              const ShimOptions& options)
      : client_(client), server_(server), state_(state), options_(options) {}

  // Implements CheckedProgram::run_samples with forks of at most options.clone_count clones.
  absl::StatusOr<std::vector<std::string>> RunSamples(std::span<const InputTexts> samples) const;

  // Ends the clones of the latest fork, and deletes its record, logs and results. Thread-safe.
  void RemoveLatestFork() const;

 private:
  std::string GetLatestForkId() const;
  absl::Status RunFork(std::span<const InputTexts> samples,
                       std::vector<std::string>& outputs) const;

  const AdminClient& client_;
  const ControlServer& server_;
  JobState& state_;
  const ShimOptions& options_;
};

}  // namespace flockfork
