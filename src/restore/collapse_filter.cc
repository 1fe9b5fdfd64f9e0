#include "restore/collapse_filter.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "memory/image_mapping.h"
#include "process/guard_advice.h"
#include "restore/sealed_pages.h"

namespace flockfork {
namespace {

// The other system calls have the same numbers on x86-64 and i386.
constexpr uint32_t kSyscallMadviseI386 = 219;

auto MakeInstructions(bool maps_image) {
  const auto fail_with_image = [&](uint32_t error_number) {
    return maps_image ? SECCOMP_RET_ERRNO | error_number : SECCOMP_RET_ALLOW;
  };
  return std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_I386, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kSyscallMadviseI386, 3, 11),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, ~uint32_t{__X32_SYSCALL_BIT}),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 8),
      // madvise.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MADV_HUGEPAGE, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, fail_with_image(0)),  // Returns 0 without effect.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kAdviceGuardInstall, 0, 9),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[3])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kReportedAdviceTag, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      // Any other system call.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_enter, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, fail_with_image(ENOSYS)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_madvise, 0, 6),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[3])),
      // The accumulator has the advice.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kAdviceGuardInstall, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MADV_HUGEPAGE, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kAdviceCollapse, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, fail_with_image(EINVAL)),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
}

}  // namespace

bool NeedsCollapseFilter(const ImageMapping& image) {
  static const bool kHasGuardRegions = madvise(nullptr, 0, kAdviceGuardInstall) == 0;
  return kHasGuardRegions || !HasMseal() || !image.ranges.empty();
}

void AddCollapseFilter(const ImageMapping& image, Restorer& restorer) {
  std::vector<sock_filter> instructions = MakeSealInstructions();
  std::ranges::copy(MakeInstructions(/*maps_image=*/!image.ranges.empty()),
                    std::back_inserter(instructions));
  const uint64_t address = restorer.PushBytes({reinterpret_cast<const char*>(instructions.data()),
                                               instructions.size() * sizeof(sock_filter)});
  const sock_fprog filter{static_cast<uint16_t>(instructions.size()),
                          reinterpret_cast<sock_filter*>(address)};
  restorer.GetProgram().AddCall("seccomp", SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                SECCOMP_FILTER_FLAG_SPEC_ALLOW, restorer.PushValue(filter));
}

}  // namespace flockfork
