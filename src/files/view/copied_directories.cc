#include "files/view/copied_directories.h"

#include <absl/strings/str_split.h>
#include <absl/synchronization/mutex.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <climits>
#include <deque>
#include <set>

#include "files/file_lookup.h"
#include "files/sqlite_files.h"
#include "process/directory_entries.h"
#include "process/directory_identity.h"
#include "process/kernel_time.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

constexpr size_t kMaxSnapshotEntryCount = size_t{1} << 20;

struct LayerFds {
  int upper = -1;
  int lower = -1;
};

struct Overlays {
  static Overlays& GetInstance() {
    static auto* const instance = new Overlays;
    return *instance;
  }

  absl::Mutex mutex;
  absl::flat_hash_map<dev_t, LayerFds> fds_by_device ABSL_GUARDED_BY(mutex);
};

// Returns an invalid descriptor after any error.
UniqueFd OpenInLayer(dev_t device, int LayerFds::*layer, const std::string& path, uint64_t flags) {
  Overlays& overlays = Overlays::GetInstance();
  absl::ReleasableMutexLock lock(&overlays.mutex);
  const auto entry = overlays.fds_by_device.find(device);
  if (entry == overlays.fds_by_device.end()) return {};
  const UniqueFd root(fcntl(entry->second.*layer, F_DUPFD_CLOEXEC, 0));
  lock.Release();
  return OpenWithoutLinks(root.Get(), path, flags).value_or(UniqueFd());
}

// overlayfs gives each copy an origin, and a redirect before it renames one.
UniqueFd OpenCopiedDirectory(dev_t device, const std::string& path) {
  UniqueFd directory = OpenInLayer(device, &LayerFds::upper, path, O_RDONLY | O_DIRECTORY);
  const auto lacks_attribute = [&](const char* name) {
    return fgetxattr(directory.Get(), name, nullptr, 0) < 0 && errno == ENODATA;
  };
  const bool is_copy = fgetxattr(directory.Get(), "trusted.overlay.origin", nullptr, 0) >= 0 &&
                       lacks_attribute("trusted.overlay.redirect") &&
                       lacks_attribute("trusted.overlay.opaque");
  return is_copy ? std::move(directory) : UniqueFd();
}

// Returns the path of the directory's lower half, or an empty string if it has none.
std::string ResolveLowerPath(dev_t device, const std::string& path) {
  std::string upper_path = "/";
  std::string lower_path = "/";
  for (const absl::string_view part : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    upper_path = JoinPath(upper_path, std::string(part));
    const UniqueFd directory =
        OpenInLayer(device, &LayerFds::upper, upper_path, O_RDONLY | O_DIRECTORY);
    char value[PATH_MAX];
    const ssize_t size_bytes =
        fgetxattr(directory.Get(), "trusted.overlay.redirect", value, sizeof value);
    const std::string name = size_bytes > 0 ? std::string(value, size_bytes) : std::string(part);
    if (fgetxattr(directory.Get(), "trusted.overlay.opaque", nullptr, 0) >= 0) {
      lower_path.clear();
    } else if (name.starts_with('/')) {
      lower_path = name;
    } else if (!lower_path.empty()) {
      lower_path = JoinPath(lower_path, name);
    }
  }
  return lower_path;
}

