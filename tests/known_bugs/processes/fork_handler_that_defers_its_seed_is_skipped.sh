#!/bin/bash
# Defect: beside another thread, a pthread_atfork handler that only marks a generator for a later seed from the process ID is skipped.
# Expected: a new seed, or a refusal. The control has one thread.
# Symptom: clones with the parent's seed: expected 0, actual 1
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include <errno.h>
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int seed;
static void lock_generator(void) { pthread_mutex_lock(&mutex); }
static void unlock_generator(void) { pthread_mutex_unlock(&mutex); }
static void reset_generator(void) { seed = 0, unlock_generator(); }
static void* wait_for_signal(void* argument) { return pause(), argument; }
int main(void) {
  pthread_t thread;
  const int parent_seed = seed = getpid();
  pthread_atfork(lock_generator, unlock_generator, reset_generator);
  if (!getenv("CONTROL")) pthread_create(&thread, NULL, wait_for_signal, NULL);
  ff_cluster* cluster;
  int id = ff_fork(&(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 120000}, &cluster);
  if (id < 0 && id != -ENOTSUP) return 2;
  if (id > 0) _exit((seed != 0 ? seed : getpid()) != parent_seed);
  printf("%d\n", id < 0 ? 0 : ff_join_clones(cluster, -1));
}
C
cc -pthread guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "clones with the parent's seed" 0 "$actual"
exit "$exit_status"
