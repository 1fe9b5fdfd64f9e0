#!/bin/bash
# In a parent with a second thread, a generator that reseeds in a pthread_atfork child handler repeats.
# Expected: distinct values, as after fork(2), or a refused fork.
. "$(dirname "$0")/../setup.sh" --hosts 4
cat >guest.c <<'C'
#include <errno.h>
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static unsigned long seed = 1;
static void lock_generator(void) { pthread_mutex_lock(&mutex); }
static void unlock_generator(void) { pthread_mutex_unlock(&mutex); }
static void reseed_generator(void) { getrandom(&seed, sizeof seed, 0); unlock_generator(); }
static void* run_idle_thread(void* argument) { for (;;) pause(); return argument; }
int main(void) {
  pthread_t thread;
  ff_cluster* cluster;
  pthread_atfork(lock_generator, unlock_generator, reseed_generator);
  if (!getenv("CONTROL")) pthread_create(&thread, NULL, run_idle_thread, NULL);
  int member_id = ff_fork(&(ff_fork_options){.clone_count = 3, .timeout_ms = 30000}, &cluster);
  if (member_id < 0) return member_id == -ENOTSUP ? 0 : 2;
  if (member_id > 0) exit(ff_commit_result(cluster, &seed, sizeof seed) != 0);
  if (ff_join_clones(cluster, 60000) != 3) return 2;
  for (int clone_id = 1; clone_id <= 3; ++clone_id) {
    ff_read_result(cluster, clone_id, 0, &seed, sizeof seed);
    printf("%lx\n", seed);
  }
}
C
cc -w guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
flockfork run -- ./guest >seeds || exit 2
check_equal "repeated seeds" 0 "$(sort seeds | uniq -D | wc -l)"
exit "$exit_status"
