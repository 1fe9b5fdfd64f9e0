// The worker's end of protocol/task_files.h.
#pragma once

#include "protocol/map/task_output.h"

namespace flockfork {

// Adds the files, removals and log paths of a task to `output`. Call it after ff_wait_process has
// succeeded for `process_fd`. FailedPrecondition is an error that another run cannot cure, such as
// files whose compressed size exceeds `max_encoded_bytes`.
absl::Status ReceiveFileChanges(int process_fd, bool keeps_temporary_files,
                                size_t max_encoded_bytes, TaskOutput& output);

}  // namespace flockfork
