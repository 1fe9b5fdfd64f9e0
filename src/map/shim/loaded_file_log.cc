#include "map/shim/loaded_file_log.h"

#include <absl/strings/match.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <thread>

#include "base/time.h"
#include "map/shim/descriptors.h"
#include "map/shim/runtime/clone_marker.h"
#include "map/shim/runtime/private_heap.h"
#include "protocol/map/inherited_path.h"

namespace flockfork {
namespace {

constexpr int kTaskLogFd = kFileLogFd + 1;
constexpr int kDatabaseFlags = O_RDWR | O_NOFOLLOW;

std::atomic<bool> has_opened_database = false;
std::atomic<bool> has_task_log = false;

// 0 outside a task.
std::atomic<pid_t>& GetTaskPid() {
  static std::atomic<pid_t> pid = [] {
    const PrivateHeapScope private_heap;
    const pid_t clone_pid = FindClonePid().value_or(0);
    has_task_log = clone_pid != 0;
    return clone_pid;
  }();
  return pid;
}

// The program can have closed the descriptor, and reused its number.
UniqueFd OpenTaskLog() {
  const std::string path = absl::StrCat("/proc/", GetTaskPid().load(), "/fd/", kTaskLogFd);
  std::error_code error;
  if (!absl::StrContains(std::filesystem::read_symlink(path, error).native(), kTaskFileLogName))
    return {};
  if (getpid() == GetTaskPid()) return UniqueFd(fcntl(kTaskLogFd, F_DUPFD_CLOEXEC, 0));
  return UniqueFd(TEMP_FAILURE_RETRY(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC)));
}

// The program can clear its environment, as `env -i` does.
[[gnu::constructor]] void SaveResidentLogPath() { GetResidentLogPath(); }

absl::Status AppendEntry(FileLogEntry entry, const std::string& path) {
  entry.path_length = path.size();
  const std::string bytes = std::string(reinterpret_cast<const char*>(&entry), sizeof entry) + path;
  if (GetTaskPid() != 0) {
    const UniqueFd log = OpenTaskLog();
    if (!log.IsValid() || write(log.Get(), bytes.data(), bytes.size()) > 0) return absl::OkStatus();
    return MakeErrnoError("cannot log the use of %s", path);
  }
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

// Python only compares the status of a module's source with the header of its bytecode.
absl::Status LogPythonSource(int directory_fd, const char* path) {
  if (!std::string_view(path).ends_with(".pyc") || !HasFileLog()) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  const std::string name = std::filesystem::path(path).filename();
  const std::string source_name = name.substr(0, name.find('.')) + ".py";
  if (directory.filename() == "__pycache__") {
    const std::string source_path = directory.parent_path() / source_name;
    return LogFileAccess(FileAccess::kRead, directory_fd, source_path.c_str());
  }
  // With PYTHONPYCACHEPREFIX, the source's absolute path follows that prefix.
  const std::string text = directory / source_name;
  for (size_t index = 0; (index = text.find('/', index + 1)) != std::string::npos;) {
    if (access(&text[index], F_OK) != 0) continue;
    FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, AT_FDCWD, &text[index]));
  }
  return absl::OkStatus();
}

// Returns false for most repetitions of a `hash`.
bool IsFirstUse(size_t hash) {
  static std::array<std::atomic<size_t>, 4096> logged_hashes;
  return logged_hashes[hash % logged_hashes.size()].exchange(hash) != hash;
}

absl::Status LogLookup(FileAccess access, int directory_fd, const char* path) {
  // A walk of a large tree must not exceed the size of the log.
  constexpr int kMaxLookupCount = 1 << 16;
  static std::atomic<int> lookup_count = 0;
  if (GetTaskPid() == 0 || *path == '\0' || lookup_count >= kMaxLookupCount) {
    return absl::OkStatus();
  }
  const PrivateHeapScope private_heap;
  const std::string text = GetAbsolutePath(directory_fd, path);
  if (text.empty() || !IsFirstUse(std::hash<std::string>()(text) + static_cast<size_t>(access))) {
    return absl::OkStatus();
  }
  ++lookup_count;
  return AppendEntry({.access = access}, text);
}

}  // namespace

const char* GetResidentLogPath() {
  static const char* const path = std::getenv(kFileLogVariable);
  return path;
}

bool HasResidentLog() { return GetResidentLogPath() != nullptr && !FindClonePid().has_value(); }

bool HasFileLog() { return GetTaskPid() != 0 || HasResidentLog(); }

bool HasTaskLog() { return has_task_log; }

