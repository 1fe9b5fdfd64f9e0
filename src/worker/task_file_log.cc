#include "worker/task_file_log.h"

#include <absl/synchronization/mutex.h>
#include <fnmatch.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <set>

#include "protocol/map/file_checksum.h"
#include "system/temporary_directories.h"

namespace flockfork {
namespace {

// These describe a host or a process, and so are meant to differ.
constexpr std::array kHostFilePatterns = {
    "/etc/host*",        "/etc/resolv.conf",  "/etc/machine-id", "/etc/passwd",
    "/etc/group",        "/etc/localtime",    "/etc/timezone",   "/etc/mtab",
    "/etc/fstab",        "/etc/ld.so.cache",  "/etc/*-release",  "/etc/debian_version",
    "/dev/shm/sem.*",    "/tmp/hsperfdata_*", "/var/lib/sss/*",  "/run/systemd/*",
    "/var/cache/nscd/*", "/var/yp/*"};

bool IsHostFile(const std::string& path) {
  return std::ranges::any_of(kHostFilePatterns, [&path](const char* pattern) {
    return fnmatch(pattern, path.c_str(), /*flags=*/0) == 0;
  });
}

bool IsTemporaryFileOfTask(const std::string& path, int64_t start_time_ns) {
  std::error_code error;
  const std::string real_path = std::filesystem::canonical(path, error);
  return std::ranges::any_of(ListTemporaryDirectories(), [&](const std::string& directory) {
    const std::string entry_path = real_path.substr(0, real_path.find('/', directory.size() + 1));
    struct statx status {};
    return real_path.starts_with(directory + "/") &&
           statx(AT_FDCWD, entry_path.c_str(), /*flags=*/0, STATX_CTIME | STATX_BTIME, &status) ==
               0 &&
           GetBirthTimeNanoseconds(status) >= start_time_ns;
  });
}

// Python's cache file has the time of its source, which it stands for, and any task can write it.
std::optional<std::string> FindPythonSource(const std::filesystem::path& path) {
  if (path.parent_path().filename() != "__pycache__") return std::nullopt;
  const std::string name = path.filename();
  return path.parent_path().parent_path() / (name.substr(0, name.find('.')) + ".py");
}

class ChecksumCache {
 public:
  absl::StatusOr<uint64_t> GetChecksum(const std::string& path, const FileVersion& version) {
    const absl::MutexLock lock(&mutex_);
    auto& [known_version, checksum] = checksums_[path];
    if (known_version != version) {
      FF_ASSIGN_OR_RETURN(checksum, ComputeFileChecksum(path, version));
      known_version = version;
    }
    return checksum;
  }

