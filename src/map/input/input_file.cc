#include "map/input/input_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file_io.h"

namespace flockfork {
namespace {

int64_t ToNanoseconds(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

FileVersion MakeFileVersion(const struct stat& status) {
  return {status.st_ino, static_cast<uint64_t>(status.st_size), ToNanoseconds(status.st_mtim),
          ToNanoseconds(status.st_ctim)};
}

absl::Status MakeStreamInputError(const std::string& description) {
  return absl::InvalidArgumentError(
      absl::StrCat(description,
                   "; a restarted clone must read its slice again, so save the reads "
                   "to a file first (plain or gzip)"));
}

}  // namespace

absl::StatusOr<InputFile> InputFile::Open(const std::string& path) {
  if (path == "-") return MakeStreamInputError("input - is standard input, not a regular file");
  // Without O_NONBLOCK, opening a FIFO would wait for a writer.
  UniqueFd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (!fd.IsValid() || fstat(fd.Get(), &status) != 0) {
    return MakeErrnoError("cannot open input %s", path);
  }
  if (S_ISDIR(status.st_mode)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("input %s is a directory; name a FASTQ or FASTA file", path));
  }
  if (!S_ISREG(status.st_mode)) {
    return MakeStreamInputError(absl::StrFormat("input %s is not a regular file", path));
  }
  return InputFile(path, std::move(fd), MakeFileVersion(status));
}

absl::StatusOr<size_t> InputFile::ReadAt(uint64_t offset, std::span<char> buffer) const {
  FF_ASSIGN_OR_RETURN(const size_t byte_count,
                      ReadFullyAt(fd_.Get(), offset, std::as_writable_bytes(buffer)));
  struct stat status {};
  if (fstat(fd_.Get(), &status) != 0) return MakeErrnoError("fstat failed");
  // The change time is not compared: a rename or a chmod updates it and leaves the contents alone.
  const FileVersion version = MakeFileVersion(status);
  if (version.size_bytes != version_.size_bytes ||
      version.modify_time_ns != version_.modify_time_ns) {
    return absl::AbortedError("the file was modified while flockfork map was reading it");
  }
  return byte_count;
}

}  // namespace flockfork
