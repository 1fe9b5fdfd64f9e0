// Turns the file log of a finished task into parts of its TaskOutput.
#pragma once

#include "protocol/map/task_output.h"

namespace flockfork {

// Returns the time of the first call, by ReadFileClockNanoseconds.
int64_t GetWorkerStartNanoseconds();

// Returns the files of this host that the task has read, listed or missed, and appends to
// `removals`. Reads each version of a file once in the life of the worker. `start_time_ns` precedes
// the task's start. Thread-safe.
absl::StatusOr<std::vector<OpenedFile>> EvaluateTaskFileLog(int log_fd, int64_t start_time_ns,
                                                            std::vector<Removal>& removals);

}  // namespace flockfork
