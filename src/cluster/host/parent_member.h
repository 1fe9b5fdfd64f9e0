#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "cluster/guest_process.h"
#include "cluster/host/exit_monitor.h"
#include "cluster/member/local_member.h"
#include "cluster/member/member_rules.h"

namespace flockfork {

// Records the end of the fork's parent, and after a success marks the results that it has read.
absl::Status RecordParentEnd(ForkStore& forks, const std::string& fork_id,
                             const AttemptOutcome& outcome);

// Member 0 on its host. Its thread records the results that the parent has read, and the parent's
// end once it has closed its handle, called execve(2) or exited. Thread-safe; only the destructor
// blocks.
class ParentMember {
 public:
  // `on_end` is called once HasEnded is true, and must not block.
  ParentMember(const ClusterContext& context, GuestProcess process, const MemberIdentity& identity,
               std::shared_ptr<ForkView> view, std::function<void()> on_end);

  const GuestProcess& GetProcess() const { return process_; }
  const std::shared_ptr<LocalMember>& GetMember() const { return member_; }
  bool HasEnded() const { return has_ended_; }

  void CloseHandle();
  // `exit_status` is what the parent passed to exit(3). It counts if the kernel has no status.
  void RecordExitStatus(int exit_status);

 private:
  void RecordProgressUntilEnd(const std::stop_token& stop_token);
  // Returns nothing while the parent runs and holds its handle.
  std::optional<AttemptOutcome> DetermineOutcome() const;

  const ClusterContext& context_;
  const GuestProcess process_;
  const ExitMonitor exit_monitor_{process_.pid};
  const std::shared_ptr<LocalMember> member_;
  const std::function<void()> on_end_;
  const UniqueFd close_event_;
  std::string program_id_;  // Of the program that has the handle. Only thread_ changes it.
  std::atomic<bool> has_ended_ = false;

  mutable absl::Mutex mutex_;
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<int> reported_wait_status_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;
};

}  // namespace flockfork
