// A program that opens its input without glibc never reaches a fork point.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "base/status.h"
#include "genomics/profiles/profile_evaluation.h"
#include "map/parent/command_template.h"
#include "protocol/map/substitute_errors.h"

namespace flockfork {

// Finds a program with kInputBypassCause before it has processed the whole input on this host.
class InputBypassDetector {
 public:
  // The arguments must outlive the object.
  InputBypassDetector(const ExpandedCommand& command, const ProfileOptions& options)
      : command_(command), options_(options) {}

  // Fails if the job's program has advanced in an input's real file since the previous call.
  // `command_pid` is the command's first process, and leads its process group.
  absl::Status CheckProcesses(pid_t command_pid);

 private:
  bool IsJobProgram(pid_t pid, pid_t command_pid, const ProcessDescription& process) const;

  const ExpandedCommand& command_;
  const ProfileOptions& options_;
  std::map<std::pair<pid_t, int>, uint64_t> offsets_;  // By process and descriptor.
};

}  // namespace flockfork
