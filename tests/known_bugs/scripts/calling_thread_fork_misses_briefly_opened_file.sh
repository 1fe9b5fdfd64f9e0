#!/bin/bash
# Defect: with the flags of Python's map, a file that a threaded parent opens, reads and closes during the capture has a later offset than the clone's memory.
# Expected: both are of one instant, or the clone's read fails. The control keeps the file open.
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

static int input_fd;

static void* wait_for_signal(void* unused) { return pause() == 0 ? unused : NULL; }

// The parent's calls stand for those of another thread.
static pid_t fork_beside_reader(void) {
  int gate_fds[2];
  char byte;
  if (pipe(gate_fds) != 0) exit(2);
  input_fd = open("input", O_RDONLY);
  const pid_t pid = fork();
  if (read(pid == 0 ? gate_fds[0] : input_fd, &byte, 1) != 1) exit(2);
  if (pid == 0) return 0;
  if (!getenv("CONTROL")) close(input_fd);
  if (write(gate_fds[1], &byte, 1) != 1) exit(2);
  return pid;
}

static void run_clone(char* result) {
  if (read(input_fd, result, 1) < 0) *result = '0';
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_signal, NULL);
  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS, .fork_function = fork_beside_reader};
  ff_cluster* cluster;
  if (ff_fork_with_attributes(&(ff_fork_options){1, 1, 1, 120000}, &attributes, &cluster) < 0) return 2;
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
echo 0123 >input
actual=$(timeout 240 flockfork run -- ./parent </dev/null) || exit 2
check_equal "bytes that the clone skips" 0 "$actual"
exit "$exit_status"
