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

struct TaskOutput {
  std::string_view compressed_text;  // The program's standard output.
  uint64_t text_bytes = 0;
  std::vector<Removal> removals;
  std::vector<TaskFile> files;
  std::string log_tail;  // The end of the program's standard error.
  ff_process_usage usage{};
  bool has_no_match = false;              // The program has exited with its no_match_exit_status.
  std::set<std::string> log_file_paths;   // Those that a plain run would have overwritten.
  std::vector<TaskFile> temporary_files;  // Those that the task has not deleted.
  bool has_second_pass = false;           // The program has read its first input more than once.
  std::string read_files;                 // A serialized proto::ReadFileList.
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
