#pragma once

#include <memory>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"
#include "restore/process_id.h"

namespace flockfork {

struct GuestExit {
  int wait_status = 0;
  // As in getrusage(2), with the descendants that have been waited for. 0 if init was killed.
  uint64_t cpu_us = 0;
  uint64_t max_resident_bytes = 0;
};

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
  // descriptor 0 is the other end of GetSocket(). `cgroup_fd` is as in RestoreRequest.
  absl::StatusOr<EmptyProcess> CreateGuestProcess(const proto::Descriptor& descriptor,
                                                  int cgroup_fd, TimePoint deadline,
                                                  const ProcessIdIndex& index = {});

  // Becomes readable when the guest or init has exited.
  int GetSocket() const { return socket_.Get(); }
  // Keeps `fd` open until init has killed the namespace.
  absl::Status HoldFuseDevice(int fd) const;
  int GetInitPidfd() const { return init_pidfd_.Get(); }
  pid_t GetInitPid() const { return init_pid_; }

  void Kill() const;
  // Returns once every process has been sent SIGKILL, unless init is stopped or was killed.
  void KillAndWaitForSignals() const;
  GuestExit WaitForGuest() const;

 private:
  CloneNamespace() = default;

  absl::Status StartInit();
  absl::Status SetClocks(const proto::Descriptor& descriptor) const;

  UniqueFd socket_;
  UniqueFd fuse_socket_;
  pid_t init_pid_ = 0;
  UniqueFd init_pidfd_;
};

}  // namespace flockfork
