#include "process/directory_entries.h"

#include <vector>

namespace flockfork {

bool VisitDirectoryEntries(int directory_fd, absl::FunctionRef<bool(const DirectoryEntry&)> visit) {
  constexpr size_t kBufferBytes = size_t{32} << 10;
  std::vector<char> buffer(kBufferBytes + sizeof(dirent64));
  while (true) {
    const ssize_t size_bytes = getdents64(directory_fd, buffer.data(), kBufferBytes);
    if (size_bytes <= 0) return size_bytes == 0;
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(&buffer[offset]);
      if (!visit({entry.d_name, entry.d_type, entry.d_ino, entry.d_off})) return true;
      offset += entry.d_reclen;
    }
  }
}

}  // namespace flockfork
