#pragma once

#include <absl/functional/function_ref.h>
#include <dirent.h>

#include <cstdint>
#include <string_view>

namespace flockfork {

struct DirectoryEntry {
  std::string_view name;
  uint8_t type = DT_UNKNOWN;
  uint64_t inode = 0;
  int64_t next_offset = 0;  // For lseek(2).

  bool IsDotEntry() const { return name == "." || name == ".."; }
};

// Visits the entries from the offset of `directory_fd` on, until `visit` returns false. Returns
// false and sets errno on failure. Unlike readdir(3), it does not take ENOENT for the end.
bool VisitDirectoryEntries(int directory_fd, absl::FunctionRef<bool(const DirectoryEntry&)> visit);

}  // namespace flockfork
