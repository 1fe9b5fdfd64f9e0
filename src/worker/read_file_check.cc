#include "worker/read_file_check.h"

#include <absl/strings/match.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "process/mounts.h"
#include "proto/map_task.pb.h"
#include "protocol/map/file_log_format.h"
#include "protocol/view_inode.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using ReadFile = proto::ReadFileList::File;

constexpr int64_t kZfsMagic = 0x2fc12fc1;
constexpr int64_t kLocalTypes[] = {EXT4_SUPER_MAGIC,      XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                   F2FS_SUPER_MAGIC,      TMPFS_MAGIC,     SQUASHFS_MAGIC,
                                   OVERLAYFS_SUPER_MAGIC, kZfsMagic,       EROFS_SUPER_MAGIC_V1};
// These two bound the size of a task's result.
constexpr size_t kMaxLookupCount = 1 << 14;
constexpr size_t kMaxListedNameCount = 1 << 16;

// Each JVM opens the counters of all others. An upgrade of Flockfork replaces its libraries below a
// stored image.
bool IsVolatilePath(const std::string& path) {
  constexpr const char* kPrefixes[] = {"/proc/", "/run/", "/sys/"};
  return !path.starts_with('/') ||
         std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return path.starts_with(prefix); }) ||
         absl::StrContains(path, "/hsperfdata_") || absl::StrContains(path, "/__pycache__") ||
         path.ends_with(".pyc") || fs::path(path).filename().native().starts_with("libflockfork");
}

// Processes that only read a database create and delete these.
bool IsCoordinationFile(const std::string& path) {
  constexpr const char* kSuffixes[] = {"-journal", "-shm", "-wal", ".lck", ".lock"};
  return std::ranges::any_of(kSuffixes, [&](const char* suffix) { return path.ends_with(suffix); });
}

// Returns 0 if the file system has none.
int64_t ReadBirthTime(const std::string& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_BTIME, &status);
  return (status.stx_mask & STATX_BTIME) != 0 ? ToNanoseconds(status.stx_btime) : 0;
}

// A new hard link or mode sets only the change time. A rename sets it together with the directory's
// modification time, until the next change of that directory.
int64_t GetUpdateTime(const fs::path& path, const struct stat& status) {
  constexpr int64_t kMaxRenameNanoseconds = 10'000'000;
  const int64_t change_time_ns = ToNanoseconds(status.st_ctim);
  std::error_code error;
  struct stat directory {};
  stat(canonical(path, error).parent_path().c_str(), &directory);
  if (status.st_nlink == 1 && status.st_ctim.tv_nsec != 0 &&
      std::abs(ToNanoseconds(directory.st_mtim) - change_time_ns) < kMaxRenameNanoseconds) {
    return change_time_ns;
  }
  return std::min(change_time_ns, std::max(ToNanoseconds(status.st_mtim), ReadBirthTime(path)));
}

// The worker sees the files that the task has seen, except for the task's private writes.
class ReadFileLister {
 public:
  explicit ReadFileLister(int64_t start_time_ns) : start_time_ns_(start_time_ns) {
    stat("/", &root_status_);
    list_.set_boot_id(GetBootId());
  }

  void AddRead(const std::string& path, const FileLogEntry& entry) {
    const Location location = LocatePath(path);
    const struct stat& status = location.status;
    const bool precedes_task = entry.version.change_time_ns < start_time_ns_;
    // Otherwise another process has deleted it since.
    if (!location.exists && !(precedes_task && status.st_dev == entry.device)) return;
    ReadFile& file = AddFile(path, location, ReadFile::READ);
    file.set_size_bytes(entry.version.size_bytes);
    file.set_modification_time_ns(entry.modification_time_ns);
    const bool is_unchanged = location.exists &&
                              std::cmp_equal(status.st_size, file.size_bytes()) &&
                              ToNanoseconds(status.st_mtim) == file.modification_time_ns();
    // A private copy is later than its original.
    file.set_is_current(is_unchanged || !location.exists ||
                        ToNanoseconds(status.st_ctim) >= entry.version.change_time_ns);
    // After a package upgrade, the worker has this host's /usr and its task the parent's.
    const uint64_t inode = GetComparableInode(entry.version.inode);
    if (location.has_stable_inodes && inode == GetComparableInode(status.st_ino)) {
      file.set_inode(inode);
    }
    // A later file can be one that the task has made without the shim's knowledge.
    const int64_t birth_time_ns = precedes_task ? 0 : ReadBirthTime(path);
    if (file.is_current() &&
        (precedes_task || (birth_time_ns != 0 && birth_time_ns < start_time_ns_))) {
      file.set_update_time_ns(
          is_unchanged ? GetUpdateTime(path, status)
                       : std::min(entry.version.change_time_ns, entry.modification_time_ns));
    }
  }