// Follows no link. stx_mode is 0 after an error.
struct statx ReadEntryStatus(int directory_fd, const std::string& name) {
  struct statx status {};
  statx(directory_fd, name.c_str(), AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW,
        STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

bool IsAtOrAfter(const statx_timestamp& time, int64_t time_ns) {
  return ToNanoseconds(timespec{time.tv_sec, time.tv_nsec}) >= time_ns;
}

bool IsEmptyFile(const struct statx& status) {
  return S_ISREG(status.stx_mode) && status.stx_size == 0;
}

// Whether the write-ahead log `name` can have frames that no checkpoint has copied.
bool HasPendingFrames(int directory_fd, const std::string& name) {
  if (ReadEntryStatus(directory_fd, name).stx_size == 0) return false;
  const std::string index_name = GetDatabasePath(name) + "-shm";
  if (!S_ISREG(ReadEntryStatus(directory_fd, index_name).stx_mode)) return true;
  const UniqueFd index(
      openat(directory_fd, index_name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  constexpr size_t kFrameCountIndex = 4;         // SQLite's mxFrame.
  constexpr size_t kCopiedFrameCountIndex = 24;  // SQLite's nBackfill.
  uint32_t header[kCopiedFrameCountIndex + 1] = {};
  return read(index.Get(), header, sizeof header) != sizeof header ||
         header[kFrameCountIndex] != header[kCopiedFrameCountIndex];
}

}  // namespace

void RegisterOverlay(int overlay_fd, int upper_fd, int lower_fd) {
  struct statx status {};
  if (statx(overlay_fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) return;
  Overlays& overlays = Overlays::GetInstance();
  const absl::MutexLock lock(&overlays.mutex);
  overlays.fds_by_device[makedev(status.stx_dev_major, status.stx_dev_minor)] = {upper_fd,
                                                                                 lower_fd};
}

void UnregisterOverlay(int upper_fd) {
  Overlays& overlays = Overlays::GetInstance();
  const absl::MutexLock lock(&overlays.mutex);
  absl::erase_if(overlays.fds_by_device,
                 [upper_fd](const auto& entry) { return entry.second.upper == upper_fd; });
}

bool IsCopiedDirectory(dev_t device, const std::string& path, int64_t birth_time_ns) {
  const UniqueFd directory = OpenCopiedDirectory(device, path);
  return directory.IsValid() &&
         ReadDirectoryIdentity(directory.Get(), "").birth_time_ns == birth_time_ns;
}

OverlaySnapshot::OverlaySnapshot(const MountTable& mounts, int64_t fork_time_ns)
    : fork_time_ns_(fork_time_ns) {
  std::set<dev_t> devices;
  {
    Overlays& overlays = Overlays::GetInstance();
    const absl::MutexLock lock(&overlays.mutex);
    for (const auto& [device, fds] : overlays.fds_by_device) {
      const std::string numbers = absl::StrCat(major(device), ":", minor(device));
      for (const auto& [path, mount] : mounts.GetMounts()) {
        if (mount.device == numbers) devices.insert(device);
      }
    }
  }
  for (const dev_t device : devices) RecordLayer(device);
}

void OverlaySnapshot::RecordLayer(dev_t device) {
  size_t entry_count = 0;
  for (std::deque<std::string> paths = {"/"}; !paths.empty(); paths.pop_front()) {
    const std::string path = paths.front();
    const UniqueFd directory = OpenInLayer(device, &LayerFds::upper, path, O_RDONLY | O_DIRECTORY);
    Entries entries;
    const auto add_entry = [&](const DirectoryEntry& entry) {
      if (!entry.IsDotEntry()) entries.emplace(entry.name, Entry{entry.inode, entry.type});
      return ++entry_count <= kMaxSnapshotEntryCount;
    };
    if (!VisitDirectoryEntries(directory.Get(), add_entry) ||
        entry_count > kMaxSnapshotEntryCount) {
      is_complete_ = false;
      continue;
    }
    if (IsAtOrAfter(ReadEntryStatus(directory.Get(), "").stx_ctime, fork_time_ns_)) {
      absl::erase_if(entries, [&](const auto& entry) {
        return IsAtOrAfter(ReadEntryStatus(directory.Get(), entry.first).stx_btime, fork_time_ns_);
      });
    }
    for (auto& [name, entry] : entries) {
      if (entry.type == DT_DIR) paths.push_back(JoinPath(path, name));
      entry.has_commits = IsDatabaseLog(name) && HasPendingFrames(directory.Get(), name);
    }
    entries_by_directory_[{device, path}] = std::move(entries);
  }
}

std::optional<OverlaySnapshot::Names> OverlaySnapshot::ListRemovedNames(
    dev_t device, const std::string& path, const std::string& name) const {
  const UniqueFd directory = OpenInLayer(device, &LayerFds::upper, path, O_RDONLY | O_DIRECTORY);
  const auto recorded = entries_by_directory_.find(std::pair(device, path));
  const bool is_recorded = recorded != entries_by_directory_.end();
  const struct statx status = ReadEntryStatus(directory.Get(), "");
  if (directory.IsValid() ? !IsAtOrAfter(status.stx_ctime, fork_time_ns_) : !is_recorded) {
    return Names();
  }
  if (!is_recorded && !is_complete_ && !IsAtOrAfter(status.stx_btime, fork_time_ns_)) {
    return std::nullopt;
  }
  const Entries no_entries;
  const Entries& earlier_entries = is_recorded ? recorded->second : no_entries;
  std::vector<std::string> tested_names = {name};
  if (name.empty()) {
    tested_names = ListDirectory(directory.Get(), SIZE_MAX).value_or(std::vector<std::string>());
    for (const auto& entry : earlier_entries) tested_names.push_back(entry.first);
  }
  const std::string lower_path = ResolveLowerPath(device, path);
  Names names;
  for (const std::string& tested_name : tested_names) {
    const struct statx upper = ReadEntryStatus(directory.Get(), tested_name);
    if (const auto earlier = earlier_entries.find(tested_name); earlier != earlier_entries.end()) {
      const bool is_same = upper.stx_mode != 0 && upper.stx_ino == earlier->second.inode &&
                           !IsAtOrAfter(upper.stx_btime, fork_time_ns_);
      // The last reader of a database deletes its -shm and -wal files.
      const std::string database_name = GetDatabasePath(tested_name);
      if (!is_same && earlier->second.type != DT_CHR &&
          (database_name == tested_name || earlier->second.has_commits ||
           !IsSqliteDatabase(directory.Get(), database_name))) {
        names.emplace(tested_name, earlier->second.type == DT_DIR);
      }
      continue;
    }
    if (upper.stx_mode == 0 || lower_path.empty() ||
        (S_ISDIR(upper.stx_mode) &&
         OpenCopiedDirectory(device, JoinPath(path, tested_name)).IsValid())) {
      continue;
    }
    const UniqueFd lower_file = OpenInLayer(device, &LayerFds::lower,
                                            JoinPath(lower_path, tested_name), O_PATH | O_NOFOLLOW);
    const struct statx lower = ReadEntryStatus(lower_file.Get(), "");
    if (S_ISCHR(upper.stx_mode) ||
        (lower.stx_mode != 0 && !(IsEmptyFile(lower) && S_ISREG(upper.stx_mode)))) {
      names.emplace(tested_name, S_ISDIR(lower.stx_mode));
    }
  }
  return names;
}

}  // namespace flockfork
