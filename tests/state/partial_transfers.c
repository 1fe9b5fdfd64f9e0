/* The pause of a fork does not shorten another thread's blocked write, and such a thread can still
 * be cancelled. */
#include "state.h"

enum { kSize = kMebibyte };
static char *source, *destination;
static int pipes[2][2];
static atomic_int tids[2];
static pthread_t threads[2];

static void* write_buffer(void* fds) {
  tids[fds == pipes[0] ? 0 : 1] = gettid();
  EXPECT(write(((int*)fds)[1], source, kSize) == kSize);
  return NULL;
}

static void verify(bool is_clone) {
  (void)is_clone;
  for (ssize_t offset = 0, read_bytes = 0; offset < kSize; offset += read_bytes) {
    read_bytes = read(pipes[0][0], destination + offset, kSize - offset);
    EXPECT(read_bytes > 0);
  }
  EXPECT(has_pattern(destination, kSize, 1));
  EXPECT(pthread_cancel(threads[1]) == 0);
  for (int index = 0; index < 2; ++index) EXPECT(pthread_join(threads[index], NULL) == 0);
}

int main(void) {
  source = map_memory(kSize, MAP_PRIVATE, -1);
  destination = map_memory(kSize, MAP_SHARED, -1); /* Makes FF_FORK_CALLING_THREAD pause too. */
  fill_pattern(source, kSize, 1);
  EXPECT(pipe(pipes[0]) == 0 && pipe(pipes[1]) == 0);
  for (int index = 0; index < 2; ++index) {
    threads[index] = start_thread(write_buffer, pipes[index]);
    wait_until_thread_sleeps(&tids[index]);
  }
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) return 0;
  expect_clones_succeed(cluster);
  fork_and_verify(verify);
}
