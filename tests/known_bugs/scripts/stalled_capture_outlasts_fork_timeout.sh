#!/bin/bash
# A thread of the parent waits in posix_spawn, where it cannot be stopped; ff_fork returns after 1 s, although its timeout is 0.5 s.
# Expected: it returns at its timeout. The control has no such thread.
# Symptom: expected punctual, actual late
# Race: the capture must begin before the timeout.
. "$(dirname "$0")/../setup.sh" --hosts 2
mkfifo fifo || exit 2
cat >parent.c <<'C'
#include <fcntl.h>
#include <flockfork.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static void* spawn_blocked_child(void* unused) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 0, "marker", O_CREAT | O_RDONLY, 0600);
  posix_spawn_file_actions_addopen(&actions, 0, "fifo", O_RDONLY, 0);
  posix_spawn(NULL, "/bin/true", &actions, NULL, (char*[]){"true", NULL}, NULL);
  return unused;
}
static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}
int main(void) {
  pthread_t thread;
  if (getenv("CONTROL") == NULL) {
    pthread_create(&thread, NULL, spawn_blocked_child, NULL);
    while (access("marker", F_OK) != 0) usleep(1000);
  }
  ff_cluster* cluster;
  const double call_time = read_seconds();
  if (ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 500}, &cluster) > 0) return 0;
  puts(read_seconds() - call_time < 0.95 ? "punctual" : "late");
  return getenv("CONTROL") == NULL && open("fifo", O_WRONLY) < 0;
}
C
cc parent.c -o parent -pthread -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork || exit 2
actual=$(timeout 120 flockfork run -- ./parent) || exit 2
check_equal "return of ff_fork" punctual "$actual"
exit "$exit_status"
