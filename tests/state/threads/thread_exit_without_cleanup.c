/* A clone whose only thread ends without the C library's cleanup fails. If another thread of the
 * program remains, that one determines the exit status. */
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "state.h"

enum { kSeccompCloneId = 1, kRawExitCloneId, kRemainingThreadCloneId, kPthreadExitCloneId };

static pthread_t main_thread;

static void* exit_after_main_thread(void* argument) {
  EXPECT(pthread_join(main_thread, NULL) == 0);
  exit(0);
  return argument;
}

static bool has_clone_failed(ff_cluster* cluster, int clone_id) {
  ff_member clone;
  EXPECT(ff_get_member(cluster, clone_id, &clone) == 0);
  return clone.failure_reason[0] != '\0';
}

static void exit_with_robust_mutex(void) {
  static pthread_mutex_t mutex;
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  EXPECT(pthread_mutex_init(&mutex, &attributes) == 0 && pthread_mutex_lock(&mutex) == 0);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) syscall(SYS_exit, 1);
  EXPECT(ff_join_clones(cluster, 60000) == 0 && pthread_mutex_unlock(&mutex) == 0);
  ff_close_cluster(cluster);
}

int main(void) {
  exit_with_robust_mutex();
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getpgrp, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_THREAD), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  EXPECT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
  main_thread = pthread_self();
  ff_cluster* cluster = NULL;
  const int member_id = fork_clones(kPthreadExitCloneId, &cluster);
  if (member_id == kRawExitCloneId) syscall(SYS_exit, 1);
  if (member_id == kPthreadExitCloneId) pthread_exit(NULL);
  if (member_id == kRemainingThreadCloneId) start_thread(exit_after_main_thread, NULL);
  if (member_id > 0) {
    syscall(SYS_getpgrp);
    return 0;
  }
  EXPECT(ff_join_clones(cluster, 60000) == 2);
  EXPECT(has_clone_failed(cluster, kSeccompCloneId));
  EXPECT(has_clone_failed(cluster, kRawExitCloneId));
}
