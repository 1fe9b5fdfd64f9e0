#!/bin/bash
# Defect: a clone's only thread held a robust mutex at the fork, and ends without glibc's cleanup. The leader thread keeps the clone running.
# Expected: the clone fails, and ff_join_clones returns 0. The control does not lock the mutex.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'SOURCE'
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  static pthread_mutex_t mutex;
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex, &attributes);
  if (getenv("CONTROL") == NULL) pthread_mutex_lock(&mutex);
  ff_cluster* cluster;
  const int member_id = ff_fork(&(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 120000}, &cluster);
  if (member_id < 0) return 2;
  if (member_id > 0) syscall(SYS_exit, 1);
  printf("%d\n", ff_join_clones(cluster, 10000));
}
SOURCE
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "ff_join_clones after at most 10 s" 0 "$actual"
exit "$exit_status"
