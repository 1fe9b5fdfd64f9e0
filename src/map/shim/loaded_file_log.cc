#include "map/shim/loaded_file_log.h"

#include <filesystem>
#include <thread>

#include "base/time.h"
#include "map/shim/descriptors.h"
#include "map/shim/runtime/clone_marker.h"
#include "map/shim/runtime/private_heap.h"
#include "protocol/map/inherited_path.h"

namespace flockfork {
namespace {

const char* GetResidentLogPath() {
  static const char* const path = std::getenv(kFileLogVariable);
  return path;
}

// The program can clear its environment, as `env -i` does.
[[gnu::constructor]] void SaveResidentLogPath() { GetResidentLogPath(); }

absl::Status AppendEntry(FileLogEntry entry, const std::string& path) {
  entry.path_length = path.size();
  const std::string bytes = std::string(reinterpret_cast<const char*>(&entry), sizeof entry) + path;
  const std::string log_path = FindInheritedPath(kFileLogFd).value_or(GetResidentLogPath());
  const UniqueFd log(TEMP_FAILURE_RETRY(open(log_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC)));
  if (log.IsValid() && write(log.Get(), bytes.data(), bytes.size()) == std::ssize(bytes))
    return absl::OkStatus();
  return MakeErrnoError("cannot log the use of %s", path);
}

// File times come from the coarse clock, so a second write within one tick keeps the version.
void WaitForNextClockTick(int64_t change_time_ns) {
  while (ReadFileClockNanoseconds() == change_time_ns) std::this_thread::sleep_for(1ms);
}

}  // namespace

bool HasResidentLog() { return GetResidentLogPath() != nullptr && !FindClonePid().has_value(); }

absl::Status LogFileAccess(FileAccess access, int directory_fd, const char* path) {
  if (!HasResidentLog()) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  struct stat status {};
  const bool exists = fstatat(directory_fd, path, &status, /*flags=*/0) == 0;
  if (access == FileAccess::kRead && !(exists && S_ISREG(status.st_mode))) {
    return absl::OkStatus();
  }
  std::string text = GetAbsolutePath(directory_fd, path);
  if (text.empty()) return absl::OkStatus();
  if (access == FileAccess::kLinkResolution) {
    std::error_code error;
    const std::filesystem::path target = std::filesystem::canonical(text, error);
    if (error || target / "" == (std::filesystem::path(text) / "").lexically_normal()) {
      return absl::OkStatus();
    }
    text += '\0' + target.native();
  }
  const FileVersion version = ReadFileVersion(directory_fd, path).value_or(FileVersion());
  if (access == FileAccess::kRead) WaitForNextClockTick(version.change_time_ns);
  return AppendEntry({version, status.st_dev, ReadMountId("/"), access}, text);
}

absl::Status LogFileOpen(int directory_fd, const char* path, int flags) {
  if ((flags & (O_PATH | O_DIRECTORY)) != 0) {
    return LogFileAccess(FileAccess::kLinkResolution, directory_fd, path);
  }
  if ((flags & O_ACCMODE) != O_WRONLY && (flags & (O_TRUNC | O_APPEND | O_EXCL)) == 0) {
    FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, directory_fd, path));
  }
  if ((flags & O_ACCMODE) == O_RDONLY) return absl::OkStatus();
  return LogFileAccess(FileAccess::kChange, directory_fd, path);
}

}  // namespace flockfork
