// The outputs of a job's finished tasks, in a job file on each host that has run any. From these, a
// controller learns what its predecessors have done.
#pragma once

#include <map>

#include "job_files/job_file_client.h"

namespace flockfork {

// Ignores errors and large outputs: a task without an entry only runs again.
void AppendToResultLog(const JobFileClient& client, const std::string& result_key,
                       const std::string& output);

struct RecoveredResult {
  std::string host;
  std::string output;
  int64_t unix_us = 0;  // When the task finished.
};

// Returns one result for each key in the logs of those `hosts` that answer within `timeout`.
std::map<std::string, RecoveredResult> ReadResultLogs(const JobFileClient& client,
                                                      std::span<const std::string> hosts,
                                                      Duration timeout);

inline constexpr uint64_t kResultLogFileId = 1;

}  // namespace flockfork
