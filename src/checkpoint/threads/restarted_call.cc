#include "checkpoint/threads/restarted_call.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <ctime>

namespace flockfork {
namespace {

constexpr uint64_t kMinAddress = 1 << 16;  // The default of vm.mmap_min_addr.

bool HasTimeoutAt(const Tracee& tracee, uint64_t address) {
  timespec timeout{};
  return tracee.ReadMemory(address, &timeout, sizeof timeout).ok() && timeout.tv_sec >= 0 &&
         timeout.tv_nsec >= 0 && timeout.tv_nsec < 1'000'000'000;
}

// Returns N if `mov $N, %eax` precedes the syscall instruction that ends at `address`, or else 0.
uint32_t ReadImmediateNumber(const Tracee& tracee, uint64_t address) {
  constexpr uint8_t kMoveToEaxOpcode = 0xb8;
  struct [[gnu::packed]] {
    uint8_t opcode;
    uint32_t number;
    uint16_t syscall_instruction;
  } code{};
  const bool is_read = tracee.ReadMemory(address - sizeof code, &code, sizeof code).ok();
  return is_read && code.opcode == kMoveToEaxOpcode ? code.number : 0;
}

}  // namespace

uint64_t IdentifyRestartedCall(const Tracee& tracee, const user_regs_struct& registers) {
  const uint32_t number = ReadImmediateNumber(tracee, registers.rip);
  if (number == SYS_poll || number == SYS_nanosleep || number == SYS_clock_nanosleep ||
      number == SYS_futex) {
    return number;
  }
  // Of the four calls, only clock_nanosleep and a poll without descriptors start with no address.
  if (uint8_t byte = 0; !tracee.ReadMemory(registers.rdi, &byte, sizeof byte).ok()) {
    return HasTimeoutAt(tracee, registers.rdx) ? SYS_clock_nanosleep : SYS_poll;
  }
  const uint64_t command = registers.rsi & ~uint64_t{FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME};
  if ((command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) &&
      HasTimeoutAt(tracee, registers.r10)) {
    return SYS_futex;
  }
  const bool may_be_address = registers.rsi == 0 || registers.rsi >= kMinAddress;
  return may_be_address && HasTimeoutAt(tracee, registers.rdi) ? SYS_nanosleep : SYS_poll;
}

}  // namespace flockfork
