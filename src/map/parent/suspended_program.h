#pragma once

#include <ctime>
#include <memory>
#include <optional>

#include "genomics/profiles/profile_evaluation.h"
#include "map/parent/command_template.h"
#include "map/parent/control_socket.h"
#include "map/parent/job_parent.h"
#include "map/parent/merge_planner.h"
#include "map/parent/program_process.h"
#include "map/shared_state.h"

namespace flockfork {

// Runs the user's command on this host, and holds one of its processes, the parent, at the fork
// point. Its threads share ownership of the object, and last as long as the calling process.
class SuspendedProgram : public JobParent, public std::enable_shared_from_this<SuspendedProgram> {
 public:
  // `may_collect_files` is as for MergePlanner.
  SuspendedProgram(ExpandedCommand command, ProfileOptions profile_options, bool may_collect_files)
      : command_(std::move(command)),
        profile_options_(std::move(profile_options)),
        merge_planner_(may_collect_files) {}

  // The calling process must have one thread.
  absl::Status StartProgram(const CommandExecutor& execute);

  absl::StatusOr<proto::ProgramDescription> WaitForForkPoint() override;
  absl::StatusOr<std::string> ForkProgram(const map_protocol::ForkCommand& order) override;
  absl::Status CheckProgram() override;
  absl::StatusOr<std::string> FinishProgram(const SideEffects& effects) override;
  absl::Status ApplyRemovals() override;
  void KillProgram() override;

  // Makes the daemon retain an image of the parent, and returns the ID of that capture. Returns
  // Unimplemented if no later try can succeed.
  absl::StatusOr<std::string> CaptureProgram();
  // After KillProgram.
  void WaitForExit() const { process_.WaitForExit(); }

  // Returns 0 before the fork point.
  pid_t GetParentPid() const { return state_.ReadValue(&State::parent_pid); }
  std::time_t GetStartTime() const { return start_time_; }
  // Fails once the program can no longer be forked.
  absl::Status CheckParent() const;

 private:
  struct State {
    absl::Status error;
    std::set<pid_t> program_pids;  // The processes that have called the command.
    std::optional<int> wait_status;
    pid_t parent_pid = 0;
    UniqueFd parent_connection;           // Valid while the parent waits for an order.
    map_protocol::Request order_outcome;  // Of the latest order.
    bool is_parent_released = false;

    bool IsParentWaiting() const { return parent_connection.IsValid(); }
  };

  absl::Status ServeRequests();
  void FailProgram(const absl::Status& error);
  absl::Status ServeConnection(UniqueFd& connection);
  absl::Status RecordForkPoint(pid_t pid, UniqueFd stdout_read_end);
  absl::Status WatchProgram();

  absl::Status WaitForParent(TimePoint deadline) const;
  void SendOrder(const map_protocol::Order& order, const std::string& text = "");
  absl::Status ApplySideEffects(const SideEffects& effects);
  // Lets the parent exit, and returns the output that follows fork_point_output_bytes_.
  absl::StatusOr<std::string> ReleaseParent(map_protocol::Order::Kind exit_kind);
  // Without a wrapper, the parent has no further part in a job once it has been forked.
  bool HasWrapper() const { return GetParentPid() != process_.GetPid(); }

  const ExpandedCommand command_;
  const ProfileOptions profile_options_;
  const std::time_t start_time_ = std::time(nullptr);
  MergePlanner merge_planner_;
  ControlSocket socket_;
  ProgramProcess process_;
  ProcessDescription parent_;  // Set by WaitForForkPoint.
  UniqueFd mount_namespace_;
  UniqueFd root_directory_;
  UniqueFd parent_stdout_read_end_;
  std::atomic<uint64_t> fork_point_output_bytes_ = 0;
  std::atomic<bool> has_pending_removals_ = false;
  // Held from a fork order until its outcome.
  absl::Mutex order_mutex_;  // Guards no data.
  SharedState<State> state_;
};

}  // namespace flockfork
