#include "map/shim/loaded_file_log.h"

#include <ctime>
#include <filesystem>
#include <thread>

#include "base/time.h"
#include "base/unique_fd.h"
#include "map/inherited_path.h"
#include "map/resident/file_log_format.h"
#include "map/shim/private_heap.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// Keeps symbolic links, so that pointing one at another index counts as a change. Returns an empty
// string for a file that has no path or that the kernel generates.
std::string GetAbsolutePath(int directory_fd, const fs::path& path) {
  std::error_code error;
  const std::string directory_link =
      directory_fd == AT_FDCWD ? "/proc/self/cwd" : absl::StrCat("/proc/self/fd/", directory_fd);
  std::string result = path.is_absolute() ? path : fs::read_symlink(directory_link, error) / path;
  if (result.starts_with("/dev/") || result.starts_with("/proc/")) {
    result = fs::canonical(result, error);
  }
  return error || result.starts_with("/proc/") || result.starts_with("/sys/") ? "" : result;
}

// File times come from the coarse clock, so a second write within one tick keeps the version.
void WaitForNextClockTick(int64_t change_time_ns) {
  for (timespec now{}; clock_gettime(CLOCK_REALTIME_COARSE, &now) == 0 &&
                       now.tv_sec * 1'000'000'000 + now.tv_nsec == change_time_ns;) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace

absl::Status LogFileOpen(int directory_fd, const char* path, int flags) {
  static const char* const log_path = std::getenv(kFileLogVariable);
  if (log_path == nullptr || (flags & O_PATH) != 0) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  const std::optional<FileVersion> version = ReadFileVersion(directory_fd, path);
  if (!version.has_value()) return absl::OkStatus();
  const std::string absolute_path = GetAbsolutePath(directory_fd, path);
  if (absolute_path.empty()) return absl::OkStatus();
  WaitForNextClockTick(version->change_time_ns);

  const FileLogEntry entry{*version, flags, static_cast<uint32_t>(absolute_path.size())};
  const std::string bytes =
      std::string(reinterpret_cast<const char*>(&entry), sizeof entry) + absolute_path;
  const UniqueFd log_fd(open(FindInheritedPath(kFileLogFd).value_or(log_path).c_str(),
                             O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!log_fd.IsValid() || write(log_fd.Get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return MakeErrnoError("cannot log the open of %s in %s", absolute_path, log_path);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
