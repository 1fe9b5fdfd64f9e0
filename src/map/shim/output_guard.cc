#include "map/shim/output_guard.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/page.h"

namespace flockfork {
namespace {

std::string FormatAdvice(const ProcessPolicy& policy) {
  return absl::StrCat(
      "only the standard output of the forked process is collected: ", policy.stdout_advice,
      "; to filter the output, use --output - and a pipe after flockfork map");
}

absl::Status MakeLostOutputError(const ProcessPolicy& policy, const std::string& destination) {
  return absl::FailedPreconditionError(absl::StrCat("the program writes to ", destination,
                                                    ", where the clones' output would be lost; ",
                                                    FormatAdvice(policy)));
}

bool IsLogFile(const ProcessPolicy& policy, const std::filesystem::path& path) {
  return std::ranges::any_of(policy.log_file_patterns, [&path](const std::string& pattern) {
    return fnmatch(pattern.c_str(), path.filename().c_str(), 0) == 0;
  });
}

bool IsWritableRegularFile(int fd) {
  struct stat status {};
  return fstat(fd, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 0 &&
         (fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY;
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

std::vector<std::string> ListTemporaryDirectories() {
  std::error_code error;
  std::vector<std::string> directories;
  for (const std::filesystem::path& path :
       {std::filesystem::temp_directory_path(error), {"/tmp"}, {"/var/tmp"}, {"/dev/shm"}}) {
    const std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
    if (!error) directories.push_back(canonical_path);
  }
  return directories;
}

std::vector<const char*> MakeNullTerminatedArray(const std::vector<std::string>& values) {
  std::vector<const char*> pointers(values.size() + 1);
  std::ranges::transform(values, pointers.begin(), &std::string::c_str);
  return pointers;
}

}  // namespace

absl::StatusOr<UniqueFd> PrepareOutputForFork(const ProcessPolicy& policy, FileId expected_stdout) {
  if (GetFileId(STDOUT_FILENO) != expected_stdout) {
    return MakeLostOutputError(policy, GetDescriptorTarget(STDOUT_FILENO));
  }
  FF_ASSIGN_OR_RETURN(const std::vector<int> fds, ListDescriptors());
  std::vector<int> stdout_fds;
  for (const int fd : fds) {
    if (GetFileId(fd) == expected_stdout) {
      stdout_fds.push_back(fd);
    } else if (fd != STDERR_FILENO && IsWritableRegularFile(fd)) {
      const std::string path = GetDescriptorTarget(fd);
      if (!IsLogFile(policy, path) && GetFileId(fd) != GetFileId(STDERR_FILENO)) {
        return MakeLostOutputError(policy, path);
      }
      FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, STDERR_FILENO));
    }
  }

  if (std::fflush(stdout) != 0) return MakeErrnoError("cannot flush standard output");
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreateFullPipe());
  for (const int fd : stdout_fds) FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, pipe.write_end.Get()));
  return std::move(pipe.read_end);
}

absl::Status ForbidFileOutput(const ProcessPolicy& policy, ff_cluster* cluster) {
  const std::vector<std::string> directories = ListTemporaryDirectories();
  const std::vector<const char*> directory_array = MakeNullTerminatedArray(directories);
  const std::vector<const char*> pattern_array = MakeNullTerminatedArray(policy.log_file_patterns);
  const std::string advice = FormatAdvice(policy);
  const ff_file_rules rules{.temporary_directories = directory_array.data(),
                            .log_patterns = pattern_array.data(),
                            .advice = advice.c_str()};
  if (ff_forbid_file_output(cluster, &rules) == 0) return absl::OkStatus();
  return absl::UnknownError(ff_get_last_error());
}

bool IsStdoutPath(std::string_view path) {
  return path == "/dev/stdout" || path == "/dev/fd/1" || path == "/proc/self/fd/1";
}

}  // namespace flockfork
