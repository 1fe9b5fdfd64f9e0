#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "client/admin_client.h"

namespace flockfork {

// Makes a job's progress visible in `flockfork top`. Neither a method nor the destructor waits for
// the daemon or for etcd. Not thread-safe.
class ProgressPublisher {
 public:
  explicit ProgressPublisher(AdminClient client) : client_(std::move(client)) {}

  // Drops `progress` if the previous write is unfinished or began less than 1 s ago.
  void PublishProgress(const std::string& fork_id, const proto::ReadProgress& progress);

 private:
  const AdminClient client_;
  TimePoint next_write_time_ = TimePoint::min();
  const std::shared_ptr<std::atomic<bool>> is_writing_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace flockfork
