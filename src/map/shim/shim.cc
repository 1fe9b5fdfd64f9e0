#include "map/shim/shim.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "base/standard_descriptors.h"
#include "base/text_file.h"
#include "map/executable_file.h"
#include "map/shim/deferred_removals.h"
#include "map/shim/index_id.h"
#include "map/shim/inherited_files.h"
#include "map/shim/inherited_heap.h"
#include "map/shim/launcher_descriptors.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/merged_file_guard.h"
#include "map/shim/output_guard.h"
#include "map/shim/pipe_guard.h"
#include "map/shim/process_restart.h"
#include "map/shim/read_counter.h"
#include "map/shim/runtime/clone_marker.h"
#include "map/shim/runtime/private_heap.h"
#include "map/shim/runtime/python_names.h"
#include "map/shim/runtime/unwinder.h"
#include "map/shim/sandbox_check.h"
#include "map/shim/shared_segments.h"
#include "map/shim/substitute_guard.h"
#include "map/shim/suspended_parent.h"
#include "map/shim/worker_execution.h"
#include "map/shim/writable_files.h"
#include "protocol/map/control_protocol.h"
#include "protocol/map/substitute_errors.h"
#include "protocol/view_inode.h"
#include "system/init_process.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

absl::StatusOr<UniqueFd> DuplicateDescriptor(int source_fd) {
  UniqueFd fd(fcntl(source_fd, F_DUPFD_CLOEXEC, 0));
  if (!fd.IsValid()) return MakeErrnoError("cannot duplicate descriptor %d", source_fd);
  return fd;
}

struct NoMatchReport {
  int exit_status;
  pid_t task_pid;
  WorkerChannel& channel;
};

// glibc permits exit(3) in an exit handler, and then runs the remaining handlers.
void ReportNoMatch(int exit_status, void* argument) {
  const NoMatchReport& report = *static_cast<NoMatchReport*>(argument);
  if (exit_status != 0 && exit_status == report.exit_status && getpid() == report.task_pid &&
      report.channel.ReportNoMatch().ok()) {
    std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe)
  }
}

void CheckReadCounterAtExit(int exit_status, void* channel) {
  const absl::Status status = CheckReadCounter();
  if (exit_status == 0 && !status.ok())
    static_cast<WorkerChannel*>(channel)->ReportFailureAndExit(status);
}

}  // namespace

Shim::Shim(ShimConfig config) : config_(std::move(config)), clone_pid_(FindClonePid().value_or(0)) {
  const std::string command_line = ReadTextFile("/proc/self/cmdline").value_or("");
  has_input_argument_ = std::ranges::any_of(config_.inputs, [&](const ShimInput& input) {
    return absl::StrContains(command_line, input.argument);
  });
  was_stdout_redirected_at_start_ = IsStdoutRedirected();
  if (clone_pid_ != 0) ExitIfFailed(LogLoadedModules(/*is_at_start=*/true));
  ExitIfFailed(LogInheritedFiles());
  if (!has_input_argument_ || clone_pid_ != 0) return;
  RecordLauncherDescriptors();
  // CheckSandbox would refuse a Go launcher for its flockfork-trace.
  if (IsGoProgram("/proc/self/exe") &&
      FindField(ReadTextFile("/proc/self/status").value_or(""), "TracerPid") != "0") {
    return;
  }
  LeaveInitProcess().IgnoreError();  // CheckSandbox refuses a process that still has PID 1.
  // Asking now lets the command refuse or replace the arguments before the index is loaded. After a
  // failure, OpenInput asks again.
  FetchPolicy(map_protocol::Operation::kGetPolicy).IgnoreError();
  if (policy_.is_split_safe && was_stdout_redirected_at_start_) {
    ReportFailureAndExit(MakeRedirectionError(policy_));
  }
  ExitIfFailed(CheckSandbox());
  ExitIfFailed(LogLoadedModules(/*is_at_start=*/true));
}

absl::Status Shim::FetchPolicy(map_protocol::Operation operation) {
  if (has_policy_) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::string payload,
                      map_protocol::CallCommand(config_.socket_path, {.operation = operation}));
  policy_ = DecodePolicy(payload);
  SetMergedFilePaths(policy_.merged_file_paths);
  if (!policy_.replacement_arguments.empty()) {
    ReportFailureAndExit(RestartProcess(policy_.replacement_arguments));
  }
  has_policy_ = policy_.has_input;
  return absl::OkStatus();
}

