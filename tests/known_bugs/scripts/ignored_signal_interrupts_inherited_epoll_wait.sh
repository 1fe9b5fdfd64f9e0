#!/bin/bash
# Defect: in a clone, an ignored signal makes an epoll_wait that was blocked at the fork fail with EINTR.
# Expected: the signal has no effect, as in the parent.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.c <<'C'
#define _GNU_SOURCE
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <errno.h>
#include <pthread.h>
#include <sys/epoll.h>

static pthread_t thread;

static void* wait_for_event(void* unused) {
  struct epoll_event event;
  return epoll_wait(epoll_create1(0), &event, 1, 5000) == 0 ? "timeout" : strerror(errno);
}

static void* fork_clone(void* unused) {
  usleep(200000);
  ff_cluster* cluster;
  if (ff_fork(&(ff_fork_options){1, 1, 1, 30000}, &cluster) < 0) exit(2);
  usleep(200000);
  if (!getenv("CONTROL") && fork() == 0) {
    usleep(200000);
    _exit(0);
  }
  return cluster;
}

int main(void) {
  pthread_create(&thread, NULL, fork_clone, NULL);
  const char* outcome = wait_for_event(NULL);
  void* cluster;
  pthread_join(thread, &cluster);
  if (ff_get_member_id(cluster) != 0) return ff_commit_result(cluster, outcome, strlen(outcome));
  char result[256] = "";
  if (ff_join_clones(cluster, 40000) != 1) return 2;
  ff_read_result(cluster, 1, 0, result, sizeof result - 1);
  printf("%s, %s\n", outcome, result);
}
C
gcc -O1 parent.c -o parent -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -pthread || exit 2
actual=$(timeout 240 flockfork run -- ./parent) || exit 2
check_equal "outcomes in the parent and the clone" "timeout, timeout" "$actual"
exit "$exit_status"
