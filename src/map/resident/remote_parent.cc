#include "map/resident/remote_parent.h"

#include <iostream>
#include <thread>

#include "client/framing.h"
#include "output/stale_logs.h"

namespace flockfork {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kRestartTimeout = 15s;

}  // namespace

absl::StatusOr<proto::ProgramDescription> RemoteParent::WaitForForkPoint() {
  const TimePoint start_time = Clock::now();
  absl::StatusOr<std::string> result = CallParent({});
  // A call that has been waiting for the index fails if one of the two daemons restarts.
  const bool has_waited = Clock::now() - start_time > kRetryInterval;
  for (const TimePoint deadline = Clock::now() + kRestartTimeout;
       has_waited && absl::IsUnavailable(result.status()) && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kRetryInterval);
    result = CallParent({});
  }
  FF_ASSIGN_OR_RETURN(const std::string response, std::move(result));
  proto::ProgramDescription program;
  if (!program.ParseFromString(response)) {
    return absl::DataLossError("the description of the resident parent " + name_ + " is malformed");
  }
  working_directory_ = program.working_directory();
  parent_id_ = program.parent_id();
  is_in_container_ = program.is_in_container();
  return program;
}

absl::StatusOr<std::string> RemoteParent::ForkProgram(const map_protocol::ForkCommand& order) {
  proto::ParentCall call;
  call.set_fork_command(&order.parameters, sizeof order.parameters);
  call.mutable_fork_command()->append(order.clone_hosts);
  return CallParent(std::move(call));
}

absl::StatusOr<std::string> RemoteParent::FinishProgram(const SideEffects& effects) {
  std::cerr << effects.log_text;
  if (effects.log_file_paths.empty()) return "";
  proto::ParentCall call;
  for (const std::string& path : effects.log_file_paths) {
    call.add_log_file_paths((working_directory_ / path).native());
  }
  const absl::StatusOr<std::string> rename_error = CallParent(call);
  if (!rename_error.ok() && is_in_container_) {
    std::cerr
        << "flockfork: stale log files are not renamed, since only the parent's container can "
           "resolve their paths: "
        << rename_error.status().message() << '\n';
  } else if (!rename_error.ok()) {  // A job outlives its parent. The hosts can share the directory.
    std::cerr << "flockfork: stale log files are renamed only on this host: "
              << rename_error.status().message() << '\n';
    const auto& paths = call.log_file_paths();
    FF_RETURN_IF_ERROR(RenameStaleLogFiles(getpid(), {paths.begin(), paths.end()}));
  } else if (!rename_error->empty()) {
    return absl::FailedPreconditionError(*rename_error);
  }
  return "";
}

absl::StatusOr<std::string> RemoteParent::CallParent(proto::ParentCall call) const {
  call.set_version(map_protocol::kVersion);
  call.set_parent_id(parent_id_);
  return client_.CallParent(name_, call.SerializeAsString());
}

}  // namespace flockfork
