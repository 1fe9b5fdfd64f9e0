// Fails on an emulated CPU whose CMPXCHG16B copies an earlier operand into the flags register.
#include <cpuid.h>
#include <stdint.h>
#include <stdio.h>

enum { kDirectionFlag = 0x400 };

int main(void) {
  unsigned registers[4] = {0};
  __get_cpuid(1, &registers[0], &registers[1], &registers[2], &registers[3]);
  uint64_t flags = 0;
  if (registers[2] & bit_CMPXCHG16B) {
    static _Alignas(16) uint64_t target[2];
    uint64_t operand = kDirectionFlag;
    __asm__ volatile(
        "pushf; popf; add %%rax, %%rcx; mov %1, %%rbx; cmpxchg16b %1; pushf; pop %0; cmp %0, %0"
        : "=r"(flags), "+m"(target), "+a"(operand)
        :
        : "rbx", "rcx", "rdx", "cc");
  }
  if ((flags & kDirectionFlag) == 0) return 0;
  fprintf(stderr, "CMPXCHG16B has set the flags register to %#lx\n", flags);
  return 1;
}
