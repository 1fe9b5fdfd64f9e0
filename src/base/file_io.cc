#include "base/file_io.h"

#include <unistd.h>

namespace flockfork {

absl::Status WriteFully(int fd, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written_bytes = write(fd, bytes.data(), bytes.size());
    if (written_bytes < 0 && errno == EINTR) continue;
    if (written_bytes < 0) return MakeErrnoError("cannot write %d bytes", bytes.size());
    bytes = bytes.subspan(written_bytes);
  }
  return absl::OkStatus();
}

absl::Status WriteFullyAt(int fd, uint64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written_bytes =
        TEMP_FAILURE_RETRY(pwrite(fd, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (written_bytes < 0) return MakeErrnoError("cannot write at offset %d", offset);
    bytes = bytes.subspan(written_bytes);
    offset += written_bytes;
  }
  return absl::OkStatus();
}

absl::StatusOr<size_t> ReadFullyAt(int fd, uint64_t offset, std::span<std::byte> destination) {
  size_t total_bytes = 0;
  while (total_bytes < destination.size()) {
    const std::span<std::byte> remainder = destination.subspan(total_bytes);
    const ssize_t read_bytes =
        pread(fd, remainder.data(), remainder.size(), static_cast<off_t>(offset + total_bytes));
    if (read_bytes < 0 && errno == EINTR) continue;
    if (read_bytes < 0) return MakeErrnoError("cannot read at offset %d", offset + total_bytes);
    if (read_bytes == 0) break;
    total_bytes += read_bytes;
  }
  return total_bytes;
}

}  // namespace flockfork
