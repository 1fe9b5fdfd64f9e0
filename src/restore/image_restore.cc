#include "restore/image_restore.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace flockfork {
namespace {

// MADV_COLLAPSE maps a whole huge page of the image file without a fault, including pages that have
// not arrived or that the process has discarded. Only the pager may apply it, so the guest's own
// calls fail as they do on memory that is not eligible.
void AddCollapseFilter(Restorer& restorer) {
  static constexpr auto kInstructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 0, 8),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
      BPF_STMT(BPF_JMP | BPF_JA, 2),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_madvise, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[3])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kAdviceCollapse, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{kInstructions.size(),
                          reinterpret_cast<sock_filter*>(restorer.PushValue(kInstructions))};
  restorer.GetProgram().AddCall("seccomp", SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                SECCOMP_FILTER_FLAG_SPEC_ALLOW, restorer.PushValue(filter));
}

}  // namespace

absl::Status MapHostImage(const proto::Descriptor& descriptor, const ImageMapping& image,
                          Restorer& restorer, FdTable& fd_table) {
  if (image.ranges.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const int number, fd_table.SendFile(image.fd));
  SyscallProgram& program = restorer.GetProgram();
  for (const AddressRange& range : image.ranges) {
    const proto::Mapping& mapping = *std::prev(std::partition_point(
        descriptor.mappings().begin(), descriptor.mappings().end(),
        [&](const proto::Mapping& candidate) { return candidate.address() <= range.address; }));
    program.AddCall("mmap of the image", SYS_mmap, range.address, range.size_bytes,
                    mapping.protection(), MAP_PRIVATE | MAP_NORESERVE | MAP_FIXED, number,
                    range.address);
    for (const uint32_t advice : mapping.advice()) {
      program.AddOptionalCall(SYS_madvise, range.address, range.size_bytes, advice);
    }
  }
  fd_table.CloseNumber(number);
  for (const AddressRange& range : image.complete_ranges) {
    // This fails for PROT_NONE. The pager then maps the pages when they are accessed.
    program.AddOptionalCall(SYS_madvise, range.address, range.size_bytes, MADV_POPULATE_READ);
  }
  AddCollapseFilter(restorer);
  return absl::OkStatus();
}

}  // namespace flockfork
