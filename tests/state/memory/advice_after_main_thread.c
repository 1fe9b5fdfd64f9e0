/* libflockfork's madvise works on inherited memory after the clone's main thread has exited. */
#include "state.h"

enum { kSize = 64 * kMebibyte };
static char* memory;
static pthread_t main_thread;

static void* advise_memory(void* argument) {
  char byte = 0;
  EXPECT(pthread_join(main_thread, NULL) == 0);
  /* The join returns shortly before the thread has left the address space. */
  while (readlink("/proc/self/exe", &byte, 1) > 0 && sched_yield() == 0) continue;
  EXPECT(madvise(memory, kMebibyte, MADV_FREE) == 0);
  EXPECT(madvise(memory + kSize / 2, kMebibyte, MADV_WIPEONFORK) == 0);
  return argument;
}

static void exit_main_thread(bool is_clone) {
  if (!is_clone) return;
  start_thread(advise_memory, NULL);
  pthread_exit(NULL);
}

int main(void) {
  main_thread = pthread_self();
  memory = memset(map_memory(kSize, MAP_PRIVATE, -1), 1, kSize);
  fork_and_verify(exit_main_thread);
}
