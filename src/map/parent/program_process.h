#pragma once

#include <absl/synchronization/mutex.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/pipe.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "base/unique_fd.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// Replaces the calling process with `command`, on the parent's host and with the shim preloaded.
// Returns only on failure.
using CommandExecutor = std::function<absl::Status(const std::vector<std::string>& command)>;

// The user's command, in its own process group so that Ctrl-C reaches only `flockfork map`. Its
// standard output is kept in memory: it holds only what precedes the fork or follows the parent's
// exit. Methods other than Start are thread-safe.
class ProgramProcess {
 public:
  // The calling process must have one thread. Completes `config` and passes it to the shim.
  absl::Status Start(const std::vector<std::string>& command, ShimConfig config,
                     const CommandExecutor& execute);

  pid_t GetPid() const { return pid_; }

  // Returns the wait(2) status of the first process. Does not reap it, so its ID is not reused.
  int WaitForExit() const;

  // Waits, as the reader of a pipe would, until no process has the program's standard output open.
  absl::Status WaitForOutputEnd() const;

  // Whether any process but the first has the program's standard output as its own.
  bool HasBackgroundWriter() const;

  // Takes a further group of the command, such as that of timeout(1).
  absl::Status AddProcessGroup(pid_t group_id);

  // Kills the process groups, and those of the command's descendants in this session.
  void KillProcesses();

  // Until this call, the process groups are killed when the calling process ends in any way.
  void ReleaseProcesses();

  // Fails if standard output has outgrown any plausible header.
  absl::Status CheckOutputSize() const;

  // Returns standard output from `offset` on.
  absl::StatusOr<std::string> ReadOutput(uint64_t offset) const;

 private:
  pid_t pid_ = 0;
  UniqueFd stdout_file_;
  absl::Mutex mutex_;
  std::vector<Pipe> kill_pipes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
