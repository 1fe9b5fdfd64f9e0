#include "map/resident/resident_parent.h"

#include <absl/strings/str_join.h>
#include <absl/time/clock.h>

#include <iostream>
#include <thread>

#include "base/random.h"
#include "client/parent_limits.h"
#include "client/parent_listener.h"
#include "map/parent/suspended_program.h"
#include "map/record/store_outage.h"
#include "map/resident/captured_files.h"
#include "map/resident/loaded_files.h"
#include "map/resident/program_identity.h"
#include "map/stop_signals.h"
#include "output/cleanup_process.h"
#include "output/stale_logs.h"
#include "process/mounts.h"
#include "protocol/guest_protocol.h"
#include "slurm/default_clone_hosts.h"
#include "storage/credential_source.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// The loaded files that get a checksum before the parent is ready, beyond the size of its memory.
constexpr uint64_t kEagerChecksumBytes = uint64_t{64} << 20;
constexpr uint64_t kExtraChecksumBytes = uint64_t{1} << 30;
constexpr Duration kPollInterval = 50ms;

uint64_t ReadMemoryBytes(pid_t pid) {
  const std::string text = ReadProcFile(pid, "status").value_or("");
  return (ParseNumber(FindField(text, "VmRSS")) + ParseNumber(FindField(text, "VmSwap"))) << 10;
}

std::string FormatCommand(const ResidentParentOptions& options) {
  return absl::StrJoin(options.command, " ");
}

absl::StatusOr<proto::ProgramDescription> DescribeResidentProgram(
    const ResidentParentOptions& options, SuspendedProgram& suspended, LoadedFiles& loaded_files) {
  FF_ASSIGN_OR_RETURN(proto::ProgramDescription program, suspended.WaitForForkPoint());
  program.set_is_resident(true);
  if (std::optional<proto::ProgramIdentity> identity = options.command_identity) {
    FF_RETURN_IF_ERROR(loaded_files.FinishLog(suspended.GetParentPid()));
    AddLoadedFiles(options.command, program, loaded_files, *identity);
    program.set_identity(identity->SerializeAsString());
  }
  if (constexpr size_t kMaxBytes = kMaxParentResponseBytes - 64;
      program.ByteSizeLong() > kMaxBytes) {
    return absl::OutOfRangeError(
        absl::StrFormat("the program's output before its fork point and its merge plan have %d "
                        "bytes; a resident parent's limit is %d MiB",
                        program.ByteSizeLong(), kMaxBytes >> 20));
  }
  return program;
}

absl::Status StoreProgram(const ResidentParentOptions& options, uint64_t parent_id,
                          SuspendedProgram& suspended, proto::ProgramDescription program,
                          const LoadedFiles& loaded_files, StoredParent& stored,
                          const std::stop_token& stop_token) {
  program.set_capture_time_ns(absl::GetCurrentTimeNanos());
  program.set_capture_boot_id(GetBootId());
  const auto data_paths = ListDataPaths(options.command, program.working_directory());
  AddCapturedFiles(data_paths, program);
  proto::ImageCall::Store store;
  for (const std::filesystem::path& path : data_paths) {
    if (std::error_code error; is_directory(path, error)) {
      store.add_data_directories(canonical(path, error));
    }
  }
  // The trailing slash requests only a directory's own names, and no walk below it.
  for (const std::string& path :
       ListWrittenDirectories(loaded_files.GetWrittenPaths(), suspended.GetStartTime())) {
    store.add_data_directories(path + "/");
  }
  FF_ASSIGN_OR_RETURN(*store.mutable_capture_id(), suspended.CaptureProgram());
  store.set_command(FormatRecordedCommand(options.command));
  store.set_parent_id(parent_id);
  store.set_replaces_parent(options.replaces_parent);
  store.set_default_clone_hosts(options.clone_hosts);
  if (options.clone_hosts.empty()) {
    VisitDefaultCloneHosts([&](auto part) { store.mutable_default_clone_hosts()->append(part); });
  }
  return stored.StoreImage(options.name, store, program.SerializeAsString(), stop_token);
}

class ResidentParent : public std::enable_shared_from_this<ResidentParent> {
 public:
  ResidentParent(const ResidentParentOptions& options, ExpandedCommand command)
      : options_(options),
        program_(std::make_shared<SuspendedProgram>(std::move(command), options.profile_options,
                                                    /*may_collect_files=*/true)) {}

  absl::Status ServeJobs(const CommandExecutor& execute) {
    FF_ASSIGN_OR_RETURN(const bool holds_name, ClaimName());
    FF_RETURN_IF_ERROR(loaded_files_.StartLog(/*is_for_stored_image=*/options_.is_detached));
    BlockStopSignals();
    FF_RETURN_IF_ERROR(program_->StartProgram(execute));
    std::thread([parent = shared_from_this()] {
      WaitForStopSignal();
      parent->state_.RecordError(absl::CancelledError("`flockfork serve` was stopped"));
    }).detach();
    std::jthread loader([this](const std::stop_token& stop_token) {
      state_.RecordError(options_.is_detached ? DetachProgram(stop_token)
                                              : LoadProgram(stop_token));
    });
    std::jthread server([this, holds_name](const std::stop_token& stop_token) {
      if (!holds_name) return;
      const absl::Status status =
          listener_.ServeCalls(std::bind_front(&ResidentParent::HandleCall, this), stop_token);
      // The name passes to the stored image, and a failure of that is the loader's.
      if (!options_.is_detached) state_.RecordError(status);
    });

    absl::Status status;
    while (status.ok()) {
      state_.RecordError(program_->CheckParent());
      status = state_.WaitUntil([](const State&) { return false; }, Clock::now() + kPollInterval)
                   .status();
    }
    server = {};  // Frees the name, and waits for the forks in progress.
    program_->KillProgram();
    loader = {};
    if (is_stored_) {
      program_->WaitForExit();
      std::cout << "ready" << std::endl;
    }
    return (options_.is_detached ? is_stored_ : absl::IsCancelled(status)) ? absl::OkStatus()
                                                                           : status;
  }

