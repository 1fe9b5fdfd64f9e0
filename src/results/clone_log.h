#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <memory>
#include <string>
#include <thread>

#include "base/unique_fd.h"
#include "results/data_directory.h"

namespace flockfork {

// The output of one clone, which may not have an ID yet. The clone writes to a pipe, and a thread
// appends the bytes to a file. Of output beyond `limit_bytes` or the disk's limit, the file gets
// the first bytes, a line that counts the omitted ones, and the last bytes. Leaves no file unless
// AssignAttempt succeeds. Only FinishLog and FinishAllLogs are thread-safe.
class CloneLog {
 public:
  static absl::StatusOr<std::unique_ptr<CloneLog>> Create(const DataDirectory& directory,
                                                          std::string fork_id,
                                                          uint64_t limit_bytes);
  ~CloneLog();

  // The write end of the pipe.
  int GetFd() const { return pipe_writer_.Get(); }
  // Publishes the file as the log of this attempt and starts copying. Call at most once.
  absl::Status AssignAttempt(uint32_t clone_id, uint32_t attempt);
  // Makes the file durable with the output so far and `last_line`. Later output is not copied.
  void FinishLog(std::string_view last_line = {});
  // For the daemon's shutdown, which runs no destructors.
  static void FinishAllLogs();

 private:
  CloneLog(const DataDirectory& directory, std::string fork_id, TemporaryFile file,
           uint64_t limit_bytes);
  void CopyUntilFinished();
  void CopyPendingOutput();
  void AppendOutput(std::string_view output);
  void WriteTail();
  absl::Status WriteAfterHead(std::string_view text) const;

  const DataDirectory& directory_;
  const std::string fork_id_;
  const TemporaryFile file_;
  const uint64_t tail_limit_bytes_;
  const uint64_t head_limit_bytes_;
  UniqueFd pipe_reader_;
  UniqueFd pipe_writer_;
  UniqueFd finish_event_;
  uint64_t output_bytes_ = 0;
  uint64_t head_bytes_ = 0;    // In the file.
  std::string tail_;           // The last output after the head.
  absl::Status write_status_;  // The first error ends the head.
  absl::Mutex thread_mutex_;
  std::thread thread_ ABSL_GUARDED_BY(thread_mutex_);
};

// Logs are not replicated. Nor are the archives of ArchiveWrittenFiles.
std::string GetLogFileName(uint32_t clone_id, uint32_t attempt);
std::string GetArchiveFileName(uint32_t clone_id, uint32_t attempt);

}  // namespace flockfork
