#include "map/shim/output_guard.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/page.h"

namespace flockfork {
namespace {

absl::Status MakeLostOutputError(const ProgramProfile& profile, const std::string& destination) {
  return absl::FailedPreconditionError(absl::StrCat(
      "the program writes to ", destination,
      ", where the clones' output would be lost; only the standard output of the forked process is "
      "collected: ",
      profile.stdout_advice.empty() ? "write there directly, and name log files with --log-file"
                                    : profile.stdout_advice,
      "; to filter the output, use --output - and a pipe after flockfork map"));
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

bool IsInTemporaryDirectory(int directory_fd, std::filesystem::path path) {
  if (path.is_relative()) {
    path = (directory_fd == AT_FDCWD ? "." : GetDescriptorTarget(directory_fd)) / path;
  }
  std::error_code error;
  const std::filesystem::path directory = path.parent_path();
  return directory.filename() == "__pycache__" ||
         std::filesystem::equivalent(directory, std::filesystem::temp_directory_path(error), error);
}

// Temporary files and Python's bytecode cache are created exclusively, in known directories.
bool IsTemporaryFile(int directory_fd, const std::string& path, int flags) {
  return (flags & O_TMPFILE) == O_TMPFILE ||
         ((flags & O_EXCL) != 0 && IsInTemporaryDirectory(directory_fd, path));
}

}  // namespace

absl::StatusOr<UniqueFd> PrepareOutputForFork(const ProgramProfile& profile,
                                              FileId expected_stdout) {
  if (GetFileId(STDOUT_FILENO) != expected_stdout) {
    return MakeLostOutputError(profile, GetDescriptorTarget(STDOUT_FILENO));
  }
  FF_ASSIGN_OR_RETURN(const std::vector<int> fds, ListDescriptors());
  std::vector<int> stdout_fds;
  for (const int fd : fds) {
    if (GetFileId(fd) == expected_stdout) {
      stdout_fds.push_back(fd);
    } else if (fd != STDERR_FILENO && IsWritableRegularFile(fd)) {
      const std::string path = GetDescriptorTarget(fd);
      if (!IsLogFile(profile, path) && GetFileId(fd) != GetFileId(STDERR_FILENO)) {
        return MakeLostOutputError(profile, path);
      }
      FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, STDERR_FILENO));
    }
  }

  if (std::fflush(stdout) != 0) return MakeErrnoError("cannot flush standard output");
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreateFullPipe());
  for (const int fd : stdout_fds) FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, pipe.write_end.Get()));
  return std::move(pipe.read_end);
}

absl::StatusOr<std::optional<int>> CheckWriteInClone(const ProgramProfile& profile,
                                                     int directory_fd, const std::string& path,
                                                     int flags) {
  if (path == "/dev/stderr" || IsLogFile(profile, path)) return STDERR_FILENO;
  struct stat status {};
  const bool is_device =
      fstatat(directory_fd, path.c_str(), &status, 0) == 0 && S_ISCHR(status.st_mode);
  if (is_device || path.starts_with("/proc/") || IsTemporaryFile(directory_fd, path, flags)) {
    return std::nullopt;
  }
  return MakeLostOutputError(profile, path);
}

absl::Status CheckRenameInClone(const ProgramProfile& profile, int directory_fd,
                                const std::string& new_path) {
  if (IsLogFile(profile, new_path) || IsInTemporaryDirectory(directory_fd, new_path)) {
    return absl::OkStatus();
  }
  return MakeLostOutputError(profile, new_path);
}

bool IsStdoutPath(std::string_view path) {
  return path == "/dev/stdout" || path == "/dev/fd/1" || path == "/proc/self/fd/1";
}

}  // namespace flockfork
