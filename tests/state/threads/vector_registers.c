/* The widest vector registers of the CPU, and the rounding mode, survive. */
#include <fenv.h>

#include "state.h"

static atomic_int is_loaded, should_stop;
static pthread_t thread;

/* Loads the registers from `input`, spins until should_stop, and stores them in `output`. */
#define HOLD_REGISTERS(move, prefix, width, numbers)                                           \
  __asm__ volatile(".irp n," numbers "\n" move " \\n*" width "(%1), %%" prefix                 \
                   "\\n\n.endr\n"                                                              \
                   "movl $1, %0\n1: pause\ncmpl $0, %3\nje 1b\n"                               \
                   ".irp n," numbers "\n" move " %%" prefix "\\n, \\n*" width "(%2)\n.endr"    \
                   : "=m"(is_loaded)                                                           \
                   : "r"(input), "r"(output), "m"(should_stop)                                 \
                   : "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", \
                     "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15")
#define LOW_NUMBERS "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15"
#define HIGH_NUMBERS "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"

static void* hold_registers(void* argument) {
  unsigned char input[2048];
  unsigned char output[2048] = {0};
  fill_pattern(input, sizeof input, 1);
  fesetround(FE_UPWARD);
  size_t size = 256;
  if (__builtin_cpu_supports("avx512f")) {
    HOLD_REGISTERS("vmovups", "zmm", "64", LOW_NUMBERS "," HIGH_NUMBERS);
    size = 2048;
  } else if (__builtin_cpu_supports("avx")) {
    HOLD_REGISTERS("vmovups", "ymm", "32", LOW_NUMBERS);
    size = 512;
  } else {
    HOLD_REGISTERS("movups", "xmm", "16", LOW_NUMBERS);
  }
  EXPECT(has_pattern(output, size, 1) && fegetround() == FE_UPWARD);
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  volatile double three = 3;
  EXPECT(fegetround() == FE_DOWNWARD && 1 / three * three < 1);
  should_stop = 1;
  EXPECT(pthread_join(thread, NULL) == 0);
}

int main(void) {
  thread = start_thread(hold_registers, NULL);
  fesetround(FE_DOWNWARD);
  while (!is_loaded) sched_yield();
  fork_and_verify(verify);
}
