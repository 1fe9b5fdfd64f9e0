// Reads of the job files that drained hosts have copied to their successors.
#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "cluster/job_files/successor_table.h"
#include "proto/job_files.pb.h"

namespace flockfork {

// Must be thread-safe.
using JobFileHostCall =
    std::function<absl::Status(const std::string& host_name, const proto::JobFileRequest& request,
                               TimePoint deadline, proto::JobFileReply& reply)>;

// Runs the read `request` for the files of `host_name`. Its successors in `successors` get the
// first half of the time, and `host_name` itself is asked only if they fail or lack a file.
absl::Status ReadFromSuccessorsOrHost(const SuccessorMap& successors, const std::string& host_name,
                                      const proto::JobFileRequest& request, TimePoint deadline,
                                      const JobFileHostCall& call_host, proto::JobFileReply& reply);

}  // namespace flockfork
