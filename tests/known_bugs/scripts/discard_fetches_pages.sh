#!/bin/bash
# In a clone, ff_discard_memory fetches every page of shared memory above 16 MiB.
# Expected: no whole page is fetched, so discarding 32 MiB takes far less than their 13 s of transfer at 20 Mbit/s.
. "$(dirname "$0")/../setup.sh" --hosts 3 --link-mbit 20

cat >guest.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

// Runs `describe_state` in one clone and prints its result. Prints "refused" if ff_fork returns
// -ENOTSUP, "fork error" for another error, and "clone failed" if the clone commits no result.
static void run_in_clone(uint32_t flags, void (*describe_state)(char* text)) {
  ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 120000};
  ff_cluster* cluster;
  ff_member member;
  char text[256] = "";
  int clone_id = ff_fork_with_flags(&options, flags, &cluster);
  if (clone_id > 0) {
    describe_state(text);
    _exit(ff_commit_result(cluster, text, strlen(text)) < 0);
  }
  if (clone_id < 0) {
    dprintf(2, "ff_fork: %s\n", ff_get_last_error());
    strcpy(text, clone_id == -ENOTSUP ? "refused" : "fork error");
  } else if (ff_join_clones(cluster, 100000) != 1) {
    ff_get_member(cluster, 1, &member);
    dprintf(2, "failure_reason: %s\n", member.failure_reason);
    strcpy(text, "clone failed");
  } else {
    ff_read_result(cluster, 1, 0, text, sizeof text - 1);
  }
  dprintf(1, "%s\n", text);
}

#include <time.h>

enum { SIZE_BYTES = 32 << 20 };
static char* memory;

static void discard_memory(char* text) {
  time_t start_time = time(NULL);
  ff_discard_memory(memory, SIZE_BYTES);
  strcpy(text, memory[SIZE_BYTES / 2] != 0 ? "not zeroed" : time(NULL) - start_time > 7 ? "fetched" : "not fetched");
}

int main(void) {
  memory = mmap(NULL, SIZE_BYTES, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (IS_CONTROL ? MAP_PRIVATE : MAP_SHARED), -1, 0);
  for (long offset = 0; offset < SIZE_BYTES; offset += 4096) getrandom(memory + offset, 4096, 0);
  run_in_clone(FF_FORK_NO_STANDBY, discard_memory);
}
END
cc -O1 -DIS_CONTROL="${CONTROL:-0}" -pthread guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
[ "$actual" != "fork error" ] || exit 2
check_equal "discarded pages" "not fetched" "$actual"
exit "$exit_status"
