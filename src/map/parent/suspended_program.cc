#include "map/parent/suspended_program.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <iostream>
#include <thread>

#include "base/fd_wait.h"
#include "base/peer_identity.h"
#include "base/socket_io.h"
#include "map/parent/input_bypass.h"
#include "map/parent/program_inspection.h"
#include "map/parent/segment_cleanup.h"
#include "output/stale_logs.h"
#include "protocol/guest_protocol.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Order;

// ff_fork outlasts its timeout while its outcome is unknown, for ever if the daemon stays down.
constexpr Duration kForkOutcomeTimeout = 10s;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kBypassCheckInterval = 1s;
// A capture copies shared memory, and mapped files of network file systems.
constexpr uint32_t kCaptureTimeoutMs = 600'000;

std::string ExplainEarlyExit(int wait_status, const ExpandedCommand& command) {
  if (wait_status == 0) {
    return absl::StrCat("; it must read the path that replaces {} (see --fork-at and --fork-in); ",
                        kInputBypassCause);
  }
  const auto input = std::ranges::find_if(command.inputs, &ShimInput::is_substitute);
  if (input == command.inputs.end()) return "";
  return absl::StrCat("; if it has not found ", input->argument, ": ", kInputBypassCause);
}

}  // namespace

absl::Status SuspendedProgram::StartProgram(const CommandExecutor& execute) {
  FF_RETURN_IF_ERROR(socket_.CreateSocket());
  FF_RETURN_IF_ERROR(
      process_.Start(command_.arguments, {command_.inputs, socket_.GetPath()}, execute));
  for (const auto method : {&SuspendedProgram::ServeRequests, &SuspendedProgram::WatchProgram}) {
    std::thread([program = shared_from_this(), method] {
      program->state_.RecordError(std::invoke(method, *program));
    }).detach();
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ProgramDescription> SuspendedProgram::WaitForForkPoint() {
  InputBypassDetector detector(command_, profile_options_);
  while (!WaitForParent(Clock::now() + kBypassCheckInterval).ok()) {
    FF_RETURN_IF_ERROR(CheckParent());
    FF_RETURN_IF_ERROR(detector.CheckProcesses(process_.GetPid()));
  }
  parent_ = DescribeProcess(GetParentPid(), command_.inputs);
  if (parent_.container_pid != 0 && !HasWrapper()) {  // The job can outlive such a parent.
    FF_ASSIGN_OR_RETURN(mount_namespace_, OpenProcFile(GetParentPid(), "ns/mnt", O_RDONLY));
    FF_ASSIGN_OR_RETURN(root_directory_, OpenProcFile(GetParentPid(), "root", O_PATH));
    parent_.root_fd = root_directory_.Get();
  }
  FF_ASSIGN_OR_RETURN(
      proto::ProgramDescription program,
      DescribeProgram(GetParentPid(), parent_, command_, profile_options_, merge_planner_));
  FF_ASSIGN_OR_RETURN(*program.mutable_output(), process_.ReadOutput(0));
  program.set_has_wrapper(HasWrapper());
  fork_point_output_bytes_ = program.output().size();
  return program;
}

absl::StatusOr<std::string> SuspendedProgram::ForkProgram(const map_protocol::ForkCommand& order) {
  const absl::MutexLock lock(&order_mutex_);
  const TimePoint deadline = Clock::now() +
                             std::chrono::milliseconds(order.parameters.options.timeout_ms) +
                             kForkOutcomeTimeout;
  FF_RETURN_IF_ERROR(WaitForParent(deadline));  // An earlier order may have timed out.
  SendOrder({.kind = Order::Kind::kFork, .fork = order.parameters}, order.clone_hosts);
  FF_RETURN_IF_ERROR(WaitForParent(deadline));
  const map_protocol::Request outcome = state_.ReadValue(&State::order_outcome);
  if (outcome.error_number == 0) return outcome.GetText();
  const bool is_refusal = outcome.error_number == ENOEXEC || outcome.error_number == ENOTSUP;
  return absl::Status(is_refusal ? absl::StatusCode::kUnimplemented : absl::StatusCode::kUnknown,
                      "cannot fork: " + outcome.GetText());
}

absl::StatusOr<std::string> SuspendedProgram::CaptureProgram() {
  map_protocol::ForkCommand order;
  order.parameters.options = {.clone_count = 1, .timeout_ms = kCaptureTimeoutMs};
  order.parameters.attributes.flags = guest_protocol::kCaptureOnly;
  return ForkProgram(order);
}

absl::Status SuspendedProgram::CheckProgram() {
  return HasWrapper() ? CheckParent() : state_.ReadValue(&State::error);
}

absl::StatusOr<std::string> SuspendedProgram::FinishProgram(const SideEffects& effects) {
  const bool has_parent = CheckParent().ok();
  if (!has_parent) std::cerr << effects.log_text;
  FF_RETURN_IF_ERROR(has_parent ? ApplySideEffects(effects) : CheckProgram());
  const auto is_file = [](const Removal& removal) { return !removal.path.empty(); };
  // A background process can add output once the program has exited, as a wrapper can.
  has_pending_removals_ = has_parent && !HasWrapper() &&
                          std::ranges::any_of(effects.removals, is_file) &&
                          !process_.HasBackgroundWriter();
  if (has_pending_removals_) {  // The parent deletes the files at its exit.
    FF_ASSIGN_OR_RETURN(std::string output, process_.ReadOutput(fork_point_output_bytes_));
    fork_point_output_bytes_ += output.size();
    return output;
  }
  return ReleaseParent(HasWrapper() && !effects.has_match ? Order::Kind::kExitWithoutMatch
                                                          : Order::Kind::kExit);
}

absl::Status SuspendedProgram::ApplyRemovals() {
  if (!has_pending_removals_) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::string output, ReleaseParent(Order::Kind::kExit));
  if (output.empty()) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "it lacks %d bytes that a background process wrote at the program's exit", output.size()));
}

