#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/jobs.pb.h"

namespace flockfork {

// The connection of `flockfork serve` to its daemon. The parent's name is in use for as long as
// the connection is open. Thread-safe.
class ParentListener {
 public:
  // Answers one AdminClient::CallParent. A stop is requested if the caller ends.
  using Handler = std::function<absl::StatusOr<std::string>(const std::string& payload,
                                                            const std::stop_token& stop_token)>;

  ParentListener(std::string admin_socket_path, const std::string& name,
                 const std::string& command);

  // Returns AlreadyExists if the name is in use. Starts no thread.
  absl::Status ClaimName();

  uint64_t GetParentId() const;

  // Makes `flockfork parents` list the parent.
  void AnnounceProcess(pid_t pid, uint64_t image_bytes);

  // Runs `handle` on a new thread for each call, and reconnects after a restart of the daemon.
  // Returns after a stop request, or with an error once the name is lost. It first frees the name,
  // and then waits for the calls in progress. Call it once, after ClaimName has succeeded.
  absl::Status ServeCalls(const Handler& handle, const std::stop_token& stop_token);

 private:
  struct Call {
    std::string payload;
    UniqueFd response_socket;
  };

  // Reads one message, and adds it to pending_calls_ if it is a call. Returns whether it confirms
  // the name.
  absl::StatusOr<bool> ReceiveMessage();
  int GetSocketFd() const;

  const std::string admin_socket_path_;
  std::vector<Call> pending_calls_;  // Only for the thread in ClaimName or ServeCalls.
  bool has_claimed_name_ = false;    // Likewise.
  mutable absl::Mutex mutex_;
  proto::ParentStatus status_ ABSL_GUARDED_BY(mutex_);
  UniqueFd socket_ ABSL_GUARDED_BY(mutex_);  // Only that thread replaces it.
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
