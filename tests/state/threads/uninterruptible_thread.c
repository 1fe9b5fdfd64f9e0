/* FF_FORK_CALLING_THREAD does not wait for a thread that sleeps uninterruptibly, as in fsync(2). */
#include <sys/prctl.h>

#include "state.h"

static atomic_bool has_child_started;

static int wait_for_signal(void* argument) {
  (void)argument;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  has_child_started = true;
  return pause();
}

static void* wait_in_vfork(void* argument) {
  char* stack = map_memory(kMebibyte, MAP_PRIVATE, -1);
  EXPECT(clone(wait_for_signal, stack + kMebibyte, CLONE_VM | CLONE_VFORK | SIGCHLD, NULL) > 0);
  return argument;
}

int main(void) {
  start_thread(wait_in_vfork, NULL);
  while (!has_child_started) sched_yield();
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) expect_clones_succeed(cluster);
}
