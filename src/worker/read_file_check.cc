#include "worker/read_file_check.h"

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

constexpr int64_t kZfsMagic = 0x2fc12fc1;
constexpr int64_t kLocalTypes[] = {EXT4_SUPER_MAGIC,      XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                   F2FS_SUPER_MAGIC,      TMPFS_MAGIC,     SQUASHFS_MAGIC,
                                   OVERLAYFS_SUPER_MAGIC, kZfsMagic,       EROFS_SUPER_MAGIC_V1};

bool IsVolatilePath(const std::string& path) {
  constexpr const char* kPrefixes[] = {"/proc/", "/run/", "/sys/"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return path.starts_with(prefix); }) ||
         path.ends_with(".pyc");
}

// A new hard link or mode sets only the change time. A rename sets it together with the directory's
// modification time, until the next change of that directory.
int64_t GetUpdateTime(const std::filesystem::path& path, const struct stat& status) {
  constexpr int64_t kMaxRenameNanoseconds = 10'000'000;
  const int64_t change_time_ns = ToNanoseconds(status.st_ctim);
  std::error_code error;
  struct stat directory {};
  stat(canonical(path, error).parent_path().c_str(), &directory);
  if (status.st_nlink == 1 && status.st_ctim.tv_nsec != 0 &&
      std::abs(ToNanoseconds(directory.st_mtim) - change_time_ns) < kMaxRenameNanoseconds) {
    return change_time_ns;
  }
  struct statx birth {};
  statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_BTIME, &birth);
  const int64_t birth_time_ns =
      (birth.stx_mask & STATX_BTIME) != 0 ? ToNanoseconds(birth.stx_btime) : 0;
  return std::min(change_time_ns, std::max(ToNanoseconds(status.st_mtim), birth_time_ns));
}

class ReadFileLister {
 public:
  explicit ReadFileLister(int64_t start_time_ns) : start_time_ns_(start_time_ns) {
    stat("/", &root_status_);
    list_.set_boot_id(GetBootId());
  }

  void AddFile(const std::string& path, const FileLogEntry& entry) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0) return;  // It was temporary.
    proto::ReadFileList::File& file = *list_.add_files();
    file.set_path(path);
    file.set_size_bytes(entry.version.size_bytes);
    file.set_modification_time_ns(entry.modification_time_ns);
    file.set_is_current(std::cmp_equal(status.st_size, file.size_bytes()) &&
                        ToNanoseconds(status.st_mtim) == file.modification_time_ns());
    const int64_t type = GetFileSystemType(path, status.st_dev);
    const bool is_local_type = std::ranges::count(kLocalTypes, type) > 0;
    // Beside a served root directory, another overlay is one of the host's own.
    const bool is_served = type == OVERLAYFS_SUPER_MAGIC &&
                           (status.st_dev == root_status_.st_dev ||
                            GetFileSystemType("/", root_status_.st_dev) != OVERLAYFS_SUPER_MAGIC);
    file.set_is_served(is_served);
    file.set_is_local(is_local_type && !is_served);
    // After a package upgrade, the worker has this host's /usr and its task the parent's.
    const uint64_t inode = GetComparableInode(entry.version.inode);
    if ((is_local_type || type == NFS_SUPER_MAGIC) && inode == GetComparableInode(status.st_ino)) {
      file.set_inode(inode);
    }
    // A later time can be that of a file which the task has made without the shim's knowledge.
    if (file.is_current() && ToNanoseconds(status.st_ctim) < start_time_ns_) {
      file.set_update_time_ns(GetUpdateTime(path, status));
    }
  }

  const proto::ReadFileList& GetList() const { return list_; }

 private:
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
  proto::ReadFileList list_;
};

}  // namespace

absl::StatusOr<std::string> ListReadFiles(int log_fd, int64_t start_time_ns) {
  std::map<std::tuple<std::string, uint64_t, uint64_t, int64_t>, FileLogEntry> reads;
  std::set<std::string> changed_paths;
  FF_RETURN_IF_ERROR(ReadFileLog(log_fd, [&](const FileLogEntry& entry, std::string path) {
    if (entry.access == FileAccess::kChange) {
      changed_paths.insert(std::move(path));
    } else if (entry.access == FileAccess::kRead && !IsVolatilePath(path)) {
      reads[{path, entry.version.inode, entry.version.size_bytes, entry.modification_time_ns}] =
          entry;
    }
  }));
  ReadFileLister lister(start_time_ns);
  for (const auto& [key, entry] : reads) {
    const std::string& path = std::get<std::string>(key);
    if (!changed_paths.contains(path)) lister.AddFile(path, entry);
  }
  return lister.GetList().files().empty() ? "" : lister.GetList().SerializeAsString();
}

}  // namespace flockfork
