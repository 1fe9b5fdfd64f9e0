/* The pause of Python's map does not restart the timeout of another thread's event loop. */
#include <sys/epoll.h>

#include "state.h"

static atomic_int waiter_tid;

static void* wait_for_event(void* argument) {
  struct epoll_event event;
  const int fd = epoll_create1(0);
  waiter_tid = gettid();
  EXPECT(epoll_wait(fd, &event, 1, 50000) == -1 && errno == EINTR);
  return argument;
}

int main(void) {
  map_memory(kPageSize, MAP_SHARED, -1); /* Causes the pause. */
  const pthread_t thread = start_thread(wait_for_event, NULL);
  wait_until_thread_sleeps(&waiter_tid);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id =
      ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) return 0;
  EXPECT(pthread_join(thread, NULL) == 0);
  expect_clones_succeed(cluster);
}
