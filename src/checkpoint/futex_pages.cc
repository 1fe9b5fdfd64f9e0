#include "checkpoint/futex_pages.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <vector>

#include "base/page.h"

namespace flockfork {
namespace {

constexpr uint64_t kPriorityInheritanceBit = 1;  // In each pointer of a robust list.

std::vector<uint64_t> FindRestartedFutexes(const user_regs_struct& registers) {
  if (registers.orig_rax != SYS_futex) return {};
  switch (static_cast<int>(registers.rsi) & FUTEX_CMD_MASK) {
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
      return {registers.rdi};
    case FUTEX_WAIT_REQUEUE_PI:
    case FUTEX_CMP_REQUEUE_PI:
      return {registers.r8};
    default:
      return {};
  }
}

// Like the kernel, stops at an unreadable entry or after ROBUST_LIST_LIMIT entries.
std::vector<uint64_t> FindRobustListWords(const Tracee& tracee, uint64_t head_address) {
  robust_list_head head{};
  if (!tracee.ReadMemory(head_address, &head, sizeof head).ok()) return {};
  std::vector<uint64_t> addresses;
  if (head.list_op_pending != nullptr) {
    addresses.push_back(reinterpret_cast<uint64_t>(head.list_op_pending) + head.futex_offset);
  }
  auto entry_address = reinterpret_cast<uint64_t>(head.list.next);
  for (int entry_count = 0; entry_count < ROBUST_LIST_LIMIT; ++entry_count) {
    entry_address &= ~kPriorityInheritanceBit;
    if (entry_address == head_address) break;
    addresses.insert(addresses.end(),
                     {head_address, entry_address, entry_address + head.futex_offset});
    if (!tracee.ReadMemory(entry_address, &entry_address, sizeof entry_address).ok()) break;
  }
  return addresses;
}

}  // namespace

std::set<uint64_t> FindFutexPages(const Tracee& tracee, const user_regs_struct& registers,
                                  uint64_t robust_list_address) {
  std::set<uint64_t> page_addresses;
  for (const std::vector<uint64_t>& addresses :
       {FindRestartedFutexes(registers), FindRobustListWords(tracee, robust_list_address)}) {
    for (const uint64_t address : addresses) page_addresses.insert(RoundDown(address, kPageSize));
  }
  return page_addresses;
}

}  // namespace flockfork
