#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "flockfork.h"
#include "map/shim/descriptors.h"
#include "map/shim/executed_program.h"
#include "map/shim/runtime/guest_mutex.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/shim_thread.h"
#include "map/shim/worker_channel.h"
#include "protocol/map/control_protocol.h"
#include "protocol/map/file_log_format.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// Watches one process of the program for its fork point, and forks it there. Thread-safe. A method
// that reaches the fork point returns only in the tasks' processes; one that fails ends the
// process.
class Shim {
 public:
  // Returns null if the process does not run under `flockfork map`.
  static Shim* GetInstance();

  // Returns the descriptor that replaces the file `path`, or std::nullopt to open it normally.
  std::optional<int> InterceptOpen(int directory_fd, const char* path, int flags);

  static bool HasPlaceholders() { return has_placeholders_; }
  // Called before each read of `fd`, if that is true.
  void InterceptRead(int fd);

  // Returns whether `fd` stands for an input whose first read is the fork point.
  bool IsPlaceholder(int fd);

  // Called before a program is executed, with the parameters of LogExecutedProgram.
  std::optional<TracerCall> InterceptExecute(const char* file, bool searches_path,
                                             char* const* arguments, char* const* environment);

  // Called before each pwrite(2) to `fd`, if HasOpenedDatabase.
  void InterceptWrite(int fd);
  // Called for a file of map/shim/writable_files.h.
  void InterceptDescriptorAccess(FileAccess access, int fd);

  // Called before an access other than an open.
  void InterceptAccess(FileAccess access, int directory_fd, const char* path);
  void InterceptMakeDirectory(int directory_fd, const char* path);

  // Called after a lookup of `path` has given ENOENT. Returns the input that it substitutes, if
  // any.
  const ShimInput* InterceptMissingPath(int directory_fd, const char* path);

  // Called before a System V shared memory segment is created.
  void InterceptCreateSegment() const;

 private:
  // The write end of a pipe. Like the pipe that replaces it, it is a FIFO, so programs do not seek
  // in it. A read that bypasses the shim fails instead of returning a false end of file.
  struct Placeholder {
    FileId file_id;
    uint32_t input_index = 0;
    std::vector<int> fds;  // Set at the fork point.
  };

  explicit Shim(ShimConfig config);

  absl::Status FetchPolicy(map_protocol::Operation operation) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<uint32_t> FindInput(int directory_fd, const char* path) const;
  absl::StatusOr<UniqueFd> OpenReplacement(int directory_fd, const char* path, int flags);
  absl::StatusOr<UniqueFd> OpenInput(uint32_t input_index);
  absl::StatusOr<UniqueFd> CreatePlaceholder(uint32_t input_index)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Placeholder* FindPlaceholder(int fd) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsStdoutRedirected() const;
  absl::Status DetachPlaceholders() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status ReplacePlaceholdersWithInputs() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status ForkProgram() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status PrepareTaskProcess(ff_cluster* cluster) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CheckPath(int directory_fd, const char* path, bool is_change);
  void ExitIfFailed(const absl::Status& status);
  [[noreturn]] void ReportFailureAndExit(const absl::Status& error);

  const ShimConfig config_;
  bool has_input_argument_ = false;
  bool was_stdout_redirected_at_start_ = false;
  // Held during the fork, and for ever in the parent, so that other threads wait for their tasks.
  GuestMutex mutex_;
  bool has_policy_ ABSL_GUARDED_BY(mutex_) = false;
  ProcessPolicy policy_ ABSL_GUARDED_BY(mutex_);
  std::vector<Placeholder> placeholders_ ABSL_GUARDED_BY(mutex_);
  static inline std::atomic<bool> has_placeholders_ = false;
  // From the fork point until a task's process is marked as one.
  std::atomic<bool> is_forking_ = false;
  std::atomic<WorkerChannel*> channel_ = nullptr;  // Set in a task's process.
  std::atomic<pid_t> clone_pid_;  // Not 0 in a task's process and in every process that it starts.
};

// Calls `function` with the shim, unless the caller is the shim itself. Preserves errno.
template <typename Function>
void CallShim(Function function) {
  if (is_inside_shim) return;
  const int saved_errno = errno;
  is_inside_shim = true;
  int cancel_state = 0;  // A function such as lstat must not become a cancellation point.
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  if (Shim* shim = Shim::GetInstance()) function(*shim);
  is_inside_shim = false;
  pthread_setcancelstate(cancel_state, nullptr);
  errno = saved_errno;
}

inline void InterceptFileAccess(FileAccess access, int directory_fd, const char* path) {
  if (IsReadableString(path))
    CallShim([=](Shim& shim) { shim.InterceptAccess(access, directory_fd, path); });
}

}  // namespace flockfork
