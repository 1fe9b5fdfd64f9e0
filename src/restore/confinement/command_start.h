// Starts another program with the identity, the confinement and the mounts of a descriptor.
#pragma once

#include <string>
#include <vector>

#include "restore/fd_table.h"

namespace flockfork {

struct ProcessCommand {
  std::vector<std::string> arguments;  // The first is the absolute path of the program.
  std::vector<std::string> environment;
};

// Returns the part of `descriptor` that a ProcessCommand inherits. It has no memory and one thread.
proto::Descriptor MakeCommandDescriptor(const proto::Descriptor& descriptor);

// Drops the remaining privileges, and stops the process at the entry of execve(2). It must have
// entered its confinement.
absl::Status EnterExecution(const proto::Descriptor& descriptor, const ProcessCommand& command,
                            Restorer& restorer);

}  // namespace flockfork
