#!/bin/bash
# Defect: a parent with one thread holds a recursive mutex
# across ff_fork. In its clone, the unlock gives EPERM and the mutex stays locked.
# Expected: the unlock returns 0, as in 0.5.0.
# CONTROL=1 uses a mutex of the default type.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >parent.c <<'C'
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  pthread_mutexattr_t attributes;
  pthread_mutex_t mutex;
  pthread_mutexattr_init(&attributes);
  if (!getenv("CONTROL")) pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
  pthread_mutex_init(&mutex, &attributes);
  pthread_mutex_lock(&mutex);
  ff_cluster* cluster;
  const int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, &cluster);
  int errors[] = {pthread_mutex_unlock(&mutex), 0};
  errors[1] = pthread_mutex_trylock(&mutex);
  if (id < 0) return 2;
  if (id > 0) _exit(ff_commit_result(cluster, errors, sizeof errors) < 0);
  if (errors[0] != 0 || ff_join_clones(cluster, 60000) != 1) return 2;
  if (ff_read_result(cluster, 1, 0, errors, sizeof errors) != sizeof errors) return 2;
  printf("%d %d\n", errors[0], errors[1]);
}
C
cc parent.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o parent || exit 2
actual=$(timeout 100 flockfork run -- ./parent) || exit 2
check_equal "errors of the clone's unlock and trylock" "0 0" "$actual"
exit "$exit_status"
