#include "worker/read_file_check.h"

#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <map>
#include <set>

#include "protocol/map/file_log_format.h"

namespace flockfork {
namespace {

// Inode numbers are not stable on every file system, and a new hard link sets the change time.
using SizeAndTime = std::pair<uint64_t, int64_t>;

struct FirstRead {
  SizeAndTime version;
  bool is_shared = false;  // The worker saw that version too, so it was no private copy.
};

struct FirstReads {
  absl::Mutex mutex;
  std::map<std::string, FirstRead> by_path ABSL_GUARDED_BY(mutex);
};

bool IsVolatilePath(const std::string& path) {
  constexpr const char* kPrefixes[] = {"/proc/", "/run/", "/sys/"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return path.starts_with(prefix); }) ||
         path.ends_with(".pyc");
}

absl::Status CheckVersion(const std::string& path, const SizeAndTime& version) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return absl::OkStatus();  // It was temporary.
  const bool is_shared = version == SizeAndTime(status.st_size, ToNanoseconds(status.st_mtim));
  static auto& reads = *new FirstReads;
  const absl::MutexLock lock(&reads.mutex);
  const FirstRead& first = reads.by_path.insert({path, {version, is_shared}}).first->second;
  if (first.version == version || (!is_shared && !first.is_shared)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "each task opens ", path,
      " after the fork point, and that file has changed during the job; repeat the job"));
}

}  // namespace

absl::Status CheckReadFiles(int log_fd) {
  std::set<std::pair<std::string, SizeAndTime>> reads;
  std::set<std::string> changed_paths;
  FF_RETURN_IF_ERROR(ReadFileLog(log_fd, [&](const FileLogEntry& entry, std::string path) {
    if (entry.access == FileAccess::kChange) {
      changed_paths.insert(std::move(path));
    } else if (entry.access == FileAccess::kRead && !IsVolatilePath(path)) {
      reads.insert({path, {entry.version.size_bytes, entry.modification_time_ns}});
    }
  }));
  for (const auto& [path, version] : reads) {
    if (!changed_paths.contains(path)) FF_RETURN_IF_ERROR(CheckVersion(path, version));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
