#include "checkpoint/files/directory_stream.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <cstring>
#include <optional>

#include "base/page.h"
#include "process/directory_entries.h"
#include "process/file_identity.h"

namespace flockfork {
namespace {

// Returns the inode number of the next entry of the directory `fd`, or 0 at its end. The offset
// does not move, because the kernel stores that number and then faults at the entry's name.
std::optional<uint64_t> PeekNextInode(int fd) {
  void* const pages =
      mmap(nullptr, 2 * kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) return std::nullopt;
  const absl::Cleanup unmap_pages = [pages] { munmap(pages, 2 * kPageSize); };
  char* const guard_page = static_cast<char*>(pages) + kPageSize;
  if (mprotect(guard_page, kPageSize, PROT_NONE) != 0) return std::nullopt;
  char* const entry = guard_page - offsetof(dirent64, d_name);
  if (syscall(SYS_getdents64, fd, entry, kPageSize) == 0) return 0;
  uint64_t inode = 0;
  std::memcpy(&inode, entry + offsetof(dirent64, d_ino), sizeof inode);
  return inode != 0 ? std::optional(inode) : std::nullopt;
}

// After a change of the directory, overlayfs and an older kernel's tmpfs number the entries anew
// for each new description.
bool HaveSameNextEntry(int fd, int reopened_fd) {
  struct statfs file_system {};
  if (fstatfs(reopened_fd, &file_system) != 0) return false;
  if (file_system.f_type != OVERLAYFS_SUPER_MAGIC && file_system.f_type != TMPFS_MAGIC) return true;
  const std::optional<uint64_t> inode = PeekNextInode(fd);
  return inode.has_value() && inode == PeekNextInode(reopened_fd);
}

}  // namespace

proto::DirectoryStream DescribeDirectoryStream(int fd, int64_t offset) {
  proto::DirectoryStream stream;
  *stream.mutable_identity() = GetFileIdentity(fd).value_or(proto::FileIdentity());
  uint64_t count = 0;
  uint64_t digest = 0;
  const auto add_entry = [&](const DirectoryEntry& entry) {
    if (entry.IsDotEntry()) return true;
    ++count;
    digest += HashEntryName(entry.name);
    return true;
  };
  const UniqueFd directory = ReopenFile(fd, O_RDONLY | O_DIRECTORY);
  if (!directory.IsValid()) return stream;
  if (lseek(directory.Get(), offset, SEEK_SET) < 0 || !HaveSameNextEntry(fd, directory.Get())) {
    return {};  // Not even a description of the same directory can use the offset.
  }
  if (VisitDirectoryEntries(directory.Get(), add_entry)) {
    stream.set_remaining_count(count);
    stream.set_remaining_digest(digest);
  }
  return stream;
}

uint64_t HashEntryName(std::string_view name) { return std::hash<std::string_view>()(name); }

}  // namespace flockfork
