#pragma once

#include <string_view>

#include "map/shim/descriptors.h"
#include "map/shim/runtime/guest_mutex.h"
#include "protocol/map/channel_protocol.h"

namespace flockfork {

// The calls of a task's process to its worker. Thread-safe, and never destroyed.
class WorkerChannel {
 public:
  explicit WorkerChannel(int channel_fd);

  // Also starts the task's file log and its numbering of reads. Call it once.
  absl::StatusOr<channel_protocol::FileMode> ReceiveFileMode() const;

  // Makes the job fail with `error` if the file `fd` is not empty after the task.
  absl::Status AttachForbiddenOutput(int fd, const absl::Status& error);

  absl::Status ReportNoMatch();

  // Lets the worker quote the last messages of this process if it fails.
  absl::Status RedirectStandardError();

  // Returns the read end of a new pipe that yields the task's records of input `input_index`.
  absl::StatusOr<UniqueFd> OpenInput(uint32_t input_index);

  // The arguments are the fields of a Removal.
  absl::Status DeferRemoval(uint64_t id, const std::string& path);

  // Makes the job fail with `error`, and ends the process.
  [[noreturn]] void ReportFailureAndExit(const absl::Status& error);

 private:
  absl::Status SendRequest(channel_protocol::Request request, std::string_view text = {},
                           int attached_fd = -1) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  GuestMutex mutex_;  // Guards no data.
  const int channel_fd_;
  const std::optional<FileId> file_id_;
};

}  // namespace flockfork
