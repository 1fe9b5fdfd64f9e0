#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Identifies one version of a file. It has no device number, because each client of a network file
// system assigns its own.
struct FileVersion {
  uint64_t inode = 0;
  uint64_t size_bytes = 0;
  int64_t modify_time_ns = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileVersion&) const = default;
};

// A regular file of reads, open for random access. Thread-safe.
class InputFile {
 public:
  static absl::StatusOr<InputFile> Open(const std::string& path);

  // Adopts `fd`, a duplicate of the descriptor of a file that was opened at `version`.
  InputFile(std::string path, UniqueFd fd, FileVersion version)
      : path_(std::move(path)), fd_(std::move(fd)), version_(version) {}

  // Fills `buffer` from `offset` and returns the byte count, which is short only at the end of the
  // file. Fails if the file has changed since Open, since slice positions are then meaningless.
  absl::StatusOr<size_t> ReadAt(uint64_t offset, std::span<char> buffer) const;

  const std::string& GetPath() const { return path_; }
  int GetFd() const { return fd_.Get(); }
  const FileVersion& GetVersion() const { return version_; }

 private:
  std::string path_;
  UniqueFd fd_;
  FileVersion version_;
};

}  // namespace flockfork