absl::StatusOr<std::string> SuspendedProgram::ReleaseParent(Order::Kind exit_kind) {
  state_.UpdateValue([](State& state) { state.is_parent_released = true; });
  SendOrder({.kind = exit_kind});
  // A wrapper script continues after the parent exits, and can still write or fail.
  FF_RETURN_IF_ERROR(state_.WaitUntil(&State::wait_status).status());
  FF_RETURN_IF_ERROR(process_.WaitForOutputEnd());
  FF_RETURN_IF_ERROR(state_.ReadValue(&State::error));
  socket_.RemoveSocket();
  process_.ReleaseProcesses();
  return process_.ReadOutput(fork_point_output_bytes_);
}

void SuspendedProgram::KillProgram() {
  process_.KillProcesses();
  socket_.RemoveSocket();
  // The killed program cannot run its cleanup, and a segment may be only partly loaded.
  RemoveCreatedSegments(state_.ReadValue(&State::program_pids), start_time_);
}

absl::Status SuspendedProgram::CheckParent() const {
  FF_RETURN_IF_ERROR(process_.CheckOutputSize());
  return state_.ReadValue([this](const State& state) {
    if (!state.error.ok() || state.is_parent_released) return state.error;
    if (state.wait_status.has_value()) {
      return absl::UnavailableError(
          absl::StrCat("the parent process was lost: ", command_.arguments[0], " ",
                       DescribeWaitStatus(*state.wait_status)));
    }
    const bool has_exited = state.IsParentWaiting() &&
                            WaitForFdEvents(state.parent_connection.Get(), POLLIN, Clock::now());
    return has_exited ? absl::UnavailableError("the parent process was lost") : absl::OkStatus();
  });
}

absl::Status SuspendedProgram::ServeRequests() {
  while (true) {
    FF_ASSIGN_OR_RETURN(UniqueFd connection, socket_.AcceptConnection());
    // The caller learns of a refusal when the connection closes, which must follow its record.
    if (const absl::Status status = ServeConnection(connection); !status.ok()) FailProgram(status);
  }
}

void SuspendedProgram::FailProgram(const absl::Status& error) {
  state_.RecordError(error);
  process_.KillProcesses();  // Otherwise a wrapper would continue, as if its program had finished.
}

