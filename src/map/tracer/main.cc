// protocol/map/tracer_command.h describes this program.
#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "map/shim/loaded_file_log.h"
#include "map/tracer/traced_call.h"
#include "protocol/map/control_protocol.h"
#include "protocol/map/inherited_path.h"
#include "protocol/map/tracer_command.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kSystemCallSignal = SIGTRAP | 0x80;
constexpr int kExecutionFailureStatus = 127;

struct TracerOptions {
  std::string socket_path;
  std::vector<int64_t> input_sizes;
};

// Returns once no thread is traced.
void ServeStops(const TracerOptions& options) {
  int wait_status = 0;
  for (pid_t tid = 0; (tid = waitpid(-1, &wait_status, __WALL)) > 0;) {
    if (!WIFSTOPPED(wait_status)) continue;
    const int event = wait_status >> 16;
    const intptr_t signal_number = WSTOPSIG(wait_status);
    if (signal_number == kSystemCallSignal) {
      ptrace(InspectSystemCall(tid, options.socket_path, options.input_sizes) ? PTRACE_SYSCALL
                                                                              : PTRACE_DETACH,
             tid, nullptr, nullptr);
    } else if (event == PTRACE_EVENT_STOP && signal_number != SIGTRAP) {
      ptrace(PTRACE_LISTEN, tid, nullptr, nullptr);  // A group-stop.
    } else {
      ptrace(PTRACE_SYSCALL, tid, nullptr, event == 0 ? signal_number : 0);
    }
  }
}

void RunTracer(pid_t pid, int connection_fd, const TracerOptions& options) {
  setsid();
  pid_t tracer_pid = getpid();
  SendAll(connection_fd, &tracer_pid, sizeof tracer_pid);
  constexpr intptr_t kOptions =
      PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK;
  if (ReceiveAll(connection_fd, &tracer_pid, sizeof tracer_pid) != 0 ||
      ptrace(PTRACE_SEIZE, pid, nullptr, kOptions) != 0) {
    return;
  }
  ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr);
  close(connection_fd);
  // The readers of the program's pipes must not wait for this process.
  close_range(0, kControlSocketFd - 1, /*flags=*/0);
  close_range(kFileLogFd + 1, UINT32_MAX, /*flags=*/0);
  ServeStops(options);
}

// Returns once the calling process is traced, or ptrace(2) has been refused.
void StartTracer(const TracerOptions& options) {
  absl::StatusOr<SocketPair> sockets = CreateSocketPair(SOCK_STREAM);
  const pid_t pid = getpid();
  // An init process would adopt the tracer, and might wait for it.
  const pid_t child_pid = sockets.ok() && pid != 1 ? fork() : -1;
  if (child_pid < 0) return;
  if (child_pid == 0) {
    sockets->local.Reset();
    if (fork() == 0) RunTracer(pid, sockets->remote.Get(), options);
    _exit(EXIT_SUCCESS);
  }
  sockets->remote.Reset();
  waitpid(child_pid, nullptr, /*options=*/0);
  const int fd = sockets->local.Get();
  pid_t tracer_pid = 0;
  if (ReceiveAll(fd, &tracer_pid, sizeof tracer_pid) != 0) return;
  prctl(PR_SET_PTRACER, static_cast<uint64_t>(tracer_pid));  // For Yama.
  SendAll(fd, &tracer_pid, sizeof tracer_pid);
  ReceiveAll(fd, &tracer_pid, sizeof tracer_pid);  // Waits for the end of the connection.
}

std::vector<char*> RestoreEnvironment() {
  std::vector<char*> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::string_view(*entry).starts_with(tracer_command::kVariablePrefix)) {
      entries.push_back(*entry + tracer_command::kVariablePrefix.size());
    } else if (!tracer_command::AffectsTracer(*entry)) {
      entries.push_back(*entry);
    }
  }
  entries.push_back(nullptr);
  return entries;
}

}  // namespace
}  // namespace flockfork

int main(int argc, char** argv) {
  if (argc < 5) {
    flockfork::map_protocol::PrintErrorAndExit(
        absl::InvalidArgumentError("flockfork-trace is an internal program of flockfork map"));
  }
  flockfork::TracerOptions options{argv[1]};
  for (const absl::string_view size : absl::StrSplit(argv[2], ',')) {
    options.input_sizes.push_back(static_cast<int64_t>(flockfork::ParseNumber(size)));
  }
  flockfork::LogInheritedFiles().IgnoreError();
  flockfork::StartTracer(options);
  execve(argv[3], argv + 4, flockfork::RestoreEnvironment().data());
  flockfork::map_protocol::PrintError(flockfork::MakeErrnoError("cannot execute %s", argv[3]));
  return flockfork::kExecutionFailureStatus;
}
