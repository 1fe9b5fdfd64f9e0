/* A thread has the address of a priority-inheriting futex in a register at the fork, and then
 * enters FUTEX_LOCK_PI without touching it. The kernel does not wait for a missing page there. */
#include <linux/futex.h>
#include <sys/syscall.h>

#include "state.h"

/* Far enough from the mapping's ends that no other fault prefetches the futex. */
enum { kOffset = 8 * kMebibyte, kSize = 2 * kOffset };

static atomic_int is_spinning, may_lock;
static pthread_t thread;

static void* lock_after_fork(void* memory) {
  int* futex = (int*)((char*)memory + kOffset);
  futex[1] = 1; /* The page is not a zero page. */
  long result = SYS_futex;
  __asm__ volatile(
      "xor %%r10d, %%r10d\n movl $1, %1\n"
      "1: cmpl $0, %2\n je 1b\n"
      "syscall"
      : "+a"(result), "=m"(is_spinning)
      : "m"(may_lock), "D"(futex), "S"(FUTEX_LOCK_PI_PRIVATE)
      : "rcx", "r10", "r11", "memory");
  EXPECT(result == 0 && *futex == gettid());
  return NULL;
}

static void verify(bool is_clone) {
  (void)is_clone;
  may_lock = 1;
  EXPECT(pthread_join(thread, NULL) == 0);
}

int main(void) {
  thread = start_thread(lock_after_fork, map_memory(kSize, MAP_PRIVATE, -1));
  while (!is_spinning) sched_yield();
  fork_and_verify(verify);
}
