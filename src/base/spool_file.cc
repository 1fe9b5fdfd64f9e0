#include "base/spool_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/file_io.h"

namespace flockfork {
namespace {

std::atomic<uint64_t> min_free_disk_bytes = 0;

}  // namespace

absl::StatusOr<UniqueFd> CreateSpoolFile() {
  for (const char* directory : std::array<const char*, 3>{getenv("TMPDIR"), "/var/tmp", "/tmp"}) {
    if (directory == nullptr || *directory == '\0') continue;
    UniqueFd fd(open(directory, O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
    if (fd.IsValid()) return fd;
    std::string path = absl::StrCat(directory, "/flockfork-spool-XXXXXX");  // NFS lacks O_TMPFILE.
    fd.Reset(mkostemp(path.data(), O_CLOEXEC));
    if (fd.IsValid() && unlink(path.c_str()) == 0) return fd;
  }
  return MakeErrnoError("cannot create a file in TMPDIR, /var/tmp or /tmp");
}

void SetMinFreeDiskBytes(uint64_t min_free_bytes) { min_free_disk_bytes = min_free_bytes; }

absl::Status CheckSpoolSpace(int fd, uint64_t size_bytes) {
  struct statvfs status {};
  if (fstatvfs(fd, &status) != 0) return MakeErrnoError("fstatvfs failed");
  const uint64_t free_bytes = status.f_bavail * status.f_frsize;
  // A tmpfs without a size limit reports no blocks.
  if (status.f_blocks == 0 || free_bytes >= size_bytes + min_free_disk_bytes)
    return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "no space for %d bytes: the disk has %d MiB free, and min_free_disk_mib is %d", size_bytes,
      free_bytes >> 20, min_free_disk_bytes >> 20));
}

absl::Status WriteToSpoolFile(int fd, std::string_view bytes) {
  absl::Status status = CheckSpoolSpace(fd, bytes.size());
  if (status.ok()) status = WriteFully(fd, std::as_bytes(std::span(bytes)));
  return status.ok() ? status : absl::UnavailableError(status.message());
}

}  // namespace flockfork
