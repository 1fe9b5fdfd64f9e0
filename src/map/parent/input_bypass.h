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

namespace flockfork {

// Returns the cause, and a command that works.
std::string DescribeInputBypass();

// Finds such a program before it has processed the whole input on this host.
class InputBypassDetector {
 public:
  // The arguments must outlive the object.
  InputBypassDetector(const ExpandedCommand& command, const ProfileOptions& options)
      : command_(command), options_(options) {}

  // Fails if a process of the group has advanced in an input's real file since the previous call,
  // unless --fork-in selects another process.
  absl::Status CheckProcesses(pid_t group_id);

 private:
  const ExpandedCommand& command_;
  const ProfileOptions& options_;
  std::map<std::pair<pid_t, int>, uint64_t> offsets_;  // By process and descriptor.
};

}  // namespace flockfork
