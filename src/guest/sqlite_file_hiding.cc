// SQLite shares locks, mutexes and the WAL index among a process's connections to one device and
// inode. In a clone of Python's map, it sees other device numbers, so that a new connection shares
// nothing with the inherited ones. See journal/sqlite-connections.md.
#include <sys/stat.h>

#include <cerrno>
#include <cstdint>

#include "guest/cluster_handle.h"

namespace flockfork::guest {
namespace {

// The start of sqlite3_vfs.
struct SqliteVfs {
  int version;
  int file_bytes;
  int max_path_bytes;
  void* other_fields[16];
  int (*set_system_call)(SqliteVfs*, const char* name, void (*function)());  // From version 3 on.
};

// Device numbers of the kernel have 32 bits. This is set once, while the clone has one thread.
uint64_t device_tag = 0;

int TagDevice(int result, struct stat* status) {
  if (result == 0) status->st_dev ^= device_tag;
  return result;
}

int ReadPathStatus(const char* path, struct stat* status) {
  return TagDevice(stat(path, status), status);
}

int ReadDescriptorStatus(int fd, struct stat* status) {
  return TagDevice(fstat(fd, status), status);
}

}  // namespace

// `find_vfs` is sqlite3_vfs_find. Returns 0 or -ENOTSUP. Not public API.
extern "C" [[gnu::visibility("default")]] int ff_hide_sqlite_files(
    SqliteVfs* (*find_vfs)(const char*)) {
  device_tag = uint64_t{GetCloneDepth()} << 32;
  SqliteVfs* const vfs = find_vfs("unix");
  const bool is_replaced =
      vfs != nullptr && vfs->version >= 3 &&
      vfs->set_system_call(vfs, "stat", reinterpret_cast<void (*)()>(ReadPathStatus)) == 0 &&
      vfs->set_system_call(vfs, "fstat", reinterpret_cast<void (*)()>(ReadDescriptorStatus)) == 0;
  return is_replaced ? 0 : -ENOTSUP;
}

}  // namespace flockfork::guest
