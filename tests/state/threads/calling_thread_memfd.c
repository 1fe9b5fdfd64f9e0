/* With FF_FORK_CALLING_THREAD, a memfd that is not mapped is never ahead of private memory. */
#include "state.h"

static atomic_long private_count;
static int fd;

static void* write_counts(void* argument) {
  while (usleep(10) == 0) {
    const long count = ++private_count;
    EXPECT(pwrite(fd, &count, sizeof count, 0) == sizeof count);
  }
  return argument;
}

int main(void) {
  fd = memfd_create("counts", 0);
  start_thread(write_counts, NULL);
  while (private_count < 2) sched_yield();
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(
      &(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000},
      FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  long file_count = 0;
  EXPECT(pread(fd, &file_count, sizeof file_count, 0) == sizeof file_count);
  if (member_id > 0) return private_count == file_count || private_count == file_count + 1 ? 0 : 1;
  expect_clones_succeed(cluster);
}