 private:
  struct State {
    absl::Status error;
    std::optional<std::string> description;  // A ProgramDescription, from the fork point on.
  };

  // Returns false if the detached parent that has the name serves the jobs meanwhile.
  absl::StatusOr<bool> ClaimName() {
    if (options_.replaces_parent) {
      FF_ASSIGN_OR_RETURN(const auto parents,
                          AdminClient({options_.admin_socket_path}).ListParents());
      const auto is_replaced = [this](const proto::ParentRecord& record) {
        return record.owner_uid() == geteuid() && record.name() == options_.name &&
               !record.image_id().empty();
      };
      if (std::ranges::any_of(parents, is_replaced, &proto::ParentStatus::record)) return false;
    }
    FF_RETURN_IF_ERROR(listener_.ClaimName());
    return true;
  }

  absl::Status DetachProgram(const std::stop_token& stop_token) {
    StoredParent stored(options_.admin_socket_path);
    FF_ASSIGN_OR_RETURN(const auto description,
                        DescribeResidentProgram(options_, *program_, loaded_files_));
    FF_RETURN_IF_ERROR(StoreProgram(options_, listener_.GetParentId(), *program_, description,
                                    loaded_files_, stored, stop_token));
    is_stored_ = true;
    return absl::CancelledError("the resident parent has been detached");
  }

  absl::Status LoadProgram(const std::stop_token& stop_token) {
    FF_ASSIGN_OR_RETURN(proto::ProgramDescription program,
                        DescribeResidentProgram(options_, *program_, loaded_files_));
    const uint64_t memory_bytes = ReadMemoryBytes(program_->GetParentPid());
    std::jthread checksum_thread(
        [&] { loaded_files_.ComputeChecksums(kEagerChecksumBytes + memory_bytes, stop_token); });
    // After any other error, such as a restart of the daemon, the first job captures the program.
    if (absl::Status status = program_->CaptureProgram().status(); absl::IsUnimplemented(status)) {
      return status;
    }
    checksum_thread.join();
    program.set_program_hash(std::hash<std::string>()(absl::StrCat(
        FormatCommand(options_), program.SerializeAsString(), loaded_files_.DescribeFiles())));
    program.set_parent_id(parent_id_);
    state_.UpdateValue([&](State& state) { state.description = program.SerializeAsString(); });
    listener_.AnnounceProcess(program_->GetParentPid(), memory_bytes);
    std::cout << "ready" << std::endl;
    // The program has not read all of a file that is much larger than its memory.
    loaded_files_.ComputeChecksums(kExtraChecksumBytes + 2 * memory_bytes, stop_token);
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
    order.parameters.attributes.flags |=
        guest_protocol::kIgnoreDrain | guest_protocol::kRetainImage;
    return program_->ForkProgram(order);
  }

  const uint64_t parent_id_ = GenerateRandom<uint64_t>() | 1;  // Never 0.
  const ResidentParentOptions options_;
  ParentListener listener_{options_.admin_socket_path, options_.name, FormatCommand(options_)};
  LoadedFiles loaded_files_;
  const std::shared_ptr<SuspendedProgram> program_;
  SharedState<State> state_;
  bool is_stored_ = false;  // Set by the loader thread.
};

}  // namespace

absl::Status ServeResidentParent(const ResidentParentOptions& options,
                                 const CommandExecutor& execute) {
  FF_CHECK(options.command_identity.has_value());
  FF_ASSIGN_OR_RETURN(ExpandedCommand command,
                      ExpandResidentCommand(options.command, options.profile_options));
  if (options.is_detached) RemoveCredentialVariables();
  StartCleanupProcess();
  return std::make_shared<ResidentParent>(options, std::move(command))->ServeJobs(execute);
}

absl::StatusOr<std::shared_ptr<RemoteParent>> StoreProgramImage(
    const ResidentParentOptions& options, const CommandExecutor& execute, Duration queue_timeout) {
  FF_ASSIGN_OR_RETURN(ExpandedCommand command,
                      ExpandResidentCommand(options.command, options.profile_options));
  const auto program =
      std::make_shared<SuspendedProgram>(std::move(command), options.profile_options,
                                         /*may_collect_files=*/true);
  RemoveCredentialVariables();
  LoadedFiles loaded_files;
  if (options.command_identity.has_value()) {
    FF_RETURN_IF_ERROR(loaded_files.StartLog(/*is_for_stored_image=*/true));
  }
  FF_RETURN_IF_ERROR(program->StartProgram(execute));
  auto parent = std::make_shared<RemoteParent>(options.admin_socket_path, options.name);
  const absl::StatusOr<proto::ProgramDescription> description =
      DescribeResidentProgram(options, *program, loaded_files);
  const auto store_program = [&] {
    return StoreProgram(options, /*parent_id=*/0, *program, *description, loaded_files,
                        parent->GetStoredParent(),
                        /*stop_token=*/{});
  };
  const absl::Status status = description.ok()
                                  ? StoreOutageRetry(queue_timeout).RunCall(store_program)
                                  : description.status();
  program->KillProgram();
  FF_RETURN_IF_ERROR(status);
  return parent;
}

}  // namespace flockfork
