#include "map/shim/descriptors.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

namespace flockfork {

std::optional<FileId> GetFileId(int fd) {
  struct stat status {};
  if (fstat(fd, &status) != 0) return std::nullopt;
  return FileId{status.st_dev, status.st_ino};
}

std::string GetDescriptorTarget(int fd) {
  std::error_code error;
  const std::string target =
      std::filesystem::read_symlink(absl::StrCat("/proc/self/fd/", fd), error);
  return error ? "a closed descriptor" : target;
}

std::string GetAbsolutePath(int directory_fd, const std::string& path) {
  std::error_code error;
  std::string result = path;
  if (!path.starts_with('/')) {
    const std::filesystem::path directory = std::filesystem::read_symlink(
        directory_fd == AT_FDCWD ? "/proc/self/cwd" : absl::StrCat("/proc/self/fd/", directory_fd),
        error);
    if (directory.native().ends_with(" (deleted)")) return directory_fd == AT_FDCWD ? path : "";
    result = directory / path;
  }
  if (result.starts_with("/dev/fd/") || result.starts_with("/dev/std") ||
      result.starts_with("/proc/")) {
    result = std::filesystem::canonical(result, error);
  }
  return error || result.starts_with("/proc/") || result.starts_with("/sys/") ? "" : result;
}

absl::StatusOr<std::vector<int>> ListDescriptors() {
  std::vector<int> fds;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    fds.push_back(std::stoi(entry.path().filename()));
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list /proc/self/fd");
  return fds;
}

absl::StatusOr<UniqueFd> OpenNullDevice() {
  UniqueFd fd(open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (!fd.IsValid()) return MakeErrnoError("cannot open /dev/null");
  return fd;
}

absl::Status ReplaceDescriptor(int target_fd, int source_fd) {
  const bool is_close_on_exec = (fcntl(target_fd, F_GETFD) & FD_CLOEXEC) != 0;
  if (dup3(source_fd, target_fd, is_close_on_exec ? O_CLOEXEC : 0) < 0) {
    return MakeErrnoError("dup3(%d, %d) failed", source_fd, target_fd);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
