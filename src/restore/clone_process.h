#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/time.h"
#include "files/view/process_view.h"
#include "memory/clone_userfaultfds.h"
#include "memory/image_mapping.h"
#include "memory/page_source.h"
#include "proto/descriptor.pb.h"
#include "restore/confinement/clone_namespace.h"
#include "restore/process_id.h"

namespace flockfork {

struct RestoreRequest {
  const proto::Descriptor& descriptor;
  int stdout_fd = -1;  // Not owned.
  int stderr_fd = -1;  // Not owned.
  TimePoint deadline;
  // Called once, on another thread, when the layout's memory extents are mapped and registered and
  // before any access to them. SIGKILL to `kill_pidfd`, which is not owned, ends the clone's PID
  // namespace.
  std::function<absl::Status(CloneUserfaultfds userfaultfds, pid_t pid, int kill_pidfd)>
      attach_pager;
  // Blocking reads of the layout's file extents. A failed read kills the clone. The destructor of
  // CloneProcess waits for a read in progress.
  std::shared_ptr<PageSource> served_files;
  // If set, receives the error of a failed read, on another thread and before the kill.
  std::function<void(absl::Status)> on_read_failure;
  // The daemon's guest socket, which a clone with mounts of its own gets at the same path.
  std::string socket_path;
  ImageMapping image_mapping;  // By default, all memory is anonymous.
  // Replaces a standard input that stays with the parent: a pipe, socket or terminal. By default,
  // reads of that fail. Not owned.
  int stdin_fd = -1;
  // The directory of the cgroup in which the guest starts, by default the caller's. Not owned.
  int cgroup_fd = -1;
  // By default, the process has the mounts of its host.
  std::shared_ptr<ProcessView> view = std::make_shared<ProcessView>("");
  ProcessIdIndex process_id_index;
};

// One attempt of a clone, in its own PID, time and mount namespaces. The methods may be called
// from different threads, in the order Restore, Release, WaitForExit. No other thread of the
// calling process may wait for arbitrary children (waitpid(-1)).
class CloneProcess {
 public:
  // Creates the namespaces, which do not depend on the descriptor.
  static absl::StatusOr<std::unique_ptr<CloneProcess>> CreateNamespaces();

  // Ends every process of the namespace and waits for them. Until then, descendants of the guest,
  // such as the snapshot of a nested fork, outlive it.
  ~CloneProcess();

  // Validates the descriptor and returns once the guest has reported from inside
  // RunCheckpointAgent. Its other threads stay stopped. A failure kills the clone.
  absl::Status Restore(const RestoreRequest& request);

  // Lets all threads run and writes `reply` to the guest's connection.
  absl::Status Release(std::span<const std::byte> reply, int attached_fd = -1);

  // See ReopenedFiles, DirectoryStreams and SecondCopies. Requires that Restore has succeeded.
  absl::Status CheckReopenedFiles() const;
  // Returns indexes into Descriptor.open_files. Requires that Restore has succeeded.
  const std::vector<int>& GetServedFileIndexes() const;

  // The guest's ID in the daemon's PID namespace, or 0 before Restore has created it.
  pid_t GetPid() const;
  bool HasExited() const;
  const CloneNamespace& GetNamespace() const;

  // Ends every process of the namespace without waiting. Callable at any time.
  void Kill();

  // The same, but no process runs an instruction of its program afterwards.
  void KillAndWaitForSignals();

  // Returns the wait(2) status of the guest once it has exited.
  int WaitForExit();

 private:
  struct State;
  explicit CloneProcess(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace flockfork
