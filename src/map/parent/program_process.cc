#include "map/parent/program_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "base/text_file.h"
#include "map/parent/input_bypass.h"
#include "map/parent/merge_planner.h"
#include "protocol/map/control_protocol.h"
#include "protocol/map/inherited_path.h"
#include "system/process_list.h"

namespace flockfork {
namespace {

constexpr off_t kMaxOutputBytes = off_t{256} << 20;  // A SAM header with 5 million sequences.

absl::Status ExecuteInChild(const std::vector<std::string>& command, const ShimConfig& config,
                            int stdout_fd, const CommandExecutor& execute) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const UniqueFd null_fd(open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (setpgid(0, 0) != 0 || sigprocmask(SIG_SETMASK, &no_signals, nullptr) != 0 ||
      dup2(null_fd.Get(), STDIN_FILENO) < 0 || dup2(stdout_fd, STDOUT_FILENO) < 0) {
    return MakeErrnoError("cannot set up the process of %s", command[0]);
  }
  ExportShimConfig(config);
  ExportPath(config.socket_path, kControlSocketFd);
  return execute(command);
}

}  // namespace

absl::Status ProgramProcess::Start(const std::vector<std::string>& command, ShimConfig config,
                                   const CommandExecutor& execute) {
  stdout_file_.Reset(memfd_create("flockfork-map-stdout", MFD_CLOEXEC));
  // This open file description holds its lock until the last process has closed it.
  const UniqueFd writer(open(absl::StrCat("/proc/self/fd/", stdout_file_.Get()).c_str(),
                             O_WRONLY | O_APPEND | O_CLOEXEC));
  struct stat status {};
  if (flock(writer.Get(), LOCK_SH) != 0 || fstat(stdout_file_.Get(), &status) != 0) {
    return MakeErrnoError("cannot create the standard output of %s", command[0]);
  }
  config.stdout_device = status.st_dev;
  config.stdout_inode = status.st_ino;
  std::error_code error;
  config.working_directory = std::filesystem::current_path(error);

  signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status.
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoError("fork failed");
  if (pid == 0) {
    map_protocol::ReportFailureAndExit(config.socket_path,
                                       ExecuteInChild(command, config, writer.Get(), execute));
  }
  setpgid(pid, pid);  // Also done here, so that KillProcesses cannot precede it.
  pid_ = pid;
  return AddProcessGroup(pid);
}

absl::Status ProgramProcess::AddProcessGroup(pid_t group_id) {
  // The kernel signals the owner of either end of a pipe when the other end is closed.
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  for (const int fd : {pipe.read_end.Get(), pipe.write_end.Get()}) {
    if (fcntl(fd, F_SETOWN, -group_id) != 0 || fcntl(fd, F_SETSIG, SIGKILL) != 0 ||
        fcntl(fd, F_SETFL, O_ASYNC) != 0) {
      return MakeErrnoError("cannot tie process group %d to this process", group_id);
    }
  }
  const absl::MutexLock lock(&mutex_);
  kill_pipes_.push_back(std::move(pipe));
  return absl::OkStatus();
}

int ProgramProcess::WaitForExit() const {
  siginfo_t info{};
  FF_CHECK(TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &info, WEXITED | WNOWAIT)) == 0);
  return info.si_code == CLD_EXITED ? W_EXITCODE(info.si_status, 0) : info.si_status;
}

bool ProgramProcess::HasBackgroundWriter() const {
  const std::filesystem::path own_path = absl::StrCat("/proc/self/fd/", stdout_file_.Get());
  std::error_code error;
  const std::filesystem::path own_target = read_symlink(own_path, error);
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const std::filesystem::path path = entry.path() / "fd/1";
    // A stat of another file could block on a hung mount.
    if (entry.path().filename() != absl::StrCat(pid_) && read_symlink(path, error) == own_target &&
        equivalent(path, own_path, error)) {
      return true;
    }
  }
  return false;
}

absl::Status ProgramProcess::WaitForOutputEnd() const {
  if (TEMP_FAILURE_RETRY(flock(stdout_file_.Get(), LOCK_EX)) == 0) return absl::OkStatus();
  return MakeErrnoError("flock on the program's standard output failed");
}

void ProgramProcess::KillProcesses() {
  if (pid_ != 0) {
    // timeout(1) gives a step of a script its own group. A daemon has its own session, and stays.
    const auto is_step_leader = [this, session_id = getsid(0)](pid_t pid) {
      if (getpgid(pid) != pid || getsid(pid) != session_id) return false;
      const std::vector<pid_t> lineage = ListLineage(pid);
      return lineage.size() > 2 && lineage[0] == getpid() && lineage[1] == pid_;
    };
    const std::vector<pid_t> group_ids = FindProcesses(is_step_leader);
    kill(-pid_, SIGKILL);  // First, so that the script does not continue after its step.
    for (const pid_t group_id : group_ids) kill(-group_id, SIGKILL);
  }
  const absl::MutexLock lock(&mutex_);
  kill_pipes_.clear();
}

void ProgramProcess::ReleaseProcesses() {
  const absl::MutexLock lock(&mutex_);
  for (const Pipe& pipe : kill_pipes_) {
    for (const int fd : {pipe.read_end.Get(), pipe.write_end.Get()}) fcntl(fd, F_SETFL, 0);
  }
}

absl::Status ProgramProcess::CheckOutputSize() const {
  struct stat status {};
  if (fstat(stdout_file_.Get(), &status) != 0 || status.st_size <= kMaxOutputBytes) {
    return absl::OkStatus();
  }
  return absl::OutOfRangeError(absl::StrFormat(
      "the program wrote more than %d MiB without reaching its fork point; it must open the path "
      "that replaces {}; %s",
      kMaxOutputBytes >> 20, kInputBypassCause));
}

absl::StatusOr<std::string> ProgramProcess::ReadOutput(uint64_t offset) const {
  FF_RETURN_IF_ERROR(CheckOutputSize());
  FF_ASSIGN_OR_RETURN(
      std::string text,
      ReadTextFile(absl::StrCat("/proc/self/fd/", stdout_file_.Get()), kMaxOutputBytes));
  text.erase(0, offset);
  return text;
}

}  // namespace flockfork
