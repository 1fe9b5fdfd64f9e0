#include "map/resident/remote_parent.h"

#include <array>
#include <iostream>
#include <numeric>

#include "admin/framing.h"
#include "map/output/stale_logs.h"

namespace flockfork {
namespace {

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
  FF_ASSIGN_OR_RETURN(const std::string response, CallParent({}));
  proto::ProgramDescription program;
  if (!program.ParseFromString(response)) {
    return absl::DataLossError("the description of the resident parent " + name_ + " is malformed");
  }
  working_directory_ = program.working_directory();
  parent_id_ = program.parent_id();
  is_in_container_ = program.is_in_container();
  return program;
}

absl::StatusOr<std::string> RemoteParent::ForkProgram(const map_protocol::ForkOrder& order) {
  proto::ParentCall call;
  call.set_fork_order(&order.parameters, sizeof order.parameters);
  call.mutable_fork_order()->append(order.clone_hosts);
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
  const std::string error = CallParent(std::move(call)).value_or("");  // A job outlives its parent.
  return error.empty() ? absl::OkStatus() : absl::FailedPreconditionError(error);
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
