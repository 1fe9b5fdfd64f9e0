#include "map/shim/loaded_file_log.h"

#include <absl/strings/strip.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <thread>

#include "base/time.h"
#include "map/shim/clone_marker.h"
#include "map/shim/descriptors.h"
#include "map/shim/private_heap.h"
#include "protocol/map/inherited_path.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// The name of the memfd continues with the task's start time.
constexpr char kTaskLogNamePrefix[] = "flockfork-task-files-";

struct TaskLog {
  bool is_in_task = false;
  int64_t start_time_ns = 0;
  std::string path;  // In procfs. Empty if the task's process is out of reach.
  int fd = -1;       // Unless the program has closed it. Saves the open.
  std::optional<FileId> file_id;
};

TaskLog FindLogOfAncestor() {
  const std::optional<pid_t> pid = FindClonePid();
  if (!pid.has_value()) return {};
  for (const int fd : ListProcDirectory(*pid, "fd").value_or(std::vector<int>())) {
    const std::string name = absl::StrCat("fd/", fd);
    const std::string target = ReadProcLink(*pid, name).value_or("");
    if (absl::string_view suffix = target;
        absl::ConsumePrefix(&suffix, absl::StrCat("/memfd:", kTaskLogNamePrefix))) {
      return {true, static_cast<int64_t>(ParseNumber(suffix)), GetProcPath(*pid, name)};
    }
  }
  return {.is_in_task = true};
}

// Never destroyed, because programs use files in exit handlers, and in other threads.
std::atomic<const TaskLog*>& GetTaskLogPointer() {
  static std::atomic<const TaskLog*> log = [] {
    const PrivateHeapScope private_heap;
    return new TaskLog(FindLogOfAncestor());
  }();
  return log;
}

const TaskLog& GetTaskLog() { return *GetTaskLogPointer(); }

// The program can clear its environment, as `env -i` does.
[[gnu::constructor]] void SaveResidentLogPath() { GetResidentLogPath(); }

absl::Status AppendEntry(FileLogEntry entry, const std::string& path) {
  entry.path_length = path.size();
  const std::string bytes = std::string(reinterpret_cast<const char*>(&entry), sizeof entry) + path;
  const TaskLog& task_log = GetTaskLog();
  int fd = task_log.fd;
  UniqueFd new_fd;
  if (fd < 0 || GetFileId(fd) != task_log.file_id) {
    const std::string log_path = task_log.is_in_task
                                     ? task_log.path
                                     : FindInheritedPath(kFileLogFd).value_or(GetResidentLogPath());
    // The descriptor number can have been reused, or the task's process can have exited.
    if (std::error_code error;
        task_log.is_in_task &&
        !absl::StrContains(std::filesystem::read_symlink(log_path, error).native(),
                           kTaskLogNamePrefix)) {
      return absl::OkStatus();
    }
    new_fd.Reset(TEMP_FAILURE_RETRY(open(log_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC)));
    if (!new_fd.IsValid() && task_log.is_in_task) return absl::OkStatus();
    fd = new_fd.Get();
  }
  if (fd >= 0 && write(fd, bytes.data(), bytes.size()) == std::ssize(bytes))
    return absl::OkStatus();
  return MakeErrnoError("cannot log the use of %s", path);
}

// Combines the device and the inode.
uint64_t ReadDirectoryId(const char* path) {
  struct stat status {};
  stat(path, &status);
  return (status.st_dev << 32) ^ status.st_ino;
}

bool IsInDeletedDirectory() {
  char byte = 0;
  return syscall(SYS_getcwd, &byte, sizeof byte) < 0 && errno == ENOENT;
}

struct TaskWorkingDirectory {
  std::filesystem::path path;  // At the fork point.
  uint64_t id = 0;
  int substitute_fd = 0;  // In the task's process. 0 unless its host lacks `path`.

  bool IsNamedBy(const char* name) const {
    return (path / name / "").lexically_normal() == path / "";
  }
};

