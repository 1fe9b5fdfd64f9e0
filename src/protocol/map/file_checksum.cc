#include "protocol/map/file_checksum.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <vector>

#include "base/file_io.h"
#include "base/unique_fd.h"

namespace flockfork {

absl::StatusOr<uint64_t> ComputeFileChecksum(const std::string& path, const FileVersion& version) {
  const UniqueFd fd(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!fd.IsValid()) return MakeErrnoError("cannot open %s to compute its checksum", path);
  std::vector<unsigned char> buffer(size_t{256} << 10);
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < version.size_bytes; offset += buffer.size()) {
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        ReadFullyAt(fd.Get(), offset, std::as_writable_bytes(std::span(buffer))));
    checksum = crc64_ecma_refl(checksum, buffer.data(), byte_count);
  }
  if (ReadFileVersion(AT_FDCWD, path.c_str()) == version) return checksum;
  return MakeOpenedFileError(path, "has changed during the job");
}

std::map<uint32_t, std::filesystem::directory_entry> HashDirectoryEntries(const std::string& path) {
  std::map<uint32_t, std::filesystem::directory_entry> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error); entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(".flockfork-map-") || name == "__pycache__") continue;
    entries.emplace(crc32_gzip_refl(0, reinterpret_cast<const uint8_t*>(name.data()), name.size()),
                    *entry);
  }
  return entries;
}

std::pair<uint64_t, int64_t> ReadFileIdentity(const std::string& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), /*flags=*/0, STATX_INO | STATX_BTIME, &status);
  return {status.stx_ino,
          (status.stx_mask & STATX_BTIME) != 0 ? ToNanoseconds(status.stx_btime) : 0};
}

absl::Status MakeOpenedFileError(const std::string& path, const std::string& problem) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "each task opens %s after the fork point, and that file %s; it must stay unchanged and have "
      "the same content on all hosts, unless --fork-at read lets the parent load it",
      path, problem));
}

}  // namespace flockfork
