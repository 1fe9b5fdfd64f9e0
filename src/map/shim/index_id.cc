#include "map/shim/index_id.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <cstring>
#include <string_view>

#include "protocol/index_id.h"

namespace flockfork {

// Neither the directory nor a time is part of the ID, so copies of an index have the same one.
void UpdateIndexId(int directory_fd, const char* path, int flags) {
  constexpr int64_t kMinIndexBytes = int64_t{1} << 20;
  static char* const index_id = std::getenv(kIndexIdVariable);
  if (index_id == nullptr || std::strlen(index_id) != std::strlen(kInitialIndexId) ||
      (flags & (O_ACCMODE | O_PATH)) != O_RDONLY) {
    return;
  }
  struct stat status {};
  if (fstatat(directory_fd, path, &status, /*flags=*/0) != 0 || !S_ISREG(status.st_mode) ||
      status.st_size < kMinIndexBytes) {
    return;
  }
  char file_id[sizeof kInitialIndexId];
  absl::SNPrintF(file_id, sizeof file_id, "%016x-%016x", status.st_size,
                 std::hash<std::string_view>()(basename(path)));
  // Never waits, because a child of fork(2) can inherit the flag. The ID affects only speed.
  static std::atomic_flag is_updating;
  if (is_updating.test_and_set()) return;
  if (std::strcmp(file_id, index_id) > 0) std::memcpy(index_id, file_id, sizeof file_id);
  is_updating.clear();
}

}  // namespace flockfork
