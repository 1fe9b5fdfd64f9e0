#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>

#include "cluster/fork_image.h"
#include "cluster/guest_process.h"
#include "cluster/host/failed_write_counter.h"
#include "cluster/resources/clone_cgroup.h"
#include "cluster/resources/process_usage.h"
#include "restore/clone_process.h"

namespace flockfork {

// One process of a generation on this host, with its namespaces and its paging. It has no member
// ID, log or record, and a host can run any number of them from one ForkImage.
//
// RestoreImage, ReleaseThreads and WaitForExit are called once each, in this order. The getters are
// thread-safe after RestoreImage has succeeded, and KillNamespace is at any time.
class RestoredProcess {
 public:
  struct Options {
    // As in RestoreRequest. Not owned, and needed only during RestoreImage.
    int stdin_fd = -1;
    int stdout_fd = -1;
    int stderr_fd = -1;
    TimePoint deadline;
    CloneCgroup* cgroup = nullptr;  // If set, it must outlive this object.
    std::string socket_path;        // As in RestoreRequest.
    // Precedes the kill for a page or a served file that cannot be read. Must not block.
    std::function<void(absl::Status)> on_paging_failure;
    bool has_private_writes = false;  // As in ViewPolicy.
    ProcessIdIndex process_id_index;
  };

  // Creates the namespaces, which do not depend on the image.
  static absl::StatusOr<std::unique_ptr<RestoredProcess>> CreateNamespaces();
  // Ends every process of the namespace and waits for them.
  ~RestoredProcess();

  // Returns once the process waits inside ff_fork. Succeeds only if its pages can arrive.
  // `resume_pages` is a result of EncodeResumePages, or empty.
  absl::Status RestoreImage(std::shared_ptr<const ForkImage> image, const Options& options,
                            const std::string& resume_pages = {});
  // Lets the process return from ff_fork, with `reply` as the daemon's answer. It also receives
  // `attached_fd`, unless that is negative.
  absl::Status ReleaseThreads(std::span<const std::byte> reply, int attached_fd = -1) {
    return process_->Release(reply, attached_fd);
  }
  // Call it between receiving output of the process and letting that count. If the process may have
  // read other bytes than those of the fork instant, reports that to Options::on_paging_failure,
  // kills the process and fails. Thread-safe after RestoreImage has succeeded.
  absl::Status VerifyInheritedState() const;
  // Returns the wait(2) status, which is 0 only if VerifyInheritedState succeeds. Descendants of
  // the process keep running and paging.
  int WaitForExit();
  // Returns true once WaitForExit would not block, or false at `deadline`.
  bool PollForExit(TimePoint deadline) const;
  // See CloneCgroup::Leaf::ExplainFailure. Call it after RestoreImage has returned.
  std::string ExplainFailure(std::string failure_reason) const;
  // Ends the process and its descendants without waiting.
  void KillNamespace() { process_->Kill(); }
  // See CloneProcess.
  void KillAndWaitForSignals() { process_->KillAndWaitForSignals(); }
  // Like KillNamespace, except for the snapshot processes of nested forks.
  void KillExceptSnapshots();
  // The same for some processes. Returns once they have exited, or at `deadline`. Thread-safe.
  void KillSelectedProcesses(const std::function<bool(pid_t)>& is_selected,
                             TimePoint deadline) const;
  // Returns once every process of the namespace has exited, or at `deadline`. Thread-safe.
  void WaitForNamespaceExit(TimePoint deadline) const;

  // Returns the processes of the namespace. Thread-safe.
  std::vector<pid_t> ListProcesses() const {
    return ListProcessTree(process_->GetNamespace().GetInitPid());
  }
  // Returns the current usage of the namespace. Thread-safe.
  ProcessUsage MeasureUsage();
  // Returns the highest values of MeasureUsage and of the exit. The kernel discards the CPU time of
  // a killed namespace. Thread-safe.
  ProcessUsage GetPeakUsage() const;

  // Returns false once either has exited.
  bool IsSameProcess(const GuestProcess& guest) const;
  // Returns an inode number, which the kernel does not reuse while this object exists.
  ino_t GetPidNamespace() const { return pid_namespace_inode_; }
  CloneMemory& GetMemory() const { return *memory_; }
  const std::vector<int>& GetServedFileIndexes() const { return process_->GetServedFileIndexes(); }
  const ProcessView& GetView() const { return *view_; }
  // Whether the restore has added the seccomp filter that a mapping of the image file needs.
  bool HasCollapseFilter() const { return has_collapse_filter_; }

 private:
  explicit RestoredProcess(std::unique_ptr<CloneProcess> process) : process_(std::move(process)) {}

  absl::Status RestoreIntoCgroup(int cgroup_fd, const Options& options,
                                 const std::string& resume_pages);
  absl::Status WaitForServer(TimePoint deadline);
  void RecordUsage(const ProcessUsage& usage);

  std::shared_ptr<const ForkImage> image_;
  std::shared_ptr<ProcessView> view_ = std::make_shared<ProcessView>("");
  FailedWriteCounter failed_writes_;
  std::function<void(absl::Status)> on_paging_failure_;
  std::atomic<ino_t> pid_namespace_inode_ = 0;
  bool has_collapse_filter_ = false;
  std::atomic<TimePoint> min_accept_time_ = TimePoint::max();
  mutable absl::Mutex mutex_;
  ProcessUsage peak_usage_ ABSL_GUARDED_BY(mutex_);
  std::stop_source read_stop_source_;
  std::unique_ptr<CloneCgroup::Leaf> cgroup_leaf_;
  const std::unique_ptr<CloneProcess> process_;
  std::unique_ptr<CloneMemory> memory_;
  std::shared_ptr<void> view_registration_;
  std::shared_ptr<void> disk_guard_registration_;
};

}  // namespace flockfork
