#include "output/cleanup_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <map>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "output/file_identity.h"

namespace flockfork {
namespace {

struct Request {
  std::pair<uint64_t, int64_t> identity;  // From ReadFileIdentity. Zeros cancel the cleanup.
  std::array<char, PATH_MAX + 1> path{};
};

int connection_fd = -1;

void ServeRequests(int fd) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "ff-map-cleanup");
  dup2(fd, STDIN_FILENO);
  close_range(STDOUT_FILENO, UINT32_MAX, /*flags=*/0);
  std::map<std::string, std::pair<uint64_t, int64_t>> identities_by_path;
  for (Request request; ReceiveAll(STDIN_FILENO, &request, sizeof request) == 0;) {
    identities_by_path[request.path.data()] = request.identity;
  }
  for (const auto& [path, identity] : identities_by_path) {
    std::error_code error;
    if (identity.first != 0 && ReadFileIdentity(path) == identity)
      std::filesystem::remove_all(path, error);
  }
}

void SendRequest(Request request, const std::filesystem::path& path) {
  path.native().copy(request.path.data(), PATH_MAX);
  if (connection_fd >= 0) SendAll(connection_fd, &request, sizeof request);
}

}  // namespace

void StartCleanupProcess() {
  absl::StatusOr<SocketPair> sockets = CreateSocketPair(SOCK_SEQPACKET);
  const pid_t pid = sockets.ok() ? fork() : -1;
  if (pid < 0) return;
  if (pid == 0) {
    setsid();
    if (fork() == 0) ServeRequests(sockets->remote.Get());
    _exit(EXIT_SUCCESS);
  }
  waitpid(pid, nullptr, /*options=*/0);
  connection_fd = sockets->local.Release();
}

void ScheduleCleanup(const std::filesystem::path& path) {
  SendRequest({ReadFileIdentity(path)}, path);
}

void CancelCleanup(const std::filesystem::path& path) { SendRequest({}, path); }

}  // namespace flockfork