Shim* Shim::GetInstance() {
  // Created on first use, which can precede this library's constructors. Never destroyed, because
  // the program can open files while it exits.
  static Shim* const instance = []() -> Shim* {
    const PrivateHeapScope private_heap;
    std::optional<ShimConfig> config = ImportShimConfig();
    return config.has_value() ? new Shim(*std::move(config)) : nullptr;
  }();
  return instance;
}

std::optional<int> Shim::InterceptOpen(int directory_fd, const char* path, int flags) {
  absl::StatusOr<UniqueFd> fd = OpenReplacement(directory_fd, path, flags);
  if (!fd.ok()) ReportFailureAndExit(fd.status());
  if (!fd->IsValid()) {
    if (clone_pid_ == 0) UpdateIndexId(directory_fd, path, flags);
    CheckPath(directory_fd, path, (flags & O_ACCMODE) != O_RDONLY);
    if (is_forking_) return std::nullopt;
    const bool is_watched = WatchWritableFile(directory_fd, path, flags);
    ExitIfFailed(LogInterposedOpen(directory_fd, path, is_watched ? flags & ~O_ACCMODE : flags));
    return std::nullopt;
  }
  if ((flags & O_CLOEXEC) == 0) fcntl(fd->Get(), F_SETFD, 0);
  return fd->Release();
}

void Shim::InterceptRead(int fd) {
  // tcmalloc reads a pipe with its lock held. In this order, the calls cannot mistake a placeholder
  // that becomes /dev/null for such a pipe.
  if (struct stat status{}; (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY &&
                            fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode))
    return;
  const GuestMutexLock lock(&mutex_);
  if (FindPlaceholder(fd) == nullptr) return;
  if (const absl::Status status = ForkProgram(); !status.ok()) ReportFailureAndExit(status);
}

std::optional<TracerCall> Shim::InterceptExecute(const char* file, bool searches_path,
                                                 char* const* arguments, char* const* environment) {
  const PrivateHeapScope private_heap;
  // bubblewrap makes the call inside the finished sandbox.
  if (has_input_argument_ && clone_pid_ == 0 &&
      std::string_view(program_invocation_short_name) == "bwrap") {
    ExitIfFailed(CheckShimIsInherited());
  }
  const bool needs_tracer = clone_pid_ != 0 || HasResidentLog() ||
                            std::ranges::any_of(config_.inputs, &ShimInput::is_substitute);
  if (is_forking_ || !needs_tracer) return std::nullopt;
  auto call = LogExecutedProgram(file, searches_path, arguments, environment, config_);
  ExitIfFailed(call.status());
  return *std::move(call);
}

void Shim::InterceptAccess(FileAccess access, int directory_fd, const char* path) {
  if (access != FileAccess::kLinkResolution) {
    CheckPath(directory_fd, path, access == FileAccess::kChange);
  }
  if (!is_forking_) ExitIfFailed(LogFileAccess(access, directory_fd, path));
}

void Shim::InterceptWrite(int fd) {
  if (!is_forking_) ExitIfFailed(LogDatabaseWrite(fd));
}

void Shim::InterceptDescriptorAccess(FileAccess access, int fd) {
  if (!is_forking_) ExitIfFailed(LogDescriptorAccess(access, fd));
}

void Shim::InterceptMakeDirectory(int directory_fd, const char* path) {
  CheckPath(directory_fd, path, /*is_change=*/true);
}

void Shim::CheckPath(int directory_fd, const char* path, bool is_change) {
  ExitIfFailed(CheckDerivedPath(config_, path, is_change));
  if (!is_change || clone_pid_ != 0 || is_forking_ ||
      !absl::StrContains(path, kSubstituteNamePrefix))
    return;
  const GuestMutexLock lock(&mutex_);
  ExitIfFailed(CheckDerivedName(config_, directory_fd, path, policy_.log_file_patterns));
}

const ShimInput* Shim::InterceptMissingPath(int directory_fd, const char* path) {
  const std::optional<uint32_t> input_index = FindSubstitute(config_, directory_fd, path);
  if (input_index.has_value()) return &config_.inputs[*input_index];
  CheckPath(directory_fd, path, /*is_change=*/false);
  return nullptr;
}

void Shim::InterceptCreateSegment() const {
  if (clone_pid_ != 0 || is_forking_) return;
  const PrivateHeapScope private_heap;
  map_protocol::CallCommand(config_.socket_path,
                            {.operation = map_protocol::Operation::kAnnounceSegment})
      .IgnoreError();
}

