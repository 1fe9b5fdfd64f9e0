#include "restore/sealed_pages.h"

#include <linux/audit.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "process/limits.h"
#include "process/range_set.h"
#include "restore/init_protocol.h"

namespace flockfork {
namespace {

constexpr int64_t kSyscallMseal = 462;

// Without mseal(2): the fork barrier and then the ring, from the usual vm.mmap_min_addr on.
constexpr uint32_t kBarrierAddress = 0x10000;
constexpr uint32_t kRingAddress = kBarrierAddress + 2 * kPageSize;
constexpr uint32_t kEndAddress = kRingAddress + kPageSize;

// The kernel chooses the address if `address` is 0.
absl::StatusOr<uint64_t> MapPages(int number, uint64_t address, uint64_t size_bytes,
                                  Restorer& restorer) {
  restorer.GetProgram().AddCall("mmap", SYS_mmap, address, size_bytes, PROT_NONE,
                                MAP_SHARED | (address != 0 ? MAP_FIXED_NOREPLACE : 0), number, 0);
  FF_ASSIGN_OR_RETURN(address, restorer.Run());
  if (HasMseal()) restorer.GetProgram().AddCall("mseal", kSyscallMseal, address, size_bytes, 0);
  return address;
}

struct Condition {
  size_t offset;  // Of a 32-bit word in seccomp_data.
  uint16_t comparison;
  uint32_t operand;
  bool expected_result = true;
};

constexpr size_t GetArgumentOffset(size_t index) {
  return offsetof(seccomp_data, args) + index * sizeof(uint64_t);
}

// Makes the call `number` return `error_number` if its argument `address_index` is below
// kEndAddress and `conditions` hold.
void AddRule(uint32_t number, size_t address_index, std::vector<Condition> conditions,
             uint32_t error_number, std::vector<sock_filter>& instructions) {
  const size_t offset = GetArgumentOffset(address_index);
  conditions.insert(conditions.begin(), {{offsetof(seccomp_data, nr), BPF_JEQ, number},
                                         {offsetof(seccomp_data, arch), BPF_JEQ, AUDIT_ARCH_X86_64},
                                         {offset + sizeof(uint32_t), BPF_JEQ, 0},
                                         {offset, BPF_JGE, kEndAddress, false}});
  size_t remaining_count = conditions.size();
  for (const Condition& condition : conditions) {
    instructions.push_back(
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(condition.offset)));
    sock_filter jump = BPF_STMT(BPF_JMP | condition.comparison, condition.operand);
    (condition.expected_result ? jump.jf : jump.jt) = 2 * --remaining_count + 1;
    instructions.push_back(jump);
  }
  instructions.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number));
}

}  // namespace

bool HasMseal() {
  static const bool kHasMseal = syscall(kSyscallMseal, 0, 0, 0) == 0;
  return kHasMseal;
}

absl::Status MapReferenceRing(const proto::Descriptor& descriptor, Restorer& restorer) {
  const int number = init_protocol::kReferenceRingFd;
  if (HasMseal()) return MapPages(number, 0, kPageSize, restorer).status();
  for (const proto::Mapping& mapping : descriptor.mappings()) {
    if (mapping.address() >= kEndAddress) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the mapping at %#x needs Linux 6.10, because it is below %#x; unmap it before the fork",
        mapping.address(), kEndAddress));
  }
  // io_uring accepts no address from the caller, and the kernel chooses the highest free page. So
  // all pages above kRingAddress are reserved during the call.
  std::vector<AddressRange> occupied_ranges =
      RangeSet({restorer.GetStagingArea()}).FindGaps(restorer.GetRegion());
  for (const proto::KernelMapping& mapping : descriptor.kernel_mappings()) {
    occupied_ranges.push_back({mapping.address(), mapping.page_count() * kPageSize});
  }
  const std::vector<AddressRange> reserved_ranges =
      RangeSet(std::move(occupied_ranges)).FindGaps({kEndAddress, kUserAddressLimit - kEndAddress});
  SyscallProgram& program = restorer.GetProgram();
  for (const AddressRange& range : reserved_ranges) {
    program.AddCall(
        "mmap of all free addresses, for which flockforkd needs an unlimited RLIMIT_AS,", SYS_mmap,
        range.address, range.size_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  }
  FF_ASSIGN_OR_RETURN(const uint64_t address, MapPages(number, 0, kPageSize, restorer));
  for (const AddressRange& range : reserved_ranges) {
    program.AddCall("munmap", SYS_munmap, range.address, range.size_bytes);
  }
  if (address == kRingAddress) return absl::OkStatus();
  return absl::InternalError(
      absl::StrFormat("the reference ring is at %#x, not at %#x", address, kRingAddress));
}

absl::StatusOr<uint64_t> MapForkBarrier(int number, Restorer& restorer) {
  return MapPages(number, HasMseal() ? 0 : kBarrierAddress, 2 * kPageSize, restorer);
}

std::vector<sock_filter> MakeSealInstructions() {
  std::vector<sock_filter> instructions;
  if (HasMseal()) return instructions;
  // Programs pass a null pointer for a buffer that they never mapped, and expect success.
  AddRule(SYS_munmap, 0, {{GetArgumentOffset(0), BPF_JEQ, 0}}, 0, instructions);
  AddRule(SYS_munmap, 0, {}, EPERM, instructions);
  AddRule(SYS_mremap, 0, {}, EPERM, instructions);
  AddRule(SYS_mremap, 4, {{GetArgumentOffset(3), BPF_JSET, MREMAP_FIXED}}, EPERM, instructions);
  AddRule(SYS_mmap, 0, {{GetArgumentOffset(3), BPF_JSET, MAP_FIXED}}, EPERM, instructions);
  AddRule(SYS_shmat, 1, {{GetArgumentOffset(2), BPF_JSET, SHM_REMAP}}, EPERM, instructions);
  AddRule(SYS_madvise, 0, {{GetArgumentOffset(2), BPF_JEQ, MADV_DONTFORK}}, EPERM, instructions);
  return instructions;
}

}  // namespace flockfork
