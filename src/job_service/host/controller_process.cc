#include "job_service/host/controller_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <future>
#include <thread>

#include "base/fd_wait.h"
#include "base/file_io.h"
#include "base/installation.h"
#include "base/random.h"
#include "base/socket_pair.h"
#include "base/thread_start.h"
#include "base/time.h"
#include "job_service/records/job_rules.h"
#include "protocol/controller_exit.h"
#include "protocol/framing.h"
#include "protocol/guest_protocol.h"

namespace flockfork {

// The child closes the daemon's descriptors, which include other jobs' inputs. That blocks on a
// hung mount. A process that starts too late gets no order, and ends with the thread.
absl::StatusOr<std::unique_ptr<ControllerProcess>> ControllerProcess::Start(
    const std::string& guest_socket_path, const proto::ControllerOrder& order) {
  constexpr std::chrono::seconds kSpawnTimeout = 10s;
  std::packaged_task task([guest_socket_path] { return SpawnProcess(guest_socket_path); });
  auto result = task.get_future();
  FF_RETURN_IF_ERROR(TryStartThread([&] { std::thread(std::move(task)).detach(); }));
  if (result.wait_for(kSpawnTimeout) != std::future_status::ready) {
    return absl::UnavailableError(absl::StrFormat(
        "`flockfork run-job` has not started in %d s; a mount of this host can be hung",
        kSpawnTimeout.count()));
  }
  FF_ASSIGN_OR_RETURN(std::unique_ptr<ControllerProcess> process, result.get());
  FF_RETURN_IF_ERROR(SendFrame(process->GetSocketFd(), order));
  process->may_create_uploads_ = order.record().has_secret_spec();
  return process;
}

absl::StatusOr<std::unique_ptr<ControllerProcess>> ControllerProcess::SpawnProcess(
    const std::string& guest_socket_path) {
  std::unique_ptr<ControllerProcess> process(new ControllerProcess);
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  process->socket_ = std::move(sockets.local);
  process->log_name_ = absl::StrCat("controller-log-", GenerateRandom<uint64_t>());
  process->log_.Reset(memfd_create(process->log_name_.c_str(), MFD_CLOEXEC));
  if (!process->log_.IsValid()) return MakeErrnoError("memfd_create failed");
  fcntl(process->log_.Get(), F_SETFL, O_APPEND);

  std::string program = GetProgramDirectory() / "flockfork";
  std::string command = "run-job";
  std::string socket_variable =
      absl::StrCat(guest_protocol::kSocketPathVariable, "=", guest_socket_path);
  std::string path_variable = "PATH=/usr/local/bin:/usr/bin:/bin";
  const std::array<char*, 3> arguments = {program.data(), command.data()};
  const std::array<char*, 3> environment = {socket_variable.data(), path_variable.data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, sockets.remote.Get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, process->log_.Get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, process->log_.Get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  const int error_number = posix_spawn(&process->pid_, program.c_str(), &actions, nullptr,
                                       arguments.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return absl::ErrnoToStatus(error_number, "cannot execute " + program);
  return process;
}

ControllerProcess::~ControllerProcess() {
  if (pid_ == 0) return;
  if (may_create_uploads_) {
    shutdown(socket_.Get(), SHUT_WR);  // The process then exits, which closes its end.
    WaitForFdEvents(socket_.Get(), POLLRDHUP, Clock::now() + kControllerExitTimeout);
  }
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, /*options=*/0));
}

std::string ControllerProcess::ReadLogTail() const {
  std::string log(2 * kMaxLogTailBytes, '\0');
  const off_t offset = std::max<off_t>(lseek(log_.Get(), 0, SEEK_END) - std::ssize(log), 0);
  log.resize(ReadFullyAt(log_.Get(), offset, std::as_writable_bytes(std::span(log))).value_or(0));
  return TruncateLog(log);
}

}  // namespace flockfork
