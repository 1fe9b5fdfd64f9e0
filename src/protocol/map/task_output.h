// The form in which the output of a task travels from its worker to the command.
#pragma once

#include <zstd.h>

#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "flockfork.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {

// Something of the parent that the program has deleted in a task's process.
struct Removal {
  uint64_t id = 0;   // The inode of `path`, or the ID of a System V shared memory segment.
  std::string path;  // Empty for a segment.

  auto operator<=>(const Removal&) const = default;
};

// A file that a task has written.
struct TaskFile {
  std::string path;                 // Absolute, on the clone's host.
  std::string encoded_content;      // A result of TaskOutputEncoder.
  bool replaces_host_file = false;  // A plain run would have overwritten a file at `path`.
};

struct DirectoryListing {
  // The CRC-32 of each entry's name, sorted. `new_hashes` are the subdirectories that any task of
  // the job may have created. Both are empty for a missing directory.
  std::vector<uint32_t> hashes;
  std::vector<uint32_t> new_hashes;
  uint32_t min_hash = 0;  // A large listing is compared in parts.
  uint32_t max_hash = UINT32_MAX;
  uint64_t inode = 0;
  int64_t birth_time_ns = 0;  // 0 if the file system has none.
  int64_t worker_start_time_ns = 0;
};

// A file of the clone's host that a task has opened for reading or has failed to find, or a
// directory that it has listed.
struct OpenedFile {
  std::string path;       // Relative only if the host lacks the working directory.
  FileVersion version;    // All 0 if the file is missing.
  uint64_t checksum = 0;  // From ComputeFileChecksum.
  bool is_listed = false;
  DirectoryListing listing;
  bool is_link_lookup = false;  // Only lstat(2) has missed the file.
};

std::string EncodeOpenedFiles(std::span<const OpenedFile> files);
absl::StatusOr<std::vector<OpenedFile>> DecodeOpenedFiles(std::string_view bytes);

struct TaskOutput {
  std::string_view compressed_text;  // The program's standard output.
  uint64_t text_bytes = 0;
  std::vector<Removal> removals;
  std::vector<TaskFile> files;
  std::string log_tail;  // The end of the program's standard error.
  ff_process_usage usage{};
  std::vector<OpenedFile> opened_files;
  bool has_no_match = false;              // The program has exited with its no_match_exit_status.
  std::set<std::string> log_file_paths;   // Those that a plain run would have overwritten.
  std::vector<TaskFile> temporary_files;  // Those that the task has not deleted.
  bool has_second_pass = false;           // The program has read its first input more than once.
};

// The result refers to `bytes`.
absl::StatusOr<TaskOutput> ParseTaskOutput(std::string_view bytes);

// `text` has output.text_bytes bytes. Thread-safe.
absl::Status DecompressText(const TaskOutput& output, std::span<char> text);

absl::StatusOr<std::string> DecompressFile(const TaskFile& file);

// Encodes one output after another, and reuses its buffers. Not thread-safe.
class TaskOutputEncoder {
 public:
  TaskOutputEncoder();

  // Discards the previous output.
  void StartOutput();
  void AppendText(std::string_view text);
  size_t GetEncodedBytes() const { return encoded_bytes_; }
  // `output` has all fields but the text. The result is valid until the next StartOutput.
  std::string_view FinishOutput(TaskOutput output);

 private:
  void CompressText(std::string_view text, ZSTD_EndDirective directive);

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::string buffer_;
  size_t encoded_bytes_ = 0;
  uint64_t text_bytes_ = 0;
};

}  // namespace flockfork
