# shellcheck shell=bash
# Builds and runs a C guest.

unset FLOCKFORK_ASSUME_INDEPENDENT

build_guest() {  # Compiles standard input, after a common prologue, to ./guest. Arguments go to cc.
  cat >guest.c <<'PROLOGUE'
#include <errno.h>
#include <flockfork.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
// Exit status 2 is a set-up error.
static int fork_or_exit(unsigned clone_count, unsigned flags, ff_cluster** cluster) {
  ff_fork_options options = {.clone_count = clone_count, .max_attempts = 1, .timeout_ms = 30000};
  int id = ff_fork_with_flags(&options, flags, cluster);
  if (id < 0) fprintf(stderr, "ff_fork: %s\n", ff_get_last_error()), exit(2);
  return id;
}
static void commit_and_exit(ff_cluster* cluster, const void* data, size_t size) {
  _exit(ff_commit_result(cluster, data, size) < 0);
}
static void read_result_or_exit(ff_cluster* cluster, unsigned id, void* data, size_t size) {
  if (ff_join_clones(cluster, 90000) < 0 || ff_read_result(cluster, id, 0, data, size) != size)
    fprintf(stderr, "no result of clone %u: %s\n", id, ff_get_last_error()), exit(2);
}
PROLOGUE
  cat >>guest.c
  cc -O2 -w -D_GNU_SOURCE -pthread guest.c -o guest -I"$PREFIX/include" -L"$PREFIX/lib" \
    -Wl,-rpath,"$PREFIX/lib" -lflockfork "$@" || exit 2
}

run_guest() {  # Exits with the status of ./guest, or with 2 unless that is 0 or 1.
  timeout 110 flockfork run -- ./guest "$@"
  case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
}
