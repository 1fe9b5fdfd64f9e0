#pragma once

#include <set>
#include <string>

#include "proto/map.pb.h"
#include "protocol/map/control_protocol.h"
#include "protocol/map/task_output.h"

namespace flockfork {

// What the tasks of a job would have done to the parent's host in a plain run.
struct SideEffects {
  std::set<Removal> removals;
  std::set<std::string> log_file_paths;
  std::string log_text;    // For standard error.
  bool has_match = false;  // Not all tasks have exited with the no_match_exit_status.
};

// The program that a job forks: its own, or a resident parent. CheckProgram and KillProgram concern
// only a job's own program. Thread-safe.
class JobParent {
 public:
  virtual ~JobParent() = default;

  virtual absl::StatusOr<proto::ProgramDescription> WaitForForkPoint() = 0;
  // Returns the ID of the fork.
  virtual absl::StatusOr<std::string> ForkProgram(const map_protocol::ForkCommand& order) = 0;

  // Fails once FinishProgram can no longer succeed.
  virtual absl::Status CheckProgram() { return absl::OkStatus(); }
  // Renames stale log files. Lets a job's own program end, and returns what its wrapper script
  // writes afterwards.
  virtual absl::StatusOr<std::string> FinishProgram(const SideEffects& effects) = 0;
  // Follows the commit. A program without a wrapper script deletes files only now, since they can
  // be the input of a job that fails.
  virtual absl::Status ApplyRemovals() { return absl::OkStatus(); }
  virtual void KillProgram() {}
};

}  // namespace flockfork
