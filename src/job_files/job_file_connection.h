#pragma once

#include <functional>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/job_files.pb.h"

namespace flockfork {

// How a daemon reaches the job files of the pool. Both functions block.
struct JobFileHosts {
  std::string own_name;
  uint64_t min_free_disk_bytes = 0;
  // Works as JobFileStore::RunOperation.
  std::function<absl::Status(const proto::JobFileRequest&, proto::JobFileReply&, UniqueFd& fd)>
      run_locally;
  // Takes at most the request's timeout_ms.
  std::function<absl::Status(const std::string& host, const proto::JobFileRequest&,
                             proto::JobFileReply&)>
      run_remotely;
};

// Serves the one request of a JobFileClient of user `uid`, which follows its
// guest_protocol::Request.
void ServeJobFileConnection(int socket_fd, uid_t uid, const JobFileHosts& hosts);

}  // namespace flockfork
