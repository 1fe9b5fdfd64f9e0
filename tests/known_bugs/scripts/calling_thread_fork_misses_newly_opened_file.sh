#!/bin/bash
# Defect: with the flags of Python's map, a file that another thread opens and reads has a later offset than the clone's memory.
# Expected: both are of one instant.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.c <<'C'
#define _GNU_SOURCE
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <fcntl.h>
#include <pthread.h>

static _Atomic int input_fd = -1, may_open;
static _Atomic long read_count;

static void* read_input(void* unused) {
  while (!may_open) usleep(100);
  input_fd = open("input", O_RDONLY);
  for (char byte; !getenv("CONTROL") && read(input_fd, &byte, 1) == 1; usleep(20)) ++read_count;
  return NULL;
}

// Stands for any delay of fork(2), such as a wait for an allocator's lock.
static void wait_for_open_file(void) {
  may_open = 1;
  while (input_fd < 0) usleep(100);
}

static void prepare_parent(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, read_input, NULL);
  pthread_atfork(wait_for_open_file, NULL, NULL);
}

static void run_clone(char* result) { sprintf(result, "%ld", lseek(input_fd, 0, SEEK_CUR) - read_count); }

int main(void) {
  prepare_parent();
  ff_cluster* cluster;
  if (ff_fork_with_flags(&(ff_fork_options){1, 1, 1, 120000}, FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS, &cluster) < 0) return 2;
  char result[256] = "";
  if (ff_get_member_id(cluster) != 0) {
    run_clone(result);
    _exit(ff_commit_result(cluster, result, strlen(result)) != 0);
  }
  ff_member member;
  const int succeeded_count = ff_join_clones(cluster, -1);
  ff_read_result(cluster, 1, 0, result, sizeof result - 1);
  ff_get_member(cluster, 1, &member);
  puts(succeeded_count == 1 ? result : member.failure_reason);
}
C
gcc -O1 parent.c -o parent -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -pthread || exit 2
head -c 1M /dev/zero >input
actual=$(timeout 240 flockfork run -- ./parent </dev/null) || exit 2
check_equal "the $actual bytes that the clone skips are at most 1" "1" "$((actual <= 1))"
exit "$exit_status"
