/* Advice that needs anonymous memory works on memory that a clone maps from its host's image. */
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "state.h"

enum { kAdviceCollapse = 25 }; /* MADV_COLLAPSE, which glibc 2.36 does not define. */
enum { kBlockSize = 2 * kMebibyte, kBlockCount = 12 };
enum { kFreedBlock, kDiscardedBlock, kWipedBlock, kCounterBlock, kIntactBlock, kRawFreedBlock };

static atomic_bool should_stop;
static long increment_count;

/* The addresses fit the arguments of a 32-bit system call. */
static char* get_block(size_t index) {
  return (char*)0x60000000 + index * kBlockSize; /* NOLINT(performance-no-int-to-ptr) */
}

static void* increment_counter(void* counter) {
  for (; !should_stop; ++increment_count) ++*(atomic_long*)counter;
  return NULL;
}

static void verify_wipe_on_fork(void) {
  atomic_long* counter = (atomic_long*)get_block(kCounterBlock);
  *counter = 0;
  pthread_t thread = 0;
  EXPECT(pthread_create(&thread, NULL, increment_counter, counter) == 0);
  while (*counter == 0) usleep(100);
  EXPECT(madvise(get_block(kWipedBlock), 2UL * kBlockSize, MADV_WIPEONFORK) == 0);
  should_stop = true;
  EXPECT(pthread_join(thread, NULL) == 0 && *counter == increment_count);
  EXPECT(has_pattern(get_block(kWipedBlock), kBlockSize, kWipedBlock));
  if (fork() == 0) {
    _exit(!is_zero(get_block(kWipedBlock), 2UL * kBlockSize) ||
          !has_pattern(get_block(kIntactBlock), kBlockSize, kIntactBlock));
  }
  int status = 0;
  EXPECT(wait(&status) > 0 && status == 0);
}

static void collapse_through_io_uring(const char* block) {
  struct io_uring_params parameters = {0};
  const int ring_fd = (int)syscall(SYS_io_uring_setup, 1, &parameters);
  EXPECT(ring_fd >= 0 || errno == ENOSYS);
  if (ring_fd < 0) return;
  char* ring = map_memory(kPageSize, MAP_SHARED, ring_fd);
  struct io_uring_sqe* request =
      mmap(NULL, sizeof *request, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, IORING_OFF_SQES);
  *request = (struct io_uring_sqe){.opcode = IORING_OP_MADVISE,
                                   .addr = (uintptr_t)block,
                                   .len = kBlockSize,
                                   .fadvise_advice = kAdviceCollapse};
  ++*(atomic_uint*)(ring + parameters.sq_off.tail);
  EXPECT(syscall(SYS_io_uring_enter, ring_fd, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0) == 1);
}

static void verify_collapse_through_32_bit_call(void) {
  long number = 219; /* madvise on i386. */
  char* block = get_block(kDiscardedBlock);
  __asm__ volatile("int $0x80"
                   : "+a"(number)
                   : "b"(block), "c"(kBlockSize), "d"(kAdviceCollapse)
                   : "memory", "r8", "r9", "r10", "r11");
  EXPECT(is_zero(block, kBlockSize));
}

static void verify_discards(void) {
  char* freed_block = get_block(kFreedBlock);
  memset(freed_block, 0, kBlockSize);
  EXPECT(madvise(freed_block, kBlockSize, MADV_FREE) == 0 && is_zero(freed_block, kBlockSize));

  /* An allocator that makes the raw system call falls back to MADV_DONTNEED. */
  char* raw_freed_block = get_block(kRawFreedBlock);
  EXPECT(syscall(SYS_madvise, raw_freed_block, kBlockSize, MADV_FREE) == 0 || errno == EINVAL);
  fill_pattern(raw_freed_block, kPageSize, 0);
  EXPECT(madvise(raw_freed_block + kPageSize, kBlockSize - kPageSize, MADV_DONTNEED) == 0);
  EXPECT(is_zero(raw_freed_block + kPageSize, kBlockSize - kPageSize));
  EXPECT(has_pattern(raw_freed_block, kPageSize, 0));

  char* discarded_block = get_block(kDiscardedBlock);
  EXPECT(has_pattern(discarded_block, kBlockSize, kDiscardedBlock));
  EXPECT(madvise(discarded_block, kBlockSize, MADV_DONTNEED) == 0);
  /* The kernel may refuse either advice. */
  madvise(discarded_block, kBlockSize, MADV_HUGEPAGE);
  madvise(discarded_block, kBlockSize, kAdviceCollapse);
  /* A kernel without IA-32 emulation raises SIGSEGV. */
  const int status = run_in_child(verify_collapse_through_32_bit_call);
  collapse_through_io_uring(discarded_block);
  EXPECT(is_zero(discarded_block, kBlockSize));
  EXPECT(status == 0 || WTERMSIG(status) == SIGSEGV);
}

int main(void) {
  EXPECT(mmap(get_block(0), (size_t)kBlockCount * kBlockSize, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == get_block(0));
  for (int index = 0; index < kBlockCount; ++index) {
    fill_pattern(get_block(index), kBlockSize, index);
  }
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    verify_wipe_on_fork();
    verify_discards();
    return 0;
  }
  expect_clones_succeed(cluster);
}