 private:
  absl::Mutex mutex_;
  std::map<std::string, std::pair<FileVersion, uint64_t>> checksums_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<OpenedFile> DescribeFile(const std::string& path, const FileVersion& version) {
  static auto* const cache = new ChecksumCache;
  if (version == FileVersion() || access(path.c_str(), R_OK) != 0) return OpenedFile{path};
  FF_ASSIGN_OR_RETURN(const uint64_t checksum, cache->GetChecksum(path, version));
  return OpenedFile{path, version, checksum};
}

// The task has deleted a file that the worker cannot find. Another device means a collected file,
// or the task's copy of a container's tmpfs.
bool IsPrivateToTask(const FileLogEntry& entry, const std::string& path, int64_t start_time_ns) {
  struct stat status {};
  return entry.version != FileVersion() &&
         (stat(path.c_str(), &status) != 0 || status.st_dev != entry.device ||
          (entry.version.change_time_ns >= start_time_ns &&
           IsTemporaryFileOfTask(path, start_time_ns)));
}

std::string NormalizePath(const std::filesystem::path& path) {
  const std::filesystem::path normal_path = path.lexically_normal();
  return normal_path.has_filename() ? normal_path : normal_path.parent_path();
}

// Whether the normalized `path` is `directory` or below it.
bool IsInDirectory(const std::string& path, const std::string& directory) {
  return (path + "/").starts_with(NormalizePath(directory) + "/");
}

// Whether `path` replaces a mount that this host lacks (restore/mount_restore.cc). Each process has
// its own placeholder, but no task can have created an entry there.
bool IsMountPlaceholder(const std::string& path, const struct stat& status) {
  struct statvfs file_system {};
  return status.st_mode == (S_IFDIR | 0111) && statvfs(path.c_str(), &file_system) == 0 &&
         (file_system.f_flag & ST_RDONLY) != 0;
}

// Returns whether every host has entries of its own in the directory `path`, or only this task has
// the directory.
bool IsLocalDirectory(const FileLogEntry& entry, const std::string& path, int64_t start_time_ns) {
  // The host lacks the working directory.
  if (NormalizePath(path) == "." || NormalizePath(path).starts_with("..")) return false;
  std::error_code error;
  const std::string real_path = NormalizePath(std::filesystem::weakly_canonical(path, error));
  struct stat status {};
  stat(path.c_str(), &status);
  return (status.st_dev != entry.device && !IsMountPlaceholder(path, status)) ||
         IsHostFile(real_path) || real_path == "/" || real_path == "/dev" ||
         (real_path.starts_with("/dev/") && !real_path.starts_with("/dev/shm/")) ||
         std::ranges::count(ListTemporaryDirectories(), real_path) > 0 ||
         IsTemporaryFileOfTask(path, start_time_ns);
}

OpenedFile DescribeDirectory(const std::string& path, int64_t worker_start_time_ns) {
  DirectoryListing listing{.worker_start_time_ns = worker_start_time_ns};
  std::tie(listing.inode, listing.birth_time_ns) = ReadFileIdentity(path);
  for (const auto& [hash, entry] : HashDirectoryEntries(path)) {
    std::error_code error;
    const bool is_new =
        entry.is_directory(error) && ReadFileIdentity(entry.path()).second >= worker_start_time_ns;
    (is_new ? listing.new_hashes : listing.hashes).push_back(hash);
  }
  return {.path = path, .is_listed = true, .listing = std::move(listing)};
}

}  // namespace

int64_t GetWorkerStartNanoseconds() {
  static const int64_t time_ns = ReadFileClockNanoseconds();
  return time_ns;
}

absl::StatusOr<std::vector<OpenedFile>> EvaluateTaskFileLog(int log_fd, int64_t start_time_ns,
                                                            std::vector<Removal>& removals) {
  std::map<std::tuple<std::string, uint64_t, int64_t>, FileLogEntry> reads;
  std::set<std::pair<std::string, FileAccess>> missing_paths;
  // A program may test the path of its output, and Python tests the directories of its modules.
  std::set<std::string> optional_paths;
  std::map<std::string, FileLogEntry> listings;
  std::string working_directory;
  FF_RETURN_IF_ERROR(ReadFileLog(log_fd, [&](const FileLogEntry& entry, const std::string& path) {
    if (entry.access == FileAccess::kWorkingDirectory) {
      working_directory = path;
    } else if (entry.access == FileAccess::kDeferredRemoval) {
      removals.push_back({entry.version.inode, path});
    } else if (entry.access == FileAccess::kListing) {
      listings.try_emplace(path, entry);
    } else if (entry.access == FileAccess::kFailedResolution) {
      missing_paths.erase({path.substr(0, path.rfind('/')), FileAccess::kFailedLinkLookup});
    } else if (IsFailedLookup(entry.access)) {
      missing_paths.emplace(path, entry.access);
    } else if (entry.access != FileAccess::kRead) {
      optional_paths.insert(NormalizePath(path));
    } else if (!IsHostFile(path)) {
      reads.try_emplace({path, entry.version.inode, entry.version.change_time_ns}, entry);
      // grep(1) opens a directory as a file before it lists it, and skips it after an error.
      if (IsInDirectory(working_directory, path)) listings.try_emplace(path, entry);
    }
  }));
  std::vector<OpenedFile> files;
  for (const auto& [path, lookup] : missing_paths) {
    const std::string prefix = NormalizePath(path) + "/";
    const auto descendant = optional_paths.lower_bound(prefix);
    if (descendant != optional_paths.end() && descendant->starts_with(prefix)) continue;
    // Python looks for the source of a warning.
    if (!optional_paths.contains(NormalizePath(path)) && !path.ends_with(".py") &&
        !IsHostFile(path) && access(path.c_str(), F_OK) != 0) {
      files.push_back({.path = path, .is_link_lookup = lookup == FileAccess::kFailedLinkLookup});
    }
  }
  for (const auto& [path, entry] : listings) {
    // A recursive deletion lists the directory too.
    if (std::ranges::count(removals, NormalizePath(path), &Removal::path) == 0 &&
        !IsLocalDirectory(entry, path, start_time_ns)) {
      files.push_back(DescribeDirectory(path, GetWorkerStartNanoseconds()));
    }
  }
  for (const auto& [key, entry] : reads) {
    const std::optional<std::string> source_path = FindPythonSource(std::get<0>(key));
    const std::string path = source_path.value_or(std::get<0>(key));
    const FileVersion version = ReadFileVersion(AT_FDCWD, path.c_str()).value_or(FileVersion());
    if (!source_path.has_value()) {
      if (IsPrivateToTask(entry, path, start_time_ns)) continue;
      // The task has hidden an old file from itself, or has created the file that it had missed.
      if (entry.version == FileVersion() && version != FileVersion() &&
          (version.change_time_ns < start_time_ns || IsTemporaryFileOfTask(path, start_time_ns))) {
        continue;
      }
      if (version != entry.version) return MakeOpenedFileError(path, "has changed during the job");
    }
    FF_ASSIGN_OR_RETURN(files.emplace_back(), DescribeFile(path, version));
  }
  return files;
}

}  // namespace flockfork
