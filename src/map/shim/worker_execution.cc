#include "map/shim/worker_execution.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <array>
#include <csignal>

#include "base/descriptor_limit.h"
#include "base/socket_io.h"
#include "guest/cluster_handle.h"
#include "protocol/map/channel_protocol.h"
#include "protocol/map/worker_directory.h"

namespace flockfork {
namespace {

absl::StatusOr<UniqueFd> OpenWorkerDirectory(const char* socket_path) {
  const guest_protocol::Request request{.operation =
                                            guest_protocol::Operation::kOpenWorkerDirectory};
  guest_protocol::Reply reply;
  UniqueFd connection;
  UniqueFd directory;
  int error = ConnectUnixSocket(socket_path, connection);
  if (error == 0) error = SendAll(connection.Get(), &request, sizeof request);
  if (error == 0) error = ReceiveAll(connection.Get(), &reply, sizeof reply);
  if (error == 0) error = reply.error;
  if (char byte = 0; error == 0) error = ReceiveAll(connection.Get(), &byte, 1, &directory);
  if (error != 0) return absl::ErrnoToStatus(-error, "cannot get flockfork-worker from flockforkd");
  return directory;
}

}  // namespace

absl::Status ExecuteWorker(const ff_cluster& cluster) {
  // The mask persists, as do the program's interval timers and pending signals.
  sigset_t all_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
  RaiseDescriptorLimit();  // The program can have used up its soft limit.
  FF_ASSIGN_OR_RETURN(const UniqueFd directory, OpenWorkerDirectory(cluster.grant.socket_path));

  std::vector<std::string> command = worker_directory::MakeCommand(
      absl::StrCat("/proc/thread-self/fd/", directory.Get()), worker_directory::kWorkerName);
  command.insert(command.end(), {absl::StrCat(channel_protocol::kVersion),
                                 absl::StrCat(directory.Get()), cluster.grant.socket_path});
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& text) { return text.data(); });
  // The program's other variables, such as LD_PRELOAD, are not meant for the worker.
  const char* const temporary_directory = std::getenv("TMPDIR");
  std::string variable = absl::StrCat("TMPDIR=", absl::NullSafeStringView(temporary_directory));
  const std::array<char*, 2> environment{temporary_directory != nullptr ? variable.data()
                                                                        : nullptr};

  // Without no_new_privs, root would regain the capabilities that the program has dropped.
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && fcntl(directory.Get(), F_SETFD, 0) == 0) {
    execve(arguments[0], arguments.data(), environment.data());
  }
  return MakeErrnoError(
      "cannot execute flockfork-worker; a seccomp filter of the program must allow prctl and "
      "execve");
}

}  // namespace flockfork
