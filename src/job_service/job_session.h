#pragma once

#include "job_service/host/job_host.h"

namespace flockfork {

struct JobCaller {
  int connection_fd = -1;
  PeerIdentity peer;
  std::string container_id;
};

// Makes the admin socket and the janitor of `options` serve `host`.
void AddJobService(JobHost& host, AdminOptions& options);

}  // namespace flockfork
