#include "files/system_files.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "base/text_file.h"
#include "files/block_cache.h"
#include "process/kernel_time.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kChangeMask = IN_MODIFY | IN_ATTRIB | IN_CREATE | IN_DELETE | IN_MOVE;
constexpr Duration kUnwatchedLifetime = 1min;
constexpr uint64_t kMaxContentBytes = uint64_t{512} << 20;
// /usr/local is always served. The rest belongs to the kernel, or is only documentation.
constexpr std::string_view kSkippedPaths[] = {"lib/firmware", "lib/modules", "local",
                                              "share/doc",    "share/info",  "share/man"};
// Each installation generates other bytes for these caches.
constexpr std::string_view kSkippedNames[] = {".uuid", "__pycache__", "classes.jsa",
                                              "icon-theme.cache", "ls-R"};

bool IsSkippedName(std::string_view name) { return std::ranges::count(kSkippedNames, name) > 0; }

int64_t GetNanoseconds(const statx_timestamp& time) {
  return ToNanoseconds(timespec{time.tv_sec, time.tv_nsec});
}

std::string DescribeMounts(const fs::path& root) {
  std::string description;
  const std::string text = ReadTextFile("/proc/self/mountinfo").value_or("");
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (absl::StrContains(line, " " + root.native())) absl::StrAppend(&description, line);
  }
  return description;
}

}  // namespace

class SystemFiles::Walk {
 public:
  explicit Walk(const fs::path& root) : root_(root) {}

  Snapshot CreateSnapshot() {
    snapshot_.mount_text = DescribeMounts(root_);
    snapshot_.watch.Reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    snapshot_.digest = DigestDirectory("");
    if (!snapshot_.watch.IsValid()) snapshot_.expiry_time = Clock::now() + kUnwatchedLifetime;
    return std::move(snapshot_);
  }

 private:
  std::string DigestDirectory(const fs::path& relative_path) {
    const fs::path path = root_ / relative_path;
    if (inotify_add_watch(snapshot_.watch.Get(), path.c_str(), kChangeMask) < 0) {
      snapshot_.watch.Reset();
    }
    const UniqueFd directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    auto names = ListDirectory(directory.Get(), SIZE_MAX).value_or(std::vector<std::string>());
    std::ranges::sort(names);
    std::string description;
    for (const std::string& name : names) {
      if (IsSkippedName(name)) continue;
      absl::StrAppend(&description, name, "/", DescribeEntry(directory.Get(), name, relative_path),
                      "\n");
    }
    return ComputeDigest(description);
  }

  std::string DescribeEntry(int directory_fd, const std::string& name,
                            const fs::path& directory_path) {
    struct statx status {};
    statx(directory_fd, name.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
          STATX_BASIC_STATS | STATX_BTIME, &status);
    if (S_ISDIR(status.stx_mode)) {
      const fs::path path = directory_path / name;
      const bool is_skipped = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
                              std::ranges::count(kSkippedPaths, path.native()) > 0;
      return is_skipped ? "" : DigestDirectory(path);
    }
    snapshot_.change_time_ns = std::max(snapshot_.change_time_ns, GetNanoseconds(status.stx_ctime));
    if (std::error_code error; S_ISLNK(status.stx_mode)) {
      return read_symlink(root_ / directory_path / name, error);
    }
    // A package gives its files the time of its build. An installation script or an editor gives
    // them another time on each host.
    const int64_t modification_time_ns = GetNanoseconds(status.stx_mtime);
    const bool was_written_here = S_ISREG(status.stx_mode) &&
                                  (status.stx_mask & STATX_BTIME) != 0 &&
                                  modification_time_ns >= GetNanoseconds(status.stx_btime);
    if (was_written_here && content_bytes_ + status.stx_size <= kMaxContentBytes) {
      content_bytes_ += status.stx_size;
      const auto contents = ReadTextFile(root_ / directory_path / name, kMaxContentBytes);
      if (contents.ok()) return absl::StrCat(status.stx_mode, " ", ComputeDigest(*contents));
    }
    return absl::StrCat(status.stx_mode, " ", status.stx_size, " ", modification_time_ns);
  }

  const fs::path& root_;
  Snapshot snapshot_;
  uint64_t content_bytes_ = 0;
};

bool SystemFiles::Snapshot::IsOutdated(const fs::path& root) const {
  char buffer[4096];
  for (ssize_t size_bytes = 0; (size_bytes = read(watch.Get(), buffer, sizeof buffer)) > 0;) {
    inotify_event event{};
    for (const char* next = buffer; next < buffer + size_bytes; next += sizeof event + event.len) {
      std::memcpy(&event, next, sizeof event);
      if (event.len == 0 || !IsSkippedName(next + sizeof event)) return true;
    }
  }
  return Clock::now() >= expiry_time || DescribeMounts(root) != mount_text;
}

SystemFiles& SystemFiles::GetInstance() {
  static auto* const instance = new SystemFiles("/usr");
  return *instance;
}

std::optional<std::string> SystemFiles::WaitForDigest(TimePoint deadline, int64_t time_ns) {
  const absl::MutexLock lock(&mutex_);
  const auto has_snapshot = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (snapshot_.has_value() && !snapshot_->IsOutdated(root_)) return true;
    snapshot_.reset();
    if (!std::exchange(needs_walk_, true)) thread_.RequestStep();
    return false;
  };
  if (!walk_ended_.WaitUntil(mutex_, deadline, has_snapshot)) return std::nullopt;
  return snapshot_->change_time_ns < time_ns ? snapshot_->digest : "";
}

bool SystemFiles::IsInUse() {
  const absl::MutexLock lock(&mutex_);
  return snapshot_.has_value() || needs_walk_;
}

TimePoint SystemFiles::UpdateSnapshot() {
  if (const absl::MutexLock lock(&mutex_); !needs_walk_) return TimePoint::max();
  Snapshot snapshot = Walk(root_).CreateSnapshot();
  const absl::MutexLock lock(&mutex_);
  snapshot_ = std::move(snapshot);
  needs_walk_ = false;
  walk_ended_.NotifyAll();
  return TimePoint::max();
}

}  // namespace flockfork
