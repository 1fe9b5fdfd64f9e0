#include "system/init_process.h"

#include <sys/single_threaded.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace flockfork {
namespace {

[[noreturn]] void SuperviseChild(pid_t child_pid, const sigset_t& blocked_signals) {
  close_range(0, ~0U, 0);  // A pipe must end when the child closes it.
  while (true) {
    siginfo_t signal{};
    // A terminal sends its signals to the child too.
    if (sigwaitinfo(&blocked_signals, &signal) > 0 && signal.si_code <= SI_USER) {
      kill(child_pid, signal.si_signo);
    }
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | __WALL)) > 0;) {
      if (pid == child_pid) _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
    }
  }
}

}  // namespace

absl::Status LeaveInitProcess() {
  if (getpid() != 1 || __libc_single_threaded == 0) return absl::OkStatus();
  sigset_t all_signals;
  sigset_t old_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_mask);
  const struct sigaction default_action {};  // SIG_IGN would discard the child's status.
  struct sigaction old_action {};
  sigaction(SIGCHLD, &default_action, &old_action);
  const pid_t child_pid = fork();
  if (child_pid > 0) SuperviseChild(child_pid, all_signals);
  sigaction(SIGCHLD, &old_action, nullptr);
  pthread_sigmask(SIG_SETMASK, &old_mask, nullptr);
  return child_pid == 0 ? absl::OkStatus() : MakeErrnoError("fork(2) of PID 1 failed");
}

}  // namespace flockfork
