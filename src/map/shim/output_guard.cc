#include "map/shim/output_guard.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/page.h"
#include "map/shim/inherited_files.h"
#include "map/shim/launcher_descriptors.h"
#include "map/shim/merged_file_guard.h"
#include "protocol/task_files.h"
#include "system/temporary_directories.h"

namespace flockfork {
namespace {

std::string FormatAdvice(const ProcessPolicy& policy) {
  return absl::StrCat(
      "only the standard output of the forked process is collected: ", policy.stdout_advice,
      "; to filter the output, use --output - and a pipe after flockfork map");
}

std::string FormatFileAdvice(const ProcessPolicy& policy) {
  return "--collect-directory DIR keeps each task's files; without it, " + FormatAdvice(policy);
}

absl::Status MakeLostOutputError(const std::string& destination, const std::string& advice) {
  return absl::FailedPreconditionError(absl::StrCat(
      "the program writes to ", destination, ", where the clones' output would be lost; ", advice));
}

bool IsLogFile(const ProcessPolicy& policy, const std::filesystem::path& path) {
  return std::ranges::any_of(policy.log_file_patterns, [&path](const std::string& pattern) {
    return fnmatch(pattern.c_str(), path.filename().c_str(), 0) == 0;
  });
}

bool IsWritableRegularFile(int fd) {
  struct stat status {};
  return fstat(fd, &status) == 0 && S_ISREG(status.st_mode) &&
         (status.st_nlink > 0 || FindReplacedPath(fd).has_value()) &&
         (fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

// bash leaves such a descriptor open for 2> >(PROGRAM).
bool IsErrorPipe(int fd) {
  struct stat status {};
  return fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode) &&
         GetFileId(fd) == GetFileId(STDERR_FILENO) && (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY;
}

absl::StatusOr<Pipe> CreateFullPipe() {
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  const int capacity_bytes = fcntl(pipe.write_end.Get(), F_SETPIPE_SZ, kPageSize);
  if (capacity_bytes < 0) return MakeErrnoError("F_SETPIPE_SZ failed");
  const std::string filler(capacity_bytes, '\0');
  if (write(pipe.write_end.Get(), filler.data(), filler.size()) != capacity_bytes) {
    return MakeErrnoError("cannot fill a pipe");
  }
  return pipe;
}

std::vector<const char*> MakeNullTerminatedArray(const std::vector<std::string>& values) {
  std::vector<const char*> pointers(values.size() + 1);
  std::ranges::transform(values, pointers.begin(), &std::string::c_str);
  return pointers;
}

// Replaces each with an empty file that the worker inspects after the task.
absl::Status GuardLauncherDescriptors(const ProcessPolicy& policy, channel_protocol::FileMode mode,
                                      WorkerChannel& channel) {
  for (const auto& [fd, target, is_pipe] : GetLauncherDescriptors()) {
    if (!is_pipe && mode == channel_protocol::FileMode::kCollect) continue;
    ForgetDetachedDescriptor(fd);
    const UniqueFd file(memfd_create("flockfork-forbidden-output", MFD_CLOEXEC));
    if (!file.IsValid()) return MakeErrnoError("memfd_create failed for descriptor %d", fd);
    const absl::Status error =
        MakeLostOutputError(target, is_pipe ? FormatAdvice(policy) : FormatFileAdvice(policy));
    FF_RETURN_IF_ERROR(channel.AttachForbiddenOutput(file.Get(), error));
    FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, file.Get()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status MakeRedirectionError(const ProcessPolicy& policy) {
  constexpr char kAdvice[] =
      "remove the pipe or redirection from the command, and give flockfork map --output FILE, "
      "--output x.bam --sort, or --output - | PROGRAM; or pass {} as an argument to the last "
      "program of a pipeline, if that is the one to fork";
  return MakeLostOutputError(GetDescriptorTarget(STDOUT_FILENO),
                             policy.has_wrapper_pipe ? FormatAdvice(policy) : kAdvice);
}

absl::StatusOr<UniqueFd> PrepareOutputForFork(const ProcessPolicy& policy, FileId expected_stdout) {
  if (GetFileId(STDOUT_FILENO) != expected_stdout) {
    return MakeLostOutputError(GetDescriptorTarget(STDOUT_FILENO), FormatAdvice(policy));
  }
  FF_ASSIGN_OR_RETURN(const std::vector<int> fds, ListDescriptors());
  std::vector<int> stdout_fds;
  for (const int fd : fds) {
    if (fd == STDERR_FILENO)
      continue;  // Also after 2>&1, since the parent writes the summary there.
    if (GetFileId(fd) == expected_stdout) {
      stdout_fds.push_back(fd);
    } else if (IsErrorPipe(fd)) {
      FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, STDERR_FILENO));
    } else if (IsWritableRegularFile(fd)) {
      const bool is_log =
          IsLogFile(policy, GetDescriptorTarget(fd)) || GetFileId(fd) == GetFileId(STDERR_FILENO);
      if (!is_log) ClaimLauncherDescriptor(fd);
      FF_RETURN_IF_ERROR(is_log ? ReplaceDescriptor(fd, STDERR_FILENO) : DetachOutputFile(fd));
    } else if (ClaimLauncherDescriptor(fd)) {
      FF_ASSIGN_OR_RETURN(const UniqueFd null_fd, OpenNullDevice());
      FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, null_fd.Get()));
    }
  }

  if (std::fflush(stdout) != 0) return MakeErrnoError("cannot flush standard output");
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreateFullPipe());
  for (const int fd : stdout_fds) FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, pipe.write_end.Get()));
  return std::move(pipe.read_end);
}

absl::Status GuardFileOutput(const ProcessPolicy& policy, ff_cluster* cluster,
                             WorkerChannel& channel) {
  FF_ASSIGN_OR_RETURN(const channel_protocol::FileMode mode, channel.ReceiveFileMode());
  FF_RETURN_IF_ERROR(GuardLauncherDescriptors(policy, mode, channel));
  const bool collects_files = mode != channel_protocol::FileMode::kForbid;
  const std::string advice = FormatFileAdvice(policy);
  std::vector<std::string> log_patterns = policy.log_file_patterns;
  if (collects_files) {
    for (const std::string& pattern : policy.collected_log_patterns)
      std::erase(log_patterns, pattern);
  } else if (const std::vector<std::string> paths = ListDetachedFiles(); !paths.empty()) {
    return MakeLostOutputError(paths.front(), advice);
  }
  const std::vector<std::string> directories = ListTemporaryDirectories();
  const std::vector<const char*> directory_array = MakeNullTerminatedArray(directories);
  const std::vector<const char*> pattern_array = MakeNullTerminatedArray(log_patterns);
  const ff_file_rules rules{.temporary_directories = directory_array.data(),
                            .log_patterns = pattern_array.data(),
                            .advice = advice.c_str()};
  if (ff_guard_task_files(cluster, &rules) < 0) return absl::UnknownError(ff_get_last_error());
  return ReopenDetachedFiles();
}

bool IsStdoutPath(std::string_view path) {
  return path == "/dev/stdout" || path == "/dev/fd/1" || path == "/proc/self/fd/1";
}

}  // namespace flockfork