void StartTaskLog(int log_fd) {
  if (fcntl(kTaskLogFd, F_GETFD) < 0) dup3(log_fd, kTaskLogFd, O_CLOEXEC);
  GetTaskPid() = getpid();
  has_task_log = true;
}

absl::Status LogFileAccess(FileAccess access, int directory_fd, const char* path) {
  if (access >= FileAccess::kSuccessfulLookup && access <= FileAccess::kListing) {
    return LogLookup(access, directory_fd, path);
  }
  if (!HasFileLog()) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  struct stat status {};
  const bool exists = fstatat(directory_fd, path, &status, /*flags=*/0) == 0;
  if (access == FileAccess::kRead && !(exists && S_ISREG(status.st_mode))) {
    return !exists && errno == ENOENT ? LogLookup(FileAccess::kFailedLookup, directory_fd, path)
                                      : absl::OkStatus();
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
    if (GetTaskPid() != 0 && !IsFirstUse(std::hash<std::string>()(text))) return absl::OkStatus();
  }
  const FileVersion version = ReadFileVersion(directory_fd, path).value_or(FileVersion());
  if (access == FileAccess::kRead && GetTaskPid() == 0)
    WaitForNextClockTick(version.change_time_ns);
  return AppendEntry({.version = version,
                      .device = status.st_dev,
                      .root_mount_id = ReadMountId("/"),
                      .access = access,
                      .modification_time_ns = ToNanoseconds(status.st_mtim)},
                     text);
}

absl::Status LogDescriptorAccess(FileAccess access, int fd) {
  const PrivateHeapScope private_heap;
  return LogFileAccess(access, AT_FDCWD, GetDescriptorTarget(fd).c_str());
}

absl::Status LogInheritedFiles() {
  if (!HasResidentLog()) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  for (const int fd : ListDescriptors().value_or(std::vector<int>())) {
    struct stat status {};
    if ((fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR && fstat(fd, &status) == 0 &&
        S_ISREG(status.st_mode) && status.st_nlink > 0) {
      FF_RETURN_IF_ERROR(LogDescriptorAccess(FileAccess::kChange, fd));
    }
  }
  return absl::OkStatus();
}

absl::Status LogFileOpen(int directory_fd, const char* path, int flags) {
  if ((flags & (O_PATH | O_DIRECTORY)) != 0) {
    if ((flags & O_PATH) == 0) {
      FF_RETURN_IF_ERROR(LogLookup(FileAccess::kListing, directory_fd, path));
    }
    return LogFileAccess(FileAccess::kLinkResolution, directory_fd, path);
  }
  if ((flags & O_ACCMODE) != O_WRONLY && (flags & (O_TRUNC | O_EXCL)) == 0) {
    FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, directory_fd, path));
    FF_RETURN_IF_ERROR(LogPythonSource(directory_fd, path));
  }
  if ((flags & O_ACCMODE) == O_RDONLY) return absl::OkStatus();
  // SQLite tries such an open even if it only reads.
  struct stat status {};
  if ((flags & (O_ACCMODE | O_TRUNC | O_EXCL | O_APPEND)) == O_RDWR && GetTaskPid() != 0 &&
      fstatat(directory_fd, path, &status, /*flags=*/0) == 0 && status.st_size > 0) {
    if (faccessat(directory_fd, path, W_OK, AT_EACCESS) != 0) return absl::OkStatus();
    return LogFileAccess(FileAccess::kPrivateCopy, directory_fd, path);
  }
  return LogFileAccess(FileAccess::kChange, directory_fd, path);
}

absl::Status LogInterposedOpen(int directory_fd, const char* path, int flags) {
  if ((flags & (kDatabaseFlags | O_ACCMODE | O_TRUNC | O_EXCL)) != kDatabaseFlags ||
      !HasResidentLog()) {
    return LogFileOpen(directory_fd, path, flags);
  }
  has_opened_database = true;
  FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, directory_fd, path));
  return LogFileAccess(FileAccess::kDatabaseOpen, directory_fd, path);
}

bool HasOpenedDatabase() { return has_opened_database && GetTaskPid() == 0; }

absl::Status LogDatabaseWrite(int fd) {
  const int flags = fcntl(fd, F_GETFL);
  if (flags < 0 || (flags & kDatabaseFlags) != kDatabaseFlags) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  const std::string path = GetDescriptorTarget(fd);
  // One entry for each path is enough, and a database can get millions of writes.
  if (!IsFirstUse(std::hash<std::string>()(path))) return absl::OkStatus();
  return LogFileAccess(FileAccess::kDatabaseWrite, AT_FDCWD, path.c_str());
}

}  // namespace flockfork
