#pragma once

#include <errno.h>
#include <linux/sched.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>

#include "expect.h"

/* Like fork(2), but waits until `pid` is free and gives it to the child. */
static inline pid_t fork_with_pid(pid_t pid) {
  struct clone_args arguments = {
      .exit_signal = SIGCHLD, .set_tid = (uintptr_t)&pid, .set_tid_size = 1};
  pid_t result = 0;
  while ((result = (pid_t)syscall(SYS_clone3, &arguments, sizeof arguments)) < 0) {
    EXPECT(errno == EEXIST);
    sched_yield();
  }
  return result;
}