absl::Status SuspendedProgram::ServeConnection(UniqueFd& connection) {
  map_protocol::Request request;
  UniqueFd attached_fd;
  if (ReceiveAll(connection.Get(), &request, sizeof request, &attached_fd) != 0) {
    return absl::OkStatus();
  }
  if (request.version != map_protocol::kVersion) {
    return absl::FailedPreconditionError(
        absl::StrFormat("libflockfork_map.so has protocol version %d, but flockfork has %d",
                        request.version, map_protocol::kVersion));
  }
  FF_ASSIGN_OR_RETURN(const PeerIdentity peer, GetPeerIdentity(connection.Get()));
  // The segment of a script's other tool is not the aligner's index.
  if (request.operation != Operation::kAnnounceSegment ||
      HasSplitSafeCommands(DescribeProcess(peer.pid, /*inputs=*/{}), profile_options_)) {
    state_.UpdateValue([&peer](State& state) { state.program_pids.insert(peer.pid); });
  }
  std::string payload;
  switch (request.operation) {
    case Operation::kGetPolicy:
    case Operation::kGetPolicyAtOpen: {
      const bool opens_input = request.operation == Operation::kGetPolicyAtOpen;
      FF_ASSIGN_OR_RETURN(
          payload,
          SelectEncodedPolicy(peer.pid, opens_input, command_, profile_options_, merge_planner_,
                              std::filesystem::path(socket_.GetPath()).parent_path()));
      break;
    }
    case Operation::kAnnounceSegment:
      break;
    case Operation::kAnnounceFork:
      FF_RETURN_IF_ERROR(RecordForkPoint(peer.pid, std::move(attached_fd)));
      break;
    case Operation::kGetOrder:
      state_.UpdateValue([&](State& state) {
        state.parent_connection = std::move(connection);
        state.order_outcome = request;
      });
      return absl::OkStatus();
    case Operation::kReportFailure:
      FailProgram(absl::UnknownError(request.GetText()));
  }
  map_protocol::SendReply(connection.Get(), payload);
  return absl::OkStatus();
}

absl::Status SuspendedProgram::RecordForkPoint(pid_t pid, UniqueFd stdout_read_end) {
  if (GetParentPid() != 0) {
    return absl::FailedPreconditionError(
        "a second process of the command uses the input, but only one can be forked; select it "
        "with --fork-in NAME");
  }
  const std::vector<pid_t> lineage = ListLineage(pid);
  for (const pid_t ancestor_pid : std::span(lineage).subspan(1)) {
    // The ancestors of an orphan are not the command's.
    if (lineage[0] == getpid() && ancestor_pid != process_.GetPid() &&
        getpgid(ancestor_pid) == ancestor_pid) {
      FF_RETURN_IF_ERROR(process_.AddProcessGroup(ancestor_pid));
    }
  }
  parent_stdout_read_end_ = std::move(stdout_read_end);
  state_.UpdateValue([pid](State& state) { state.parent_pid = pid; });
  return absl::OkStatus();
}

absl::Status SuspendedProgram::WatchProgram() {
  const int wait_status = process_.WaitForExit();
  const std::string outcome =
      absl::StrCat(command_.arguments[0], " ", DescribeWaitStatus(wait_status));
  state_.UpdateValue([&](State& state) {
    state.wait_status = wait_status;
    if (state.parent_pid == 0) {
      state.error.Update(absl::FailedPreconditionError(absl::StrCat(
          outcome, " before it reached its fork point", ExplainEarlyExit(wait_status, command_))));
    } else if (state.is_parent_released && wait_status != 0) {
      state.error.Update(absl::UnknownError(outcome + " after the clones had finished"));
    }
  });
  return absl::OkStatus();
}

absl::Status SuspendedProgram::WaitForParent(TimePoint deadline) const {
  while (Clock::now() < deadline) {
    FF_ASSIGN_OR_RETURN(const bool is_waiting,
                        state_.WaitUntil(&State::IsParentWaiting, Clock::now() + kPollInterval));
    if (is_waiting) return absl::OkStatus();
    FF_RETURN_IF_ERROR(CheckParent());
  }
  return absl::UnavailableError(
      "the fork has no outcome: the parent's flockforkd or etcd stopped answering; run "
      "`flockfork doctor`");
}

void SuspendedProgram::SendOrder(const Order& order, const std::string& text) {
  const UniqueFd connection =
      state_.UpdateValue([](State& state) { return std::move(state.parent_connection); });
  map_protocol::SendReply(connection.Get(),
                          std::string(reinterpret_cast<const char*>(&order), sizeof order) + text);
}

absl::Status SuspendedProgram::ApplySideEffects(const SideEffects& effects) {
  FF_RETURN_IF_ERROR(RenameStaleLogFiles(GetParentPid(), effects.log_file_paths));
  if (!effects.log_text.empty()) {  // A script can have redirected standard error.
    SendOrder({.kind = Order::Kind::kWriteLog}, effects.log_text);
    FF_RETURN_IF_ERROR(WaitForParent(TimePoint::max()));
  }
  for (const Removal& removal : effects.removals) {
    const Order::Kind kind =
        removal.path.empty() ? Order::Kind::kRemoveSharedSegment : Order::Kind::kRemoveFile;
    SendOrder({.kind = kind, .removal_id = removal.id}, removal.path);
    FF_RETURN_IF_ERROR(WaitForParent(TimePoint::max()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
