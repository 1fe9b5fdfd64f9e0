#include "restore/image_restore.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "process/range_set.h"

namespace flockfork {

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
  // The advice makes the kernel refuse every MADV_COLLAPSE, which would expose unfetched or
  // discarded pages. The huge pages that are already mapped stay.
  const RangeSet complete_ranges(image.complete_ranges);
  for (const AddressRange& range : image.ranges) {
    program.AddOptionalCall(SYS_madvise, range.address, range.size_bytes, MADV_NOHUGEPAGE);
    // Undoes a collapse between the mmap and that advice.
    for (const AddressRange& gap : complete_ranges.FindGaps(range)) {
      program.AddCall("MADV_DONTNEED", SYS_madvise, gap.address, gap.size_bytes, MADV_DONTNEED);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