  void AddLookup(const std::string& path, bool was_found) {
    if (IsCoordinationFile(path) || lookup_count_ == kMaxLookupCount) return;
    const Location location = LocatePath(path);
    const bool is_confirmed =
        location.exists
            ? S_ISREG(location.status.st_mode) &&
                  (was_found || ToNanoseconds(location.status.st_ctim) >= start_time_ns_)
            : !was_found;
    if (!is_confirmed) return;
    ++lookup_count_;
    ReadFile& file = AddFile(path, location, was_found ? ReadFile::FOUND : ReadFile::MISSING);
    file.set_is_current(true);
  }

  // The worker lacks a private link, and has a later target of one that has changed since.
  void AddLink(const fs::path& path, const std::string& canonical_path) {
    std::error_code error;
    if (lookup_count_ == kMaxLookupCount || IsSystemPath(canonical_path) ||
        canonical(path, error) == path || error) {
      return;
    }
    ++lookup_count_;
    proto::ReadFileList::Link& link = *list_.add_links();
    link.set_path(path);
    link.set_canonical_path(canonical_path);
    link.set_is_local(LocatePath(path.parent_path()).is_local || LocatePath(path).is_local);
  }

  // A served listing is the same in all tasks of a fork, and could need the parent's host.
  void AddListing(const std::string& path) {
    if (listed_name_count_ >= kMaxListedNameCount) return;
    const Location location = LocatePath(path);
    if (!location.exists || location.is_served) return;
    const UniqueFd directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    const auto names = ListDirectory(directory.Get(), kMaxListedNameCount - listed_name_count_);
    if (!names.ok() || (listed_name_count_ += names->size()) >= kMaxListedNameCount) return;
    proto::ReadFileList::Listing& listing = *list_.add_listings();
    listing.set_path(path);
    listing.set_is_local(location.is_local);
    listing.set_modification_time_ns(ToNanoseconds(location.status.st_mtim));
    for (const std::string& name : *names) listing.add_name_hashes(HashFileName(name));
  }

  const proto::ReadFileList& GetList() const { return list_; }

 private:
  struct Location {
    bool exists = false;
    struct stat status {};  // Otherwise that of the nearest directory above the path.
    bool is_served = false;
    bool is_local = false;
    bool has_stable_inodes = false;
  };

  Location LocatePath(fs::path path) {
    Location location;
    location.exists = stat(path.c_str(), &location.status) == 0;
    for (bool exists = location.exists; !exists && path.has_relative_path();) {
      path = path.parent_path();
      exists = stat(path.c_str(), &location.status) == 0;
    }
    const dev_t device = location.status.st_dev;
    const int64_t type = GetFileSystemType(path, device);
    const bool is_local_type = std::ranges::count(kLocalTypes, type) > 0;
    // Beside a served root directory, another overlay is one of the host's own.
    location.is_served = type == OVERLAYFS_SUPER_MAGIC &&
                         (device == root_status_.st_dev ||
                          GetFileSystemType("/", root_status_.st_dev) != OVERLAYFS_SUPER_MAGIC);
    location.is_local = is_local_type && !location.is_served;
    location.has_stable_inodes = is_local_type || type == NFS_SUPER_MAGIC;
    return location;
  }

