#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// The destination of the merged output. A regular file is written under a temporary name and gets
// its real name in Commit. Standard output, a FIFO or a device is written directly.
class OutputFile {
 public:
  // The path "-" selects standard output.
  static absl::StatusOr<OutputFile> Create(const std::string& path);

  absl::Status Write(std::string_view text);

  // Returns once the file is durable under its real name, since the slices are deleted next.
  absl::Status Commit();

  // Deletes the temporary file. Can be called while another thread is blocked in Write.
  void Discard() const;

 private:
  OutputFile(std::filesystem::path path, std::filesystem::path temporary_path, UniqueFd fd)
      : path_(std::move(path)), temporary_path_(std::move(temporary_path)), fd_(std::move(fd)) {}

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;  // Empty if fd_ is the destination itself.
  UniqueFd fd_;
  uint64_t unflushed_bytes_ = 0;
};

}  // namespace flockfork
