#!/bin/bash
# In a clone, a process-directed signal whose action is SIG_IGN makes epoll_wait fail with EINTR.
# Expected: an ignored signal has no effect, as in the parent.
. "$(dirname "$0")/../setup.sh" --hosts 3

cat >guest.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <flockfork.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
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

static void wait_for_events(char* text) {
  struct epoll_event event;
  if (!IS_CONTROL) ualarm(100000, 100000);
  strcpy(text, epoll_wait(epoll_create1(0), &event, 1, 2000) == 0 ? "timeout" : strerror(errno));
}

int main(void) {
  char text[256];
  signal(SIGALRM, SIG_IGN);
  run_in_clone(0, wait_for_events);
  wait_for_events(text);
  return strcmp(text, "timeout") == 0 ? 0 : 2;
}
END
cc -O1 -DIS_CONTROL="${CONTROL:-0}" -pthread guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
[ "$actual" != "fork error" ] || exit 2
check_equal "epoll_wait in the clone" "timeout" "$actual"
exit "$exit_status"
