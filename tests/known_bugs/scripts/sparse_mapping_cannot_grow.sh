#!/bin/bash
# In a clone, mremap fails with EFAULT on an inherited anonymous mapping that has an untouched range of 1 GiB or more.
# Expected: mremap succeeds, as in the parent.
. "$(dirname "$0")/../setup.sh" --hosts 3

cat >guest.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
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

static const size_t kSizeBytes = IS_CONTROL ? 512UL << 20 : 2048UL << 20;
static char* buffer;

static void grow_buffer(char* text) {
  char* address = mremap(buffer, kSizeBytes, 2 * kSizeBytes, MREMAP_MAYMOVE);
  strcpy(text, address == MAP_FAILED ? strerror(errno) : address[0] == 7 ? "ok" : "wrong byte");
}

int main(void) {
  char text[256];
  buffer = mmap(NULL, kSizeBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  memset(buffer, 7, 1 << 20);
  run_in_clone(0, grow_buffer);
  grow_buffer(text);
  return strcmp(text, "ok") == 0 ? 0 : 2;
}
END
cc -O1 -DIS_CONTROL="${CONTROL:-0}" -pthread guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
[ "$actual" != "fork error" ] || exit 2
check_equal "mremap in the clone" "ok" "$actual"
exit "$exit_status"
