#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "output/output_format.h"
#include "output/splice_buffer.h"
#include "results/chunk_codec.h"

namespace flockfork {

// Makes OutputFile pass the path of each new temporary file to `observe`. Not thread-safe.
void SetTemporaryFileObserver(std::function<void(const std::string&)> observe);

// The arguments of ReplaceFile.
struct PendingRename {
  std::filesystem::path temporary_path;
  std::filesystem::path path;
  std::vector<std::string> index_paths;
};

// The destination of the merged output. A regular file is written under a temporary name and gets
// its real name in Commit. An open descriptor, a FIFO or a device is written directly.
class OutputFile {
 public:
  static constexpr size_t kMaxBufferBytes = SpliceBuffer::kCapacityBytes;

  // The path "-" selects standard output. OutputFormatCheck defines `is_encoded`.
  static absl::StatusOr<OutputFile> Create(const std::string& path, bool is_encoded = false);

  // Like Create, for content of any format, whatever the extension of `path` is.
  static absl::StatusOr<OutputFile> CreateUnchecked(const std::string& path);

  // For a regular file that inherits nothing from the entry at `path`, which is deleted before
  // Commit.
  static absl::StatusOr<OutputFile> CreateNew(const std::filesystem::path& path);

  // Returns an allocator, for one thread, of memory from which Write may avoid a copy. An
  // allocation holds up to kMaxBufferBytes, is valid until the next, and must not change after
  // Write.
  BufferAllocator CreateBufferAllocator();

  absl::Status Write(std::string_view text);

  bool IsStream() const { return temporary_path_.empty(); }
  // Between these calls, Write appends to a temporary file instead of the stream, while
  // its disk has space.
  absl::Status StartSpool();
  absl::Status FlushSpool();

  bool CanTruncate() const { return !IsStream() || spool_fd_.IsValid(); }
  // Discards what has been written. Requires CanTruncate.
  absl::Status TruncateFile();

  // Makes a regular file durable, also as a stream, which takes time and can lack disk space. A job
  // calls it for all its files before it commits the first.
  absl::Status PrepareCommit();

  // Returns once the file is durable under its real name. First deletes the indexes of the file
  // that it replaces.
  absl::Status Commit();

  // Does all of Commit but the rename. Requires that the file is no stream.
  absl::StatusOr<PendingRename> StageCommit();

  // Calls Write and Commit, and after an error Discard.
  absl::Status CommitContent(std::string_view content);

  // Deletes the temporary file. Can be called while another thread is blocked in Write.
  void Discard() const;

 private:
  OutputFile(std::filesystem::path path, std::filesystem::path temporary_path, UniqueFd fd,
             OutputFormatCheck format_check)
      : path_(std::move(path)),
        temporary_path_(std::move(temporary_path)),
        fd_(std::move(fd)),
        format_check_(std::move(format_check)) {}

  // `format_check` applies only to a regular file.
  static absl::StatusOr<OutputFile> OpenDestination(const std::string& path,
                                                    absl::StatusOr<OutputFormatCheck> format_check);
  static absl::StatusOr<OutputFile> CreateTemporary(const std::string& path,
                                                    const std::filesystem::path& real_path,
                                                    mode_t mode, OutputFormatCheck format_check);

  std::filesystem::path path_;
  std::filesystem::path given_path_;      // Can be a symbolic link to path_.
  std::filesystem::path temporary_path_;  // Empty if fd_ is the destination itself.
  UniqueFd fd_;
  UniqueFd spool_fd_;
  OutputFormatCheck format_check_;
  std::vector<std::unique_ptr<SpliceBuffer>> splice_buffers_;
  bool has_private_mode_ = false;  // Until it gets the mode of the file that it replaces.
  uint64_t unflushed_bytes_ = 0;
};

}  // namespace flockfork
