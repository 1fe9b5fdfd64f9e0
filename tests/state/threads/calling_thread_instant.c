/* With FF_FORK_CALLING_THREAD, private and shared memory are of one instant although another thread
 * writes to both. */
#include "state.h"

enum { kForkCount = 3 };
static atomic_long private_count;

static void* advance_counters(void* shared_count) {
  while (usleep(10) == 0) *(atomic_long*)shared_count = ++private_count;
  return NULL;
}

static pid_t fail_fork(void) {
  errno = ENOMEM;
  return -1;
}

int main(void) {
  atomic_long* shared_count = map_memory(kPageSize, MAP_SHARED, -1);
  start_thread(advance_counters, shared_count);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes failing_attributes = {.flags = FF_FORK_CALLING_THREAD,
                                                 .fork_function = fail_fork};
  for (int index = 0; index < kForkCount; ++index) {
    ff_cluster* cluster = NULL;
    EXPECT(ff_fork_with_attributes(&options, &failing_attributes, &cluster) == -ENOMEM);
    for (const long count = private_count; private_count == count;) sched_yield();
    const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
    EXPECT(member_id >= 0);
    if (member_id > 0)
      return private_count == *shared_count || private_count == *shared_count + 1 ? 0 : 1;
    expect_clones_succeed(cluster);
  }
}
