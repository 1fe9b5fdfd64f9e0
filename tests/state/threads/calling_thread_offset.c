/* With FF_FORK_CALLING_THREAD, a file offset that another thread advances is of the same instant as
 * memory, even if that thread opens the file while fork(2) runs its prepare handlers. */
#include "state.h"

static atomic_int fd = -1, step_count;
static atomic_bool may_open;

static void* advance_offset(void* argument) {
  while (!may_open) usleep(100);
  fd = open("input", O_RDONLY);
  for (; usleep(20) == 0; ++step_count) lseek(fd, 1, SEEK_CUR);
  return argument;
}

static void wait_for_open_file(void) {
  may_open = true;
  while (fd < 0) usleep(100);
}

static void fork_beside_reader(void) {
  start_thread(advance_offset, NULL);
  pthread_atfork(wait_for_open_file, NULL, NULL);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) {
    expect_clones_succeed(cluster);
  } else {
    const off_t offset = lseek(fd, 0, SEEK_CUR);
    EXPECT(offset == step_count || offset == step_count + 1);
  }
}

int main(void) {
  write_pattern_file("input", kPageSize, 1);
  fork_beside_reader();
}
