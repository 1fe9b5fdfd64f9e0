#pragma once

#include <string>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Returns the serialized ProgramDescription of a stored image with the time and the machine of its
// capture, which an image from before 0.6.0 has only in its files' setup and in its mounts. Marks
// the `descriptor` of such an image too.
std::string MigrateProgramDescription(const std::string& description, int64_t fork_time_ns,
                                      proto::Descriptor& descriptor);

}  // namespace flockfork