bool Shim::IsPlaceholder(int fd) {
  if (!has_placeholders_) return false;
  const GuestMutexLock lock(&mutex_);
  return FindPlaceholder(fd) != nullptr;
}

std::optional<uint32_t> Shim::FindInput(int directory_fd, const char* path) const {
  struct stat status {};
  const bool exists = fstatat(directory_fd, path, &status, 0) == 0;
  if (const auto index = exists ? std::nullopt : FindSubstitute(config_, directory_fd, path))
    return index;
  // Paths take precedence, since mates on two file systems can have one inode number.
  for (uint32_t input_index = 0; input_index < config_.inputs.size(); ++input_index) {
    const ShimInput& input = config_.inputs[input_index];
    if (path == input.argument && clone_pid_ == 0 && exists && status.st_ino != input.inode) {
      // After a change of directory, the argument can name another file.
      const PrivateHeapScope private_heap;
      if (std::filesystem::path(GetAbsolutePath(directory_fd, path)).lexically_normal() !=
          input.absolute_path)
        continue;
    }
    // A clone's host may lack the file, or have a copy of its own.
    if (path == input.argument || ((path == input.absolute_path || path == input.canonical_path) &&
                                   !input.is_matched_by_spelling))
      return input_index;
  }
  for (uint32_t input_index = 0; input_index < config_.inputs.size(); ++input_index) {
    const ShimInput& input = config_.inputs[input_index];
    const bool is_same_file =
        exists && GetComparableInode(status.st_ino) == GetComparableInode(input.inode) &&
        status.st_size == input.size_bytes && status.st_mtim.tv_sec == input.modify_time_seconds;
    if (is_same_file && !input.is_matched_by_spelling) return input_index;
  }
  return std::nullopt;
}

// Returns an invalid descriptor if the file is not replaced.
absl::StatusOr<UniqueFd> Shim::OpenReplacement(int directory_fd, const char* path, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) {
    const std::optional<uint32_t> input_index = FindInput(directory_fd, path);
    if (!input_index.has_value() || (flags & (O_PATH | O_DIRECTORY)) != 0) return UniqueFd();
    return OpenInput(*input_index);
  }
  // A new open would have its own offset, and with O_TRUNC would erase earlier output.
  if (IsStdoutPath(path)) return DuplicateDescriptor(STDOUT_FILENO);
  if (IsMergedFile(directory_fd, path)) {
    if (clone_pid_ == 0) return OpenMergedFileInParent(directory_fd, path, flags);
    HideMergedFifo(directory_fd, path);
  }
  const bool is_clone_log = channel_ != nullptr && std::string_view(path) == "/dev/stderr";
  return is_clone_log ? DuplicateDescriptor(STDERR_FILENO) : UniqueFd();
}

absl::StatusOr<UniqueFd> Shim::OpenInput(uint32_t input_index) {
  const GuestMutexLock lock(&mutex_);
  if (clone_pid_ == 0) {
    FF_RETURN_IF_ERROR(FetchPolicy(map_protocol::Operation::kGetPolicyAtOpen));
    switch (policy_.input_policy) {
      case InputPolicy::kForkAtOpen:
        FF_RETURN_IF_ERROR(ForkProgram());
        break;
      case InputPolicy::kForkAtRead:
        return CreatePlaceholder(input_index);
      case InputPolicy::kProvideEmptyFile:
        return OpenNullDevice();
      case InputPolicy::kProvideRealFile:
        return UniqueFd();
      case InputPolicy::kRefuse:
        return absl::FailedPreconditionError(policy_.refusal_reason);
    }
  }
  if (channel_ == nullptr || getpid() != clone_pid_) {
    return absl::FailedPreconditionError(absl::StrCat(
        "only the forked process can open the input, not ", program_invocation_short_name,
        ", which it started; select the process to fork with --fork-in NAME"));
  }
  return channel_.load()->OpenInput(input_index);
}

absl::StatusOr<UniqueFd> Shim::CreatePlaceholder(uint32_t input_index) {
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  placeholders_.push_back({GetFileId(pipe.write_end.Get()).value_or(FileId{}), input_index});
  has_placeholders_ = true;
  return std::move(pipe.write_end);
}

Shim::Placeholder* Shim::FindPlaceholder(int fd) {
  const auto placeholder = std::ranges::find(placeholders_, GetFileId(fd), &Placeholder::file_id);
  return placeholder == placeholders_.end() ? nullptr : &*placeholder;
}

