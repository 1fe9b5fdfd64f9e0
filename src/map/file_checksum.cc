#include "map/file_checksum.h"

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

absl::Status MakeOpenedFileError(const std::string& path, const std::string& problem) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "each task opens %s after the fork point, and that file %s; it must stay unchanged and have "
      "the same content on all hosts, unless --fork-at read lets the parent load it",
      path, problem));
}

}  // namespace flockfork
