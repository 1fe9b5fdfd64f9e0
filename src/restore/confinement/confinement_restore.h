// Gives a clone the restrictions of its parent. See docs/containers.md.
#pragma once

#include <memory>

#include "base/time.h"
#include "checkpoint/blocking_worker.h"
#include "files/view/process_view.h"
#include "restore/fd_table.h"

namespace flockfork {

// Call the methods in order. The clone has one thread until the last has returned.
class ConfinementRestorer {
 public:
  // A descriptor that `worker` opens. Its thread enters a namespace, and so runs no other call.
  struct PendingFd {
    std::unique_ptr<BlockingWorker> worker;
    std::shared_ptr<UniqueFd> fd = std::make_shared<UniqueFd>();
  };

  ConfinementRestorer(const proto::Descriptor& descriptor, Restorer& restorer, FdTable& fd_table)
      : descriptor_(descriptor), restorer_(restorer), fd_table_(fd_table) {}

  // Starts to create the mounts and the network namespace on other threads.
  absl::Status PrepareNamespaces(pid_t pid, const std::shared_ptr<ProcessView>& view,
                                 const std::string& socket_path);

  // Follows every step that needs a capability in the daemon's user namespace, and the daemon's own
  // seccomp filter. Also installs the filters that all threads share. No filter has an effect until
  // its thread is detached.
  absl::Status EnterConfinement(TimePoint deadline);

 private:
  absl::Status InstallSharedFilters();

  const proto::Descriptor& descriptor_;
  Restorer& restorer_;
  FdTable& fd_table_;
  UniqueFd user_namespace_;
  PendingFd root_;
  PendingFd network_namespace_;
};

// Adds to programs[i] the calls that install the remaining seccomp filters of thread i.
void AddThreadFilters(const proto::Descriptor& descriptor, Restorer& restorer,
                      std::vector<SyscallProgram>& programs);

}  // namespace flockfork
