#pragma once

#include <memory>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// The PID, time and mount namespaces of one clone, and their init process (clone_init.cc).
class CloneNamespace {
 public:
  static absl::StatusOr<std::unique_ptr<CloneNamespace>> Create();
  // Kills every process of the namespace and waits for them.
  ~CloneNamespace();

  struct EmptyProcess {
    pid_t pid = 0;  // In the daemon's PID namespace.
    uint64_t syscall_address = 0;
  };
  // Creates the process with the descriptor's PID and clocks. It has all signals blocked, and its
  // descriptor 0 is the other end of GetSocket().
  absl::StatusOr<EmptyProcess> CreateGuestProcess(const proto::Descriptor& descriptor,
                                                  TimePoint deadline);

  // Becomes readable when the guest or init has exited.
  int GetSocket() const { return socket_.Get(); }
  int GetInitPidfd() const { return init_pidfd_.Get(); }

  void Kill() const;
  // Returns the guest's wait(2) status.
  int WaitForGuest() const;

 private:
  CloneNamespace() = default;

  absl::Status StartInit();
  absl::Status SetClocks(const proto::Descriptor& descriptor) const;

  UniqueFd socket_;
  pid_t init_pid_ = 0;
  UniqueFd init_pidfd_;
};

}  // namespace flockfork
