/* A thread that is stopped inside a restartable sequence continues at its abort handler, and the
 * kernel keeps updating each thread's rseq area. */
#include <sys/rseq.h>

#include "state.h"

static atomic_int is_started, should_stop;
static pthread_t thread;

/* Returns false if the kernel forgot the sequence without aborting it. */
static bool spin_in_sequence(struct rseq* area) {
  __asm__ goto(
      ".pushsection .data\n.balign 32\n3: .long 0, 0\n.quad 1f, 2f - 1f, 4f\n.popsection\n"
      "0: lea 3b(%%rip), %%rax\nmov %%rax, %0\n"
      "1: cmpq $0, %0\nje %l[forgotten]\ncmpl $0, %1\nje 1b\n"
      "2: jmp 5f\n.long 0x53053053\n4: jmp 0b\n5:"
      :
      : "m"(area->rseq_cs), "m"(should_stop)
      : "rax", "memory"
      : forgotten);
  return true;
forgotten:
  return false;
}

static void* run_sequence(void* argument) {
  struct rseq* area = (struct rseq*)((char*)__builtin_thread_pointer() + __rseq_offset);
  is_started = 1;
  EXPECT(spin_in_sequence(area));
  cpu_set_t allowed_cpus;
  EXPECT(sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus) == 0);
  for (int cpu = 0, checked_count = 0; cpu < CPU_SETSIZE && checked_count < 2; ++cpu) {
    if (!CPU_ISSET(cpu, &allowed_cpus)) continue;
    cpu_set_t one_cpu;
    CPU_ZERO(&one_cpu);
    CPU_SET(cpu, &one_cpu);
    EXPECT(sched_setaffinity(0, sizeof one_cpu, &one_cpu) == 0 && sched_getcpu() == cpu);
    ++checked_count;
  }
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  should_stop = 1;
  EXPECT(pthread_join(thread, NULL) == 0);
}

int main(void) {
  EXPECT(__rseq_size > 0);
  thread = start_thread(run_sequence, NULL);
  while (!is_started) sched_yield();
  fork_and_verify(verify);
}
