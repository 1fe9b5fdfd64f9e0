#!/bin/bash
# In a clone, FUTEX_WAKE_OP on a valid inherited word that the clone has not accessed fails with EFAULT instead of waiting for the page.
# Expected: the call succeeds and updates the word, as in the parent.
. "$(dirname "$0")/../setup.sh" --hosts 3 --link-mbit 100

cat >guest.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <flockfork.h>
#include <linux/futex.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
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

enum { SIZE_BYTES = 64 << 20 };
static volatile int* word;

static void update_word(char* text) {
  int other_word = 0;
  if (IS_CONTROL) *word = 0;
  long result = syscall(SYS_futex, &other_word, FUTEX_WAKE_OP_PRIVATE, 1, 1, word, FUTEX_OP(FUTEX_OP_SET, 1, FUTEX_OP_CMP_EQ, 0));
  strcpy(text, result < 0 ? strerror(errno) : *word == 1 ? "ok" : "wrong word");
}

int main(void) {
  char* memory = mmap(NULL, SIZE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long offset = 0; offset < SIZE_BYTES; offset += 4096) getrandom(memory + offset, 4096, 0);
  word = (int*)(memory + SIZE_BYTES / 2);
  run_in_clone(0, update_word);
}
END
cc -O1 -DIS_CONTROL="${CONTROL:-0}" -pthread guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
[ "$actual" != "fork error" ] || exit 2
check_equal "FUTEX_WAKE_OP in the clone" "ok" "$actual"
exit "$exit_status"
