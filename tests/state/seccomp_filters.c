/* Each thread keeps its own seccomp filters in their order, also in a nested fork. The filters
 * forbid calls that a restore makes, and threads still share the filters that they had shared. */
#include <sys/prctl.h>

#include "seccomp_filter.h"

static pthread_barrier_t barrier;
static pthread_t thread;

static int get_uname_error(void) { return syscall(SYS_uname, NULL) == 0 ? 0 : errno; }

static void* run_filtered_thread(void* argument) {
  install_filter(SYS_uname, SECCOMP_RET_ERRNO | EROFS, 0);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  EXPECT(get_uname_error() == EROFS);
  return argument;
}

static void call_umask(void) { umask(0); }

static void verify_filters(bool is_clone) {
  (void)is_clone;
  EXPECT(get_uname_error() == EXDEV && prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 0);
  const int wait_status = run_in_child(call_umask);
  EXPECT(WTERMSIG(wait_status) == SIGSYS);
  pthread_barrier_wait(&barrier);
  EXPECT(pthread_join(thread, NULL) == 0);
}

static void fork_again(bool is_clone) {
  (void)is_clone;
  fork_and_verify(verify_filters);
}

static void add_filter_to_all_threads(bool is_clone) {
  if (is_clone) install_filter(SYS_sync, SECCOMP_RET_ERRNO, SECCOMP_FILTER_FLAG_TSYNC);
}

int main(void) {
  install_filter(SYS_uname, SECCOMP_RET_ERRNO | EPERM, 0);
  install_filter(SYS_umask, SECCOMP_RET_KILL_PROCESS, 0);
  install_filter(SYS_clone3, SECCOMP_RET_ERRNO | ENOSYS, 0);
  install_filter(SYS_userfaultfd, SECCOMP_RET_ERRNO | EPERM, 0);
  install_filter(SYS_kcmp, SECCOMP_RET_ERRNO | EPERM, 0);
  install_filter(SYS_landlock_create_ruleset, SECCOMP_RET_ERRNO | EPERM, 0);
  install_filter(SYS_uname, SECCOMP_RET_ERRNO | EXDEV, 0);
  fork_and_verify(add_filter_to_all_threads);
  pthread_barrier_init(&barrier, NULL, 2);
  thread = start_thread(run_filtered_thread, NULL);
  pthread_barrier_wait(&barrier);
  fork_and_verify(fork_again);
}
