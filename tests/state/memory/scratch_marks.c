/* A scratch mark applies to exactly one ff_fork call, before any thread of a clone runs. */
#include "state.h"

enum { kBufferCount = 64, kStride = 256 * 1024, kOffset = 16, kSize = 2 * kPageSize };
static char* buffers[kBufferCount];
static pid_t initial_ppid; /* A clone is the child of its init process. */
static pthread_t thread;
static atomic_bool should_stop;

static void mark_buffers(void) {
  for (int index = 0; index < kBufferCount; ++index) {
    EXPECT(ff_mark_scratch(buffers[index] + kOffset, kSize) == 0);
  }
}

static void* use_buffers_in_clone(void* argument) {
  while (getppid() == initial_ppid) {
    if (should_stop) return argument;
    sched_yield();
  }
  for (int step = 0; step < kBufferCount; ++step) {
    char* buffer = buffers[step % 2 == 0 ? step / 2 : kBufferCount - 1 - step / 2];
    EXPECT(is_zero(buffer + kOffset, kSize));
    EXPECT(has_pattern(buffer, kOffset, 1) && buffer[kOffset + kSize] != 0);
    buffer[kOffset] = 1;
  }
  return argument;
}

static void verify_marked(bool is_clone) {
  should_stop = !is_clone;
  EXPECT(pthread_join(thread, NULL) == 0);
  for (int index = 0; is_clone && index < kBufferCount; ++index) {
    EXPECT(buffers[index][kOffset] == 1);
  }
}

static void verify_unmarked(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < kBufferCount; ++index) {
    EXPECT(has_pattern(buffers[index], kSize + kPageSize, 1));
  }
}

int main(void) {
  for (int index = 0; index < kBufferCount; ++index) {
    buffers[index] = map_memory(kStride, index == 1 ? MAP_SHARED : MAP_PRIVATE, -1);
    fill_pattern(buffers[index], kStride, 1);
  }
  initial_ppid = getppid();
  thread = start_thread(use_buffers_in_clone, NULL);
  mark_buffers();
  fork_and_verify(verify_marked);

  mark_buffers();
  ff_cluster* cluster = NULL;
  EXPECT(ff_fork(&(ff_fork_options){.clone_count = 300}, &cluster) == -EAGAIN);
  fork_and_verify(verify_unmarked);
}
