// The requests of a task's process to its worker, on a Unix stream socket. The shim can link no
// protobuf library, since the program may have another version.
#pragma once

#include <cstdint>

namespace flockfork::channel_protocol {

// The shim comes from the parent's host, and the worker from the clone's.
inline constexpr uint32_t kVersion = 1;

// The worker's first byte on the channel, which carries the task's log of file_log_format.h. kMerge
// keeps only the files that have a merger.
enum class FileMode : uint8_t { kForbid, kMerge, kCollect };

// Follows that byte. All fields are 0 unless the program is bwa mem.
struct ReadNumbering {
  uint64_t first_read_ordinal = 0;
  uint64_t read_count = 0;
  uint64_t batch_base_count = 0;  // The program's own, by which the shim finds its counter.
  uint64_t new_batch_base_count = 0;
};

enum class Operation : uint32_t {
  // `value` is an input index. The only request with a reply: one byte that carries the read end of
  // a new pipe, which yields the task's records of that input.
  kOpenInput,
  // Carries a descriptor of the process's /proc/PID/status.
  kAttachStatusFile,
  // Carries the read end of the process's standard error, which the worker copies to its own.
  kAttachErrorPipe,
  // Carries a file that must stay empty. The text is the error otherwise.
  kAttachForbiddenOutput,
  // The program exits with its no_match_exit_status.
  kReportNoMatch,
  // `value` and the text are the fields of a Removal.
  kDeferRemoval,
  // The text is an error that another run cannot cure.
  kReportFailure,
};

// Followed by its text.
struct Request {
  Operation operation{};
  uint32_t text_bytes = 0;
  uint64_t value = 0;
};

}  // namespace flockfork::channel_protocol
