/* A signal handler has interrupted the vDSO where another CPU model starts no instruction. In a
 * clone, the handler returns to another address. The handler itself puts that state in its frame.
 */
#include <elf.h>
#include <sys/auxv.h>
#include <ucontext.h>

#include "state.h"

static greg_t interrupted_address;
static greg_t* _Atomic saved_address;
static greg_t* heap_registers;
static atomic_bool is_on_heap;

/* Returns the second instruction of "rdtscp; nop", "lfence; rdtsc" or "rdtsc; nop". */
static greg_t find_patched_instruction(void) {
  /* NOLINTNEXTLINE(performance-no-int-to-ptr) */
  const Elf64_Ehdr* vdso = (const Elf64_Ehdr*)getauxval(AT_SYSINFO_EHDR);
  const char* sequences[] = {"\x0f\x01\xf9\x66\x90", "\x0f\xae\xe8\x0f\x31",
                             "\x0f\x31\x0f\x1f\x00"};
  for (int index = 0; index < 3; ++index) {
    const char* match = memmem(vdso, vdso->e_shoff, sequences[index], 5);
    if (match != NULL) return (greg_t)match + (index < 2 ? 3 : 2);
  }
  return 0;
}

static void wait_in_handler(int number, siginfo_t* information, void* context) {
  (void)number, (void)information;
  greg_t* address = &((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP];
  *address = interrupted_address;
  volatile char padding[200 << 10]; /* Separates the frame from the stack pointer. */
  padding[0] = 0;
  saved_address = address;
  while (padding[0] == 0) pause();
}

static void* raise_signal(void* argument) { return raise(SIGUSR1) == 0 ? argument : NULL; }

static void wait_on_heap(void) {
  for (is_on_heap = true;;) pause();
}

/* The capture must not search a large heap to its end, which can take longer than the fork's
 * timeout. So data that resembles a frame, far above a coroutine's stack, stays unchanged. */
static void* switch_to_heap_stack(void* argument) {
  char* heap = map_memory((size_t)16 * kMebibyte, MAP_PRIVATE, -1);
  heap_registers = (greg_t*)(heap + kMebibyte);
  heap_registers[REG_CSGSFS] = 0x002b000000000033;
  heap_registers[REG_RIP] = interrupted_address;
  ucontext_t context;
  EXPECT(getcontext(&context) == 0);
  context.uc_stack = (stack_t){.ss_sp = heap, .ss_size = kMebibyte / 2};
  makecontext(&context, wait_on_heap, 0);
  setcontext(&context);
  return argument;
}

static void verify(bool is_clone) {
  EXPECT(heap_registers[REG_RIP] == interrupted_address);
  const long distance_bytes = labs((long)(*saved_address - interrupted_address));
  EXPECT(is_clone ? distance_bytes == 2 || distance_bytes == 3 : distance_bytes == 0);
  /* The capture misses a frame on a suspended stack, which must not skip the time stamp read. */
  /* NOLINTNEXTLINE(performance-no-int-to-ptr) */
  EXPECT(!is_clone || memcmp((const void*)interrupted_address, "\x66\x90", 2) != 0);
}

int main(void) {
  interrupted_address = find_patched_instruction();
  EXPECT(interrupted_address != 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = wait_in_handler, .sa_flags = SA_SIGINFO},
            NULL);
  start_thread(raise_signal, NULL);
  start_thread(switch_to_heap_stack, NULL);
  while (saved_address == NULL || !is_on_heap) sched_yield();
  fork_and_verify(verify);
}
