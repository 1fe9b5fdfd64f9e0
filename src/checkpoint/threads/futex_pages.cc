#include "checkpoint/threads/futex_pages.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <vector>

#include "base/page.h"
#include "checkpoint/threads/stopped_thread.h"
#include "process/remote_memory.h"

namespace flockfork {
namespace {

constexpr uint64_t kPriorityInheritanceBit = 1;  // In each pointer of a robust list.

std::vector<uint64_t> FindFutexesInRegisters(const user_regs_struct& registers) {
  // A thread that has found a mutex locked enters the kernel without touching it again. Until then
  // the address can be in any register.
  if (!IsInRestartableSyscall(registers)) {
    return {registers.rax, registers.rbx, registers.rcx, registers.rdx, registers.rsi,
            registers.rdi, registers.rbp, registers.r8,  registers.r9,  registers.r10,
            registers.r11, registers.r12, registers.r13, registers.r14, registers.r15};
  }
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

template <typename Value>
bool ReadGuestValue(pid_t pid, uint64_t address, Value& value) {
  const std::span bytes = std::as_writable_bytes(std::span(&value, 1));
  return ReadFetchedMemory(pid, address, bytes) == sizeof value ||
         ReadMemoryUntilExit(pid, address, bytes).value_or(0) == sizeof value;
}

// Like the kernel, stops at an unreadable entry or after ROBUST_LIST_LIMIT entries.
std::vector<uint64_t> FindRobustListWords(pid_t pid, uint64_t head_address) {
  robust_list_head head{};
  if (!ReadGuestValue(pid, head_address, head)) return {};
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
    if (!ReadGuestValue(pid, entry_address, entry_address)) break;
  }
  return addresses;
}

std::set<uint64_t> ToPageAddresses(const std::vector<uint64_t>& addresses) {
  std::set<uint64_t> page_addresses;
  for (const uint64_t address : addresses) page_addresses.insert(RoundDown(address, kPageSize));
  return page_addresses;
}

}  // namespace

std::set<uint64_t> FindFutexPages(const user_regs_struct& registers) {
  return ToPageAddresses(FindFutexesInRegisters(registers));
}

std::set<uint64_t> FindRobustListPages(pid_t pid, uint64_t head_address) {
  return ToPageAddresses(FindRobustListWords(pid, head_address));
}

void RemoveUnwritableFutexPages(std::span<const GuestMapping> mappings,
                                proto::Descriptor& descriptor) {
  const auto is_unwritable = [&](uint64_t address) {
    const GuestMapping* mapping = FindMapping(mappings, address);
    return mapping == nullptr || (mapping->protection & PROT_WRITE) == 0;
  };
  for (proto::Thread& thread : *descriptor.mutable_threads()) {
    auto& addresses = *thread.mutable_futex_page_addresses();
    addresses.erase(std::remove_if(addresses.begin(), addresses.end(), is_unwritable),
                    addresses.end());
  }
}

}  // namespace flockfork
