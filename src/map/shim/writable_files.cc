#include "map/shim/writable_files.h"

#include <stdio_ext.h>

#include <array>
#include <atomic>
#include <cstring>
#include <utility>

#include "map/shim/loaded_file_log.h"
#include "map/shim/shim.h"

namespace flockfork {
namespace {

// A stream's writes cannot be interposed, but each one advances a column that is not 0.
// glibc has no other use for that field.
constexpr uint16_t kUnwrittenColumn = 0xa5c3;

std::atomic<bool> has_watched_file = false;
// Of the file that this thread is about to open for update. Otherwise its inode is 0.
[[gnu::tls_model("initial-exec")]] thread_local FileVersion version_before_open;

// Returns the slot of the file, and a value for it other than 0.
std::pair<std::atomic<uint64_t>&, uint64_t> LocateSlot(const struct stat& status) {
  static std::array<std::atomic<uint64_t>, 1021> slots;
  const uint64_t key = (status.st_ino ^ (status.st_dev << 32)) * 2 + 1;
  return {slots[key % slots.size()], key};
}

// Returns null unless the file of `fd` is watched.
std::atomic<uint64_t>* FindSlot(int fd) {
  struct stat status {};
  if (!has_watched_file || HasTaskLog() || fstat(fd, &status) != 0) return nullptr;
  const auto [slot, key] = LocateSlot(status);
  return slot == key ? &slot : nullptr;
}

// Returns false for a call by the shim itself.
bool RecordAccess(FileAccess access, int fd) {
  bool is_logged = false;
  CallShim([&](Shim& shim) {
    shim.InterceptDescriptorAccess(access, fd);
    is_logged = true;
  });
  return is_logged;
}

}  // namespace

bool WatchWritableFile(int directory_fd, const char* path, int flags) {
  struct stat status {};
  if ((flags & (O_ACCMODE | O_TRUNC | O_EXCL | O_PATH)) != O_RDWR || !HasResidentLog() ||
      fstatat(directory_fd, path, &status, /*flags=*/0) != 0 || !S_ISREG(status.st_mode)) {
    return false;
  }
  version_before_open = ReadFileVersion(directory_fd, path).value_or(FileVersion());
  if ((flags & O_NOFOLLOW) != 0) return false;  // LogInterposedOpen handles the opens of SQLite.
  has_watched_file = true;
  const auto [slot, key] = LocateSlot(status);
  uint64_t previous_key = 0;
  return slot.compare_exchange_strong(previous_key, key) || previous_key == key;
}

void RecordOpenEffect(int directory_fd, const char* path) {
  if (is_inside_shim || version_before_open.inode == 0) return;
  CallShim([=](Shim& shim) {
    if (ReadFileVersion(directory_fd, path) != std::exchange(version_before_open, {})) {
      shim.InterceptAccess(FileAccess::kChange, directory_fd, path);
    }
  });
  // The open can have taken the number of a standard stream.
  const int saved_errno = errno;
  for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) RecordDescriptorChange(fd);
  errno = saved_errno;
}

// A vfork(2) child shares the slots, and also the log.
void RecordDescriptorChange(int fd) {
  std::atomic<uint64_t>* const slot = FindSlot(fd);
  if (slot != nullptr && RecordAccess(FileAccess::kChange, fd)) *slot = 0;
}

FILE* RecordStreamOpen(const char* path, FILE* stream, const char* mode) {
  RecordOpenEffect(AT_FDCWD, path);
  if (stream == nullptr || FindSlot(fileno(stream)) == nullptr) return stream;
  if (std::strchr(mode, '+') != nullptr) {
    RecordAccess(FileAccess::kStreamOpen, fileno(stream));
    stream->_cur_column = kUnwrittenColumn;
  } else if (*mode != 'r') {
    RecordDescriptorChange(fileno(stream));
  }
  return stream;
}

// The column has 16 bits, so a write can leave it as it is.
void RecordStreamFlush(FILE* stream) {
  if (has_watched_file && stream != nullptr && stream->_cur_column == kUnwrittenColumn &&
      __fwriting(stream) != 0) {
    stream->_cur_column = 0;
  }
}

void RecordStreamClose(FILE* stream) {
  RecordStreamFlush(stream);
  if (has_watched_file && stream->_cur_column == kUnwrittenColumn &&
      FindSlot(fileno(stream)) != nullptr) {
    RecordAccess(FileAccess::kUnwrittenStreamClose, fileno(stream));
  }
}

}  // namespace flockfork
