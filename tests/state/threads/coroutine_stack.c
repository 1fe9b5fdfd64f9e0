/* A thread runs on a full stack, directly above other data, which the capture leaves intact. */
#include "state.h"

static struct {
  unsigned char neighbor[kPageSize];
  char stack_top[16];
} memory;
static atomic_int is_started, should_stop;
static pthread_t thread;

static void* spin_on_full_stack(void* argument) {
  __asm__ volatile("xchg %2, %%rsp\nmovl $1, %0\n1: pause\ncmpl $0, %1\nje 1b\nxchg %2, %%rsp"
                   : "=m"(is_started)
                   : "m"(should_stop), "r"(memory.stack_top)
                   : "memory");
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  should_stop = 1;
  EXPECT(pthread_join(thread, NULL) == 0 && has_pattern(memory.neighbor, kPageSize, 1));
}

int main(void) {
  fill_pattern(memory.neighbor, kPageSize, 1);
  thread = start_thread(spin_on_full_stack, NULL);
  while (!is_started) sched_yield();
  fork_and_verify(verify);
}
