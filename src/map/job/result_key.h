// The keys under which workers log the results of tasks. Equal tasks of a job's controllers must
// have equal keys.
#pragma once

#include "genomics/reads/task_payload.h"

namespace flockfork {

std::string ComputeResultKey(std::string_view content);

// Ignores how the controller's host reaches the reads. The payload has their version or checksums.
std::string ComputeResultKey(const TaskPayload& payload);

}  // namespace flockfork
