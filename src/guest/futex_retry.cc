// syscall(2) for clones, which is the C library's only interface to futex(2). An operation that
// writes its futex word does not wait for userfaultfd, and fails with EFAULT on an unfetched page.
#include <linux/futex.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdint>

#include "base/page.h"
#include "process/raw_syscall.h"

namespace flockfork {
namespace {

// Returns the address of the word that `operation` writes, or 0.
uint64_t SelectWrittenWord(uint64_t operation, uint64_t first_address, uint64_t second_address) {
  switch (static_cast<int>(operation) & FUTEX_CMD_MASK) {
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
    case FUTEX_TRYLOCK_PI:
      return first_address;
    case FUTEX_WAKE_OP:
    case FUTEX_CMP_REQUEUE_PI:
      return second_address;
    default:
      return 0;
  }
}

}  // namespace

// Like the C library's function, it passes six arguments whatever their number.
[[gnu::visibility("default")]] int64_t InterposeSyscall(int64_t number, uint64_t first,
                                                        uint64_t second, uint64_t third,
                                                        uint64_t fourth, uint64_t fifth,
                                                        uint64_t sixth) asm("syscall");

int64_t InterposeSyscall(int64_t number, uint64_t first, uint64_t second, uint64_t third,
                         uint64_t fourth, uint64_t fifth, uint64_t sixth) {
  int64_t result = InvokeSyscall(number, first, second, third, fourth, fifth, sixth);
  if (result == -EFAULT && number == SYS_futex) {
    const uint64_t page_address = RoundDown(SelectWrittenWord(second, first, fifth), kPageSize);
    if (page_address != 0 &&
        InvokeSyscall(SYS_madvise, page_address, kPageSize, MADV_POPULATE_WRITE) == 0) {
      result = InvokeSyscall(number, first, second, third, fourth, fifth, sixth);
    }
  }
  constexpr int64_t kMaxErrorNumber = 4095;
  if (result >= 0 || result < -kMaxErrorNumber) return result;
  errno = static_cast<int>(-result);
  return -1;
}

}  // namespace flockfork