// A pipe with only one end cannot be forked, so /dev/null holds the descriptor numbers meanwhile.
absl::Status Shim::DetachPlaceholders() {
  FF_ASSIGN_OR_RETURN(const std::vector<int> fds, ListDescriptors());
  FF_ASSIGN_OR_RETURN(const UniqueFd null_fd, OpenNullDevice());
  for (const int fd : fds) {
    if (Placeholder* placeholder = FindPlaceholder(fd)) {
      placeholder->fds.push_back(fd);
      FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, null_fd.Get()));
    }
  }
  return absl::OkStatus();
}

absl::Status Shim::ReplacePlaceholdersWithInputs() {
  for (const Placeholder& placeholder : std::exchange(placeholders_, {})) {
    if (placeholder.fds.empty()) continue;
    FF_ASSIGN_OR_RETURN(const UniqueFd input_fd,
                        channel_.load()->OpenInput(placeholder.input_index));
    for (const int fd : placeholder.fds) FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, input_fd.Get()));
  }
  has_placeholders_ = false;
  return absl::OkStatus();
}

bool Shim::IsStdoutRedirected() const {
  return GetFileId(STDOUT_FILENO) != FileId{config_.stdout_device, config_.stdout_inode};
}

absl::Status Shim::ForkProgram() {
  if (was_stdout_redirected_at_start_ && IsStdoutRedirected()) return MakeRedirectionError(policy_);
  ReserveStandardDescriptors();  // Otherwise a channel of the worker or a task could get one.
  LoadUnwinder();
  FF_RETURN_IF_ERROR(LogLoadedModules(/*is_at_start=*/false));
  is_forking_ = true;
  FF_RETURN_IF_ERROR(DetachPlaceholders());
  FF_RETURN_IF_ERROR(RecordSharedSegments());
  FF_RETURN_IF_ERROR(DetachInputPipes());
  {
    FF_ASSIGN_OR_RETURN(
        const UniqueFd stdout_read_end,
        PrepareOutputForFork(policy_, {config_.stdout_device, config_.stdout_inode}));
    FF_RETURN_IF_ERROR(
        map_protocol::CallCommand(config_.socket_path,
                                  {.operation = map_protocol::Operation::kAnnounceFork},
                                  stdout_read_end.Get())
            .status());
  }
  FF_ASSIGN_OR_RETURN(ff_cluster* const cluster, ForkOnRequest(config_, policy_));
  if (ff_get_process_channel(cluster) < 0) map_protocol::PrintErrorAndExit(ExecuteWorker(*cluster));
  return PrepareTaskProcess(cluster);
}

absl::Status Shim::PrepareTaskProcess(ff_cluster* cluster) {
  RetainInheritedBlocks();
  // The leak check of a sanitizer must find the handle.
  [[maybe_unused]] static ff_cluster* volatile retained_cluster = nullptr;
  retained_cluster = cluster;
  clone_pid_ = getpid();
  MarkProcessAsClone();
  ReseedPythonTemporaryNames();
  auto* const channel = new WorkerChannel(ff_get_process_channel(cluster));
  channel_ = channel;
  is_forking_ = false;
  FF_RETURN_IF_ERROR(channel->RedirectStandardError());
  on_exit(ReportNoMatch, new NoMatchReport{policy_.no_match_exit_status, getpid(), *channel});
  on_exit(CheckReadCounterAtExit, channel);
  RedirectSharedSegments(
      [channel](int segment_id) { return channel->DeferRemoval(segment_id, /*path=*/""); });
  FF_RETURN_IF_ERROR(GuardFileOutput(policy_, cluster, *channel));
  return ReplacePlaceholdersWithInputs();
}

void Shim::ExitIfFailed(const absl::Status& status) {
  if (!status.ok()) ReportFailureAndExit(status);
}

void Shim::ReportFailureAndExit(const absl::Status& error) {
  if (clone_pid_ == 0) map_protocol::ReportFailureAndExit(config_.socket_path, error);
  if (channel_ != nullptr && getpid() == clone_pid_) channel_.load()->ReportFailureAndExit(error);
  // A child has no channel, and the task's process might ignore the child's failure.
  map_protocol::PrintError(error);
  kill(clone_pid_, SIGKILL);
  _exit(EXIT_FAILURE);
}

}  // namespace flockfork
