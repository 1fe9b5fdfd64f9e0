#pragma once

#include <thread>
#include <utility>

#include "job_files/job_file_client.h"

namespace flockfork {

// Removes a job file on any host when it is destroyed.
class JobFileOwner {
 public:
  JobFileOwner(JobFileClient client, proto::JobFileName name)
      : client_(std::move(client)), name_(std::move(name)) {}
  JobFileOwner(const JobFileOwner&) = delete;
  JobFileOwner& operator=(const JobFileOwner&) = delete;

  // The last owner can be a thread that must not wait for the daemon.
  ~JobFileOwner() {
    std::thread([client = client_, name = name_] { client.RemoveFiles({&name, 1}); }).detach();
  }

 private:
  const JobFileClient client_;
  const proto::JobFileName name_;
};

}  // namespace flockfork
