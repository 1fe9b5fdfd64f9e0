/* The snapshot is not a child, raises no signal, and keeps no descriptor or lock of the parent. */
#include <sys/file.h>
#include <sys/prctl.h>

#include "state.h"

static int pipe_fds[2], lock_fd;

static void inspect_parent(void) {
  sigset_t pending;
  EXPECT(waitpid(-1, NULL, WNOHANG | __WALL) == -1 && errno == ECHILD);
  EXPECT(sigpending(&pending) == 0 && !sigismember(&pending, SIGCHLD));
  char byte = 0;
  EXPECT(close(pipe_fds[1]) == 0 && read(pipe_fds[0], &byte, 1) == 0);
  EXPECT(close(lock_fd) == 0 && flock(open("lock", O_RDONLY), LOCK_EX | LOCK_NB) == 0);
  signal(SIGINT, SIG_IGN);
  EXPECT(kill(0, SIGINT) == 0);
}

static void verify(void) {
  int is_subreaper = 0;
  EXPECT(prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper) == 0 && is_subreaper == 1);
}

static void fork_in_own_session(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  EXPECT(setsid() > 0 && prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 && pipe2(pipe_fds, O_NONBLOCK) == 0);
  lock_fd = open("lock", O_RDONLY | O_CREAT, 0644);
  EXPECT(flock(lock_fd, LOCK_EX) == 0);
  fork_change_and_verify(inspect_parent, verify);
  verify();
}

int main(void) { EXPECT(run_in_child(fork_in_own_session) == 0); }
