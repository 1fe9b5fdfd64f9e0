#include "client/progress_publisher.h"

#include <thread>

namespace flockfork {
namespace {

constexpr Duration kWriteInterval = 1s;

}  // namespace

void ProgressPublisher::PublishProgress(const std::string& fork_id,
                                        const proto::ReadProgress& progress) {
  if (Clock::now() < next_write_time_ || is_writing_->exchange(true)) return;
  next_write_time_ = Clock::now() + kWriteInterval;
  std::thread([client = client_, fork_id, progress, is_writing = is_writing_] {
    client.WriteProgress(fork_id, progress).IgnoreError();
    *is_writing = false;
  }).detach();
}

}  // namespace flockfork
