// The daemon's end of base/file_delegation.h.
#pragma once

#include "base/status.h"
#include "base/unique_fd.h"
#include "cluster/file_guard/file_output_policy.h"

namespace flockfork {

// Not thread-safe.
class FileDelegate {
 public:
  // Returns the delegate's end of the socket.
  absl::StatusOr<UniqueFd> CreateSocket(file_delegation::Mode mode);

  // Until the first output, the delegate has no file that an operation could refer to.
  bool NeedsOperation(const FileOperation& operation, bool creates_output) const {
    const bool hides_entry = operation.kind == FileOperation::Kind::kRemove &&
                             operation.flags == file_delegation::kHideEntryFlag;
    return mode_ == file_delegation::Mode::kAllOperations &&
           (creates_output || hides_entry || has_output_);
  }

  // Stops waiting for the reply once no process uses the seccomp listener `listener_fd`.
  absl::StatusOr<file_delegation::Reply> ForwardOperation(const FileOperation& operation,
                                                          file_delegation::Request request,
                                                          int listener_fd, UniqueFd& result_fd,
                                                          int attached_fd = -1);

  // Has no effect without a delegate. Like ForwardOperation, it waits for the reply.
  absl::Status ReportLogFile(const std::string& portable_path, int listener_fd);

  // Like ReportLogFile. Has no effect if `directory_fd` is negative.
  absl::Status ReportTemporaryEntry(const std::string& path, int directory_fd, int listener_fd);

 private:
  file_delegation::Mode mode_ = file_delegation::Mode::kNone;
  UniqueFd socket_;
  bool has_output_ = false;
};

}  // namespace flockfork
