#include "map/resident/resident_parent.h"

#include <absl/strings/str_join.h>

#include <iostream>
#include <thread>

#include "base/random.h"
#include "client/parent_limits.h"
#include "client/parent_listener.h"
#include "map/parent/suspended_program.h"
#include "map/resident/loaded_files.h"
#include "map/stop_signals.h"
#include "output/cleanup_process.h"
#include "output/stale_logs.h"
#include "protocol/guest_protocol.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kPollInterval = 50ms;

uint64_t ReadMemoryBytes(pid_t pid) {
  const std::string text = ReadProcFile(pid, "status").value_or("");
  return (ParseNumber(FindField(text, "VmRSS")) + ParseNumber(FindField(text, "VmSwap"))) << 10;
}

class ResidentParent : public std::enable_shared_from_this<ResidentParent> {
 public:
  ResidentParent(const ResidentParentOptions& options, ExpandedCommand command)
      : listener_(options.admin_socket_path, options.name, absl::StrJoin(options.command, " ")),
        program_(std::make_shared<SuspendedProgram>(std::move(command), options.profile_options,
                                                    /*may_collect_files=*/true)) {}

  absl::Status ServeJobs(const CommandExecutor& execute) {
    FF_RETURN_IF_ERROR(listener_.ClaimName());
    FF_RETURN_IF_ERROR(loaded_files_.StartLog());
    BlockStopSignals();
    FF_RETURN_IF_ERROR(program_->StartProgram(execute));
    std::thread([parent = shared_from_this()] {
      WaitForStopSignal();
      parent->state_.RecordError(absl::CancelledError("`flockfork serve` was stopped"));
    }).detach();
    const std::jthread loader([this] { state_.RecordError(LoadProgram()); });
    std::jthread server([this](const std::stop_token& stop_token) {
      state_.RecordError(
          listener_.ServeCalls(std::bind_front(&ResidentParent::HandleCall, this), stop_token));
    });

    absl::Status status;
    while (status.ok()) {
      state_.RecordError(program_->CheckParent());
      status = state_.WaitUntil([](const State&) { return false; }, Clock::now() + kPollInterval)
                   .status();
    }
    server = {};  // Frees the name, and waits for the forks in progress.
    program_->KillProgram();
    return absl::IsCancelled(status) ? absl::OkStatus() : status;
  }

 private:
  struct State {
    absl::Status error;
    std::optional<std::string> description;  // A ProgramDescription, from the fork point on.
  };

  absl::Status LoadProgram() {
    FF_ASSIGN_OR_RETURN(proto::ProgramDescription program, program_->WaitForForkPoint());
    program.set_is_resident(true);
    program.set_parent_id(parent_id_);
    if (constexpr size_t kMaxBytes = kMaxParentResponseBytes - 64;
        program.ByteSizeLong() > kMaxBytes) {
      return absl::OutOfRangeError(
          absl::StrFormat("the program's output before its fork point and its merge plan have %d "
                          "bytes; a resident parent's limit is %d MiB",
                          program.ByteSizeLong(), kMaxBytes >> 20));
    }
    FF_RETURN_IF_ERROR(loaded_files_.FinishLog(program_->GetParentPid()));
    state_.UpdateValue([&](State& state) { state.description = program.SerializeAsString(); });
    listener_.AnnounceProcess(program_->GetParentPid(), ReadMemoryBytes(program_->GetParentPid()));
    std::cout << "ready" << std::endl;
    return absl::OkStatus();
  }

  absl::StatusOr<std::string> HandleCall(const std::string& payload,
                                         const std::stop_token& stop_token) {
    proto::ParentCall call;
    if (!call.ParseFromString(payload) || call.version() != map_protocol::kVersion) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "this command has protocol version %d, but the resident parent has %d; restart "
          "`flockfork serve`",
          call.version(), map_protocol::kVersion));
    }
    if (call.parent_id() != 0 && call.parent_id() != parent_id_) {
      return absl::NotFoundError(
          "the job's resident parent has ended, and another `flockfork serve` has its name");
    }
    if (const auto& paths = call.log_file_paths(); !paths.empty()) {
      return std::string(
          RenameStaleLogFiles(program_->GetParentPid(), {paths.begin(), paths.end()}).message());
    }
    for (bool is_ready = false; !is_ready;) {
      if (stop_token.stop_requested()) return absl::CancelledError("the caller has ended");
      FF_ASSIGN_OR_RETURN(is_ready,
                          state_.WaitUntil(&State::description, Clock::now() + kPollInterval));
    }
    if (call.fork_command().empty()) return *state_.ReadValue(&State::description);
    FF_RETURN_IF_ERROR(loaded_files_.CheckFilesAreUnchanged());
    map_protocol::ForkCommand order;
    order.clone_hosts = call.fork_command().substr(call.fork_command().copy(
        reinterpret_cast<char*>(&order.parameters), sizeof order.parameters));
    // Unlike a job with a program of its own, this one can outlive the parent's host.
    order.parameters.attributes.flags &= ~FF_FORK_NO_STANDBY;
    order.parameters.attributes.flags |= guest_protocol::kIgnoreDrain;
    return program_->ForkProgram(order);
  }

  const uint64_t parent_id_ = GenerateRandom<uint64_t>() | 1;  // Never 0.
  ParentListener listener_;
  LoadedFiles loaded_files_;
  const std::shared_ptr<SuspendedProgram> program_;
  SharedState<State> state_;
};

}  // namespace

absl::Status ServeResidentParent(const ResidentParentOptions& options,
                                 const CommandExecutor& execute) {
  FF_ASSIGN_OR_RETURN(ExpandedCommand command,
                      ExpandResidentCommand(options.command, options.profile_options));
  StartCleanupProcess();
  return std::make_shared<ResidentParent>(options, std::move(command))->ServeJobs(execute);
}

}  // namespace flockfork
