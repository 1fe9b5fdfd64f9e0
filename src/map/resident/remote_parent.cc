#include "map/resident/remote_parent.h"

#include <array>
#include <iostream>
#include <numeric>
#include <thread>

#include "client/framing.h"
#include "map/parent/opened_file_check.h"
#include "output/stale_logs.h"

namespace flockfork {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kRestartTimeout = 15s;

std::array<OpenedFile, 2> SplitListing(const OpenedFile& directory) {
  std::array parts{directory, directory};
  parts[0].listing.max_hash = std::midpoint(directory.listing.min_hash, directory.listing.max_hash);
  parts[1].listing.min_hash = parts[0].listing.max_hash + 1;
  for (OpenedFile& part : parts) {
    const auto is_outside = [&part](uint32_t hash) {
      return hash < part.listing.min_hash || hash > part.listing.max_hash;
    };
    std::erase_if(part.listing.hashes, is_outside);
    std::erase_if(part.listing.new_hashes, is_outside);
  }
  return parts;
}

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

absl::Status RemoteParent::CheckOpenedFiles(std::span<const OpenedFile> files) {
  proto::ParentCall call;
  call.set_opened_files(EncodeOpenedFiles(files));
  if (call.opened_files().size() > kMaxAdminRequestBytes / 2 && files.size() > 1) {
    FF_RETURN_IF_ERROR(CheckOpenedFiles(files.first(files.size() / 2)));
    return CheckOpenedFiles(files.subspan(files.size() / 2));
  }
  if (call.opened_files().size() > kMaxAdminRequestBytes / 2 && files[0].is_listed &&
      files[0].listing.hashes.size() + files[0].listing.new_hashes.size() > 1) {
    return CheckOpenedFiles(SplitListing(files[0]));
  }
  const auto error = check_error_.ok() ? CallParent(std::move(call)) : check_error_;
  if (error.ok()) return error->empty() ? absl::OkStatus() : absl::FailedPreconditionError(*error);
  check_error_ = error.status();
  unchecked_files_.insert(unchecked_files_.end(), files.begin(), files.end());
  return absl::OkStatus();
}

absl::Status RemoteParent::FinishFileChecks() {
  // A call needs etcd, and the daemons of both hosts.
  for (int call_count = 0; !unchecked_files_.empty(); ++call_count) {
    if (call_count > 0 && !absl::IsUnavailable(check_error_) &&
        !absl::IsDeadlineExceeded(check_error_))
      break;
    if (call_count == 1) {
      std::cerr << absl::StrCat(
          "flockfork: waiting to compare the tasks' files with the parent's: ",
          check_error_.message(), "\n");
    }
    std::this_thread::sleep_for(kRetryInterval);
    check_error_ = absl::OkStatus();
    FF_RETURN_IF_ERROR(CheckOpenedFiles(std::exchange(unchecked_files_, {})));
  }
  // A job outlives its parent. This host's files are then the only reference.
  const ProcessDescription this_host{.working_directory = working_directory_};
  std::erase_if(unchecked_files_, [&](const OpenedFile& file) {
    return is_in_container_ || file.is_listed ||
           access(this_host.LocateFile(file.path).c_str(), R_OK) != 0;
  });
  return AddContext(CompareWithParentFiles(this_host, /*start_time_ns=*/0, unchecked_files_),
                    "the resident parent has ended, so the submitting host replaces its host");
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