// With `absolute_path`, allocates only if the host lacks the directory and that path may name it.
std::optional<TaskWorkingDirectory> ReadTaskWorkingDirectory(const char* absolute_path = nullptr) {
  const UniqueFd fd(
      TEMP_FAILURE_RETRY(open(GetTaskLog().path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
  struct {
    FileLogEntry entry;
    std::array<char, 256> path_start{};
  } start;
  const FileLogEntry& entry = start.entry;
  if (pread(fd.Get(), &start, sizeof start, 0) < static_cast<ssize_t>(sizeof entry) ||
      entry.access != FileAccess::kWorkingDirectory) {
    return std::nullopt;
  }
  const std::string_view prefix(start.path_start.data(),
                                std::min<size_t>(entry.path_length, start.path_start.size()));
  const auto may_name_directory = [prefix](std::string_view path) {
    return path.starts_with(prefix) ||
           std::ranges::any_of(std::array{"//", "/./", "/../"}, [path](const char* part) {
             return path.find(part) != std::string_view::npos;
           });
  };
  if (absolute_path != nullptr &&
      (entry.version.inode == 0 || !may_name_directory(absolute_path))) {
    return std::nullopt;
  }
  std::string path(entry.path_length, '\0');
  if (pread(fd.Get(), path.data(), path.size(), sizeof entry) <= 0) return std::nullopt;
  return TaskWorkingDirectory{path, entry.device, static_cast<int>(entry.version.inode)};
}

// File times come from the coarse clock, so a second write within one tick keeps the version.
void WaitForNextClockTick(int64_t change_time_ns) {
  while (ReadFileClockNanoseconds() == change_time_ns) std::this_thread::sleep_for(1ms);
}

}  // namespace

const char* GetResidentLogPath() {
  static const char* const path = std::getenv(kFileLogVariable);
  return path;
}

absl::StatusOr<int> CreateTaskFileLog(const std::string& working_directory) {
  const int64_t time_ns = ReadFileClockNanoseconds();
  const UniqueFd file(memfd_create(absl::StrCat(kTaskLogNamePrefix, time_ns).c_str(), MFD_CLOEXEC));
  const int fd = file.IsValid() ? fcntl(file.Get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1) : -1;
  if (fd < 0 || fcntl(fd, F_SETFL, O_APPEND) != 0) {
    return MakeErrnoError("cannot create the log of the task's files");
  }
  GetTaskLogPointer() =
      new TaskLog{true, time_ns, GetProcPath(getpid(), absl::StrCat("fd/", fd)), fd, GetFileId(fd)};
  FileLogEntry entry{.device = ReadDirectoryId("."), .access = FileAccess::kWorkingDirectory};
  if (IsInDeletedDirectory()) {
    const UniqueFd substitute(static_cast<int>(syscall(SYS_open, ".", O_PATH | O_CLOEXEC)));
    entry.version.inode = std::max(0, fcntl(substitute.Get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  }
  FF_RETURN_IF_ERROR(AppendEntry(entry, working_directory));
  return fd;
}

std::optional<std::string> FindTaskWorkingDirectory() {
  const std::optional<TaskWorkingDirectory> directory = ReadTaskWorkingDirectory();
  if (!directory.has_value() || directory->id != ReadDirectoryId(".")) return std::nullopt;
  return directory->path;
}

bool IsMissingWorkingDirectory(const char* path) {
  return FindWorkingDirectorySubstitute(path).has_value();
}

std::optional<std::string> FindWorkingDirectorySubstitute(const char* path) {
  if (*path == '\0' || !GetTaskLog().is_in_task) return std::nullopt;
  const bool is_in_deleted_directory = IsInDeletedDirectory();
  if (!is_in_deleted_directory && *path != '/') return std::nullopt;
  const PrivateHeapScope private_heap;
  const std::optional<TaskWorkingDirectory> directory =
      ReadTaskWorkingDirectory(*path == '/' ? path : nullptr);
  if (!directory.has_value() || !directory->IsNamedBy(path)) return std::nullopt;
  if (is_in_deleted_directory && directory->id == ReadDirectoryId(".")) return ".";
  if (*path != '/' || directory->substitute_fd == 0) return std::nullopt;
  const std::string link = std::filesystem::path(GetTaskLog().path)
                               .replace_filename(absl::StrCat(directory->substitute_fd, "/."));
  // The program can have reused the descriptor number.
  return directory->id == ReadDirectoryId(link.c_str()) ? std::optional(link) : std::nullopt;
}

int64_t GetTaskStartNanoseconds() { return GetTaskLog().start_time_ns; }

absl::Status LogFileAccess(FileAccess access, int directory_fd, const char* path) {
  const bool is_in_task = GetTaskLog().is_in_task;
  if (is_in_task ? access == FileAccess::kLinkResolution
                 : (IsFailedLookup(access) || access == FileAccess::kListing ||
                    GetResidentLogPath() == nullptr)) {
    return absl::OkStatus();
  }
  const PrivateHeapScope private_heap;
  struct stat status {};
  const bool exists = fstatat(directory_fd, path, &status, /*flags=*/0) == 0;
  // Only a task can lack a file that the parent has.
  if (access == FileAccess::kRead && (exists ? !S_ISREG(status.st_mode) : !is_in_task)) {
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
  if (access == FileAccess::kRead && !is_in_task) WaitForNextClockTick(version.change_time_ns);
  return AppendEntry({version, status.st_dev, is_in_task ? 0 : ReadMountId("/"), access}, text);
}

FileAccess ClassifyLinkLookup(std::string_view path) {
  [[gnu::tls_model("initial-exec")]] thread_local size_t previous_path_hash = 0;
  const std::hash<std::string_view> hash_path;
  const size_t directory_hash = hash_path(path.substr(0, path.rfind('/')));
  return std::exchange(previous_path_hash, hash_path(path)) == directory_hash
             ? FileAccess::kFailedResolution
             : FileAccess::kFailedLinkLookup;
}

bool IsSystemFileOfTask(std::string_view path) {
  constexpr std::array kDirectories = {"/bin/",
                                       "/etc/",
                                       "/lib/",
                                       "/lib64/",
                                       "/sbin/",
                                       "/usr/bin/",
                                       "/usr/lib/",
                                       "/usr/lib64/",
                                       "/usr/libexec/",
                                       "/usr/sbin/",
                                       "/usr/share/locale/"};
  return GetTaskLog().is_in_task &&
         std::ranges::any_of(kDirectories,
                             [path](const char* directory) { return path.starts_with(directory); });
}

absl::Status LogApplicationFile(FileAccess access, const char* path) {
  return IsSystemFileOfTask(path) ? absl::OkStatus() : LogFileAccess(access, AT_FDCWD, path);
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

absl::Status LogDeferredRemoval(uint64_t inode, const std::string& path) {
  return AppendEntry({.version = {.inode = inode}, .access = FileAccess::kDeferredRemoval}, path);
}

}  // namespace flockfork
