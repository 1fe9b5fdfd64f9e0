#include "map/resident/remote_parent.h"

#include <iostream>
#include <thread>

#include "client/framing.h"
#include "guest/cluster_handle.h"
#include "map/job/direct_access.h"
#include "output/stale_logs.h"

namespace flockfork {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kRestartTimeout = 15s;

absl::StatusOr<proto::ProgramDescription> ParseDescription(
    const absl::StatusOr<std::string>& bytes) {
  FF_RETURN_IF_ERROR(bytes.status());
  proto::ProgramDescription program;
  if (program.ParseFromString(*bytes)) return program;
  return absl::DataLossError("the description of the resident parent is malformed");
}

}  // namespace

absl::StatusOr<proto::ProgramDescription> RemoteParent::WaitForForkPoint() {
  const TimePoint start_time = Clock::now();
  absl::StatusOr<proto::ProgramDescription> result = FetchDescription();
  // A call that has been waiting for the index fails if one of the two daemons restarts.
  const bool has_waited = Clock::now() - start_time > kRetryInterval;
  for (const TimePoint deadline = Clock::now() + kRestartTimeout;
       has_waited && absl::IsUnavailable(result.status()) && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kRetryInterval);
    result = FetchDescription();
  }
  FF_ASSIGN_OR_RETURN(proto::ProgramDescription program, std::move(result));
  working_directory_ = program.working_directory();
  parent_id_ = program.parent_id();
  program_hash_ = program.program_hash();
  is_in_container_ = program.is_in_container();
  return program;
}

absl::StatusOr<std::string> RemoteParent::ForkProgram(const map_protocol::ForkCommand& order) {
  map_protocol::ForkParameters parameters = order.parameters;
  // Unlike a job with a program of its own, this one can outlive the parent's host.
  parameters.attributes.flags &= ~FF_FORK_NO_STANDBY;
  parameters.attributes.flags |= FF_FORK_INITIAL_CLONE_COUNT;
  if (!GetImageId().empty()) return stored_.LaunchImage({parameters, order.clone_hosts});
  proto::ParentCall call;
  call.set_fork_command(&parameters, sizeof parameters);
  call.mutable_fork_command()->append(order.clone_hosts);
  absl::StatusOr<std::string> fork_id = CallParent(call, parent_id_);
  if (absl::IsNotFound(fork_id.status()) && AdoptSuccessor())
    fork_id = CallParent(call, parent_id_);
  const absl::MutexLock lock(&mutex_);
  if (fork_id.ok()) fork_ids_.push_back(*fork_id);
  return fork_id;
}

absl::StatusOr<std::string> RemoteParent::FinishProgram(const SideEffects& effects) {
  std::cerr << effects.log_text;
  if (effects.log_file_paths.empty()) return "";
  proto::ParentCall call;
  for (const std::string& path : effects.log_file_paths) {
    const std::string absolute_path = working_directory_ / path;
    // The own files of a detached controller's host have nothing to do with its job.
    if (name_.empty() &&
        !CheckDetachedOutput(absolute_path, client_, guest::GetLocalSocketPath()).ok()) {
      continue;
    }
    call.add_log_file_paths(absolute_path);
  }
  const auto& paths = call.log_file_paths();
  const auto rename_on_this_host = [&] {
    return RenameStaleLogFiles(getpid(), {paths.begin(), paths.end()});
  };
  if (!GetImageId().empty()) {
    if (!is_in_container_) FF_RETURN_IF_ERROR(rename_on_this_host());
    return "";
  }
  const absl::StatusOr<std::string> rename_error = CallParent(call, parent_id_);
  if (!rename_error.ok() && is_in_container_) {
    std::cerr
        << "flockfork: stale log files are not renamed, since only the parent's container can "
           "resolve their paths: "
        << rename_error.status().message() << '\n';
  } else if (!rename_error.ok()) {  // A job outlives its parent. The hosts can share the directory.
    std::cerr << "flockfork: stale log files are renamed only on this host: "
              << rename_error.status().message() << '\n';
    FF_RETURN_IF_ERROR(rename_on_this_host());
  } else if (!rename_error->empty()) {
    return absl::FailedPreconditionError(*rename_error);
  }
  return "";
}

absl::StatusOr<proto::ProgramDescription> RemoteParent::FetchDescription() {
  absl::StatusOr<std::string> response;
  // `flockfork serve --detach` holds its name like an attached parent until the image is stored.
  for (const bool may_be_attached : {true, false}) {
    FF_ASSIGN_OR_RETURN(const std::optional<std::string> description, stored_.PinImage(name_));
    if (description.has_value()) return ParseDescription(*description);
    if (may_be_attached) response = CallParent({}, /*parent_id=*/0);
    if (response.ok()) break;
  }
  return ParseDescription(response);
}

// An equal hash does not prove equal memory, so the outputs of two parents are never combined.
bool RemoteParent::AdoptSuccessor() {
  const auto successor = ParseDescription(CallParent({}, /*parent_id=*/0));
  const auto is_aborted = [this](const std::string& fork_id) {
    const auto fork = client_.InspectFork(fork_id);
    return fork.ok() && fork->record().phase() == proto::ForkRecord::ABORTED;
  };
  const absl::MutexLock lock(&mutex_);
  if (!successor.ok() || successor->program_hash() != program_hash_ ||
      !std::ranges::all_of(fork_ids_, is_aborted)) {
    return false;
  }
  parent_id_ = successor->parent_id();
  return true;
}

absl::StatusOr<std::string> RemoteParent::CallParent(proto::ParentCall call,
                                                     uint64_t parent_id) const {
  call.set_version(map_protocol::kVersion);
  call.set_parent_id(parent_id);
  return client_.CallParent(name_, call.SerializeAsString());
}

}  // namespace flockfork