  ReadFile& AddFile(const fs::path& path, const Location& location, ReadFile::Use use) {
    ReadFile& file = *list_.add_files();
    file.set_path(path);
    file.set_use(use);
    file.set_is_served(location.is_served);
    file.set_is_local(location.is_local);
    if (struct stat directory{};
        use == ReadFile::READ && stat(path.parent_path().c_str(), &directory) == 0) {
      file.set_directory_time_ns(ToNanoseconds(directory.st_mtim));
    }
    return file;
  }

  int64_t GetFileSystemType(const std::string& path, dev_t device) {
    const auto [entry, is_new] = types_by_device_.try_emplace(device);
    if (struct statfs file_system{}; is_new && statfs(path.c_str(), &file_system) == 0) {
      entry->second = file_system.f_type;
    }
    return entry->second;
  }

  const int64_t start_time_ns_;
  struct stat root_status_ {};
  std::map<dev_t, int64_t> types_by_device_;
  size_t lookup_count_ = 0;
  size_t listed_name_count_ = 0;
  proto::ReadFileList list_;
};

}  // namespace

absl::StatusOr<std::string> ListReadFiles(int log_fd, int64_t start_time_ns) {
  std::map<std::tuple<std::string, uint64_t, uint64_t, int64_t>, FileLogEntry> reads;
  std::map<FileAccess, std::set<std::string>> paths_by_access;
  std::set<std::pair<std::string, std::string>> links;
  FF_RETURN_IF_ERROR(ReadFileLog(log_fd, [&](const FileLogEntry& entry, const std::string& text) {
    const size_t path_length = text.find('\0');
    const std::string path = SimplifyPath(text.substr(0, path_length));
    if (IsVolatilePath(path)) return;
    if (entry.access == FileAccess::kLinkResolution)
      links.emplace(path, text.substr(path_length + 1));
    const bool is_change = entry.access == FileAccess::kPrivateCopy && IsCoordinationFile(path);
    paths_by_access[is_change ? FileAccess::kChange : entry.access].insert(path);
    // Only the reads before the copy are of the original.
    if (entry.access != FileAccess::kRead ||
        paths_by_access[FileAccess::kPrivateCopy].contains(path)) {
      return;
    }
    reads[{path, entry.version.inode, entry.version.size_bytes, entry.modification_time_ns}] =
        entry;
  }));
  const auto has_access = [&](const std::string& path, FileAccess access) {
    return paths_by_access[access].contains(path);
  };
  const auto was_changed = [&](fs::path path) {
    while (path.has_relative_path() && !has_access(path, FileAccess::kChange)) {
      path = path.parent_path();
    }
    return path.has_relative_path();
  };
  ReadFileLister lister(start_time_ns);
  for (const auto& [key, entry] : reads) {
    const std::string& path = std::get<std::string>(key);
    if (!was_changed(path)) lister.AddRead(path, entry);
  }
  for (const auto& [path, canonical_path] : links) {
    if (!was_changed(path)) lister.AddLink(path, canonical_path);
  }
  // A path with both results can be a link of the task's own.
  for (const std::string& path : paths_by_access[FileAccess::kFailedLookup]) {
    if (!was_changed(path) && !has_access(path, FileAccess::kRead) &&
        !has_access(path, FileAccess::kSuccessfulLookup)) {
      lister.AddLookup(path, /*was_found=*/false);
    }
  }
  for (const std::string& path : paths_by_access[FileAccess::kSuccessfulLookup]) {
    if (!was_changed(path) && !has_access(path, FileAccess::kRead)) {
      lister.AddLookup(path, /*was_found=*/true);
    }
  }
  for (const std::string& path : paths_by_access[FileAccess::kListing]) {
    if (!was_changed(path)) lister.AddListing(path);
  }
  const proto::ReadFileList& list = lister.GetList();
  return list.files().empty() && list.listings().empty() && list.links().empty()
             ? ""
             : list.SerializeAsString();
}

}  // namespace flockfork
