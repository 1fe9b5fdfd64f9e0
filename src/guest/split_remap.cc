// mremap(2) for clones. One mapping of the parent can be several there, as at an untouched range of
// 1 GiB, and the kernel resizes only one.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdlib>

#include "guest/cluster_handle.h"
#include "guest/own_mappings.h"

namespace flockfork {
namespace {

int64_t RemapRange(AddressRange range, uint64_t new_size_bytes, int flags, uint64_t destination) {
  return syscall(SYS_mremap, range.address, range.size_bytes, new_size_bytes, int64_t{flags},
                 destination);
}

AddressRange GetRemainder(AddressRange range, const MappingPart& part) {
  return {part.range.GetEnd(), range.GetEnd() - part.range.GetEnd()};
}

// Whether `range` consists of several private mappings with one protection. Sets `last_part`.
bool IsSplitMapping(AddressRange range, MappingPart& last_part) {
  int part_count = 0;
  for (MappingPart part; range.size_bytes > 0; range = GetRemainder(range, part)) {
    if (!FindMappingPart(range, /*reads_flags=*/false, part) ||
        part.range.address != range.address || part.is_shared ||
        (part_count++ > 0 && part.protection != last_part.protection)) {
      return false;
    }
    last_part = part;
  }
  return part_count > 1;
}

// Moves each part of `range`, and extends the last by `added_bytes`. `destination` may be 0.
int64_t MoveParts(AddressRange range, uint64_t added_bytes, uint64_t destination) {
  const int64_t flags = MAP_PRIVATE | MAP_ANONYMOUS | (destination != 0 ? MAP_FIXED : 0);
  const uint64_t size_bytes = range.size_bytes + added_bytes;
  const int64_t address = syscall(SYS_mmap, destination, size_bytes, int64_t{PROT_NONE}, flags,
                                  int64_t{-1}, int64_t{0});
  if (address == -1) return -1;
  const uint64_t distance = address - range.address;
  const auto move_part = [&](AddressRange part, uint64_t extra_bytes) {
    return RemapRange(part, part.size_bytes + extra_bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                      part.address + distance) != -1;
  };
  // The growth comes first, because only it can exceed a limit on memory.
  MappingPart part;
  if (!IsSplitMapping(range, part) || !move_part(part.range, added_bytes)) {
    syscall(SYS_munmap, address, size_bytes);
    errno = ENOMEM;
    return -1;
  }
  for (range.size_bytes -= part.range.size_bytes; range.size_bytes > 0;
       range = GetRemainder(range, part)) {
    // The process must not continue with a part of its memory at each address.
    if (!FindMappingPart(range, /*reads_flags=*/false, part) ||
        part.range.address != range.address || !move_part(part.range, 0)) {
      std::abort();
    }
  }
  return address;
}

int64_t RemapParts(AddressRange range, uint64_t new_size_bytes, int flags, uint64_t destination) {
  const int64_t result = RemapRange(range, new_size_bytes, flags, destination);
  if (result != -1 || errno != EFAULT || guest::GetCloneDepth() == 0) return result;
  range.size_bytes = RoundUp(range.size_bytes, kPageSize);
  new_size_bytes = RoundUp(new_size_bytes, kPageSize);
  MappingPart last_part;
  if ((flags & MREMAP_DONTUNMAP) != 0 || new_size_bytes < range.size_bytes ||
      !IsSplitMapping(range, last_part)) {
    errno = EFAULT;
    return -1;
  }
  const uint64_t added_bytes = new_size_bytes - range.size_bytes;
  if ((flags & MREMAP_MAYMOVE) != 0) return MoveParts(range, added_bytes, destination);
  const bool has_grown =
      RemapRange(last_part.range, last_part.range.size_bytes + added_bytes, 0, 0) != -1;
  return has_grown ? static_cast<int64_t>(range.address) : -1;
}

}  // namespace
}  // namespace flockfork

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] void* mremap(void* address, size_t size_bytes,
                                                       size_t new_size_bytes, int flags,
                                                       ...) noexcept {
  va_list arguments;
  va_start(arguments, flags);
  const uint64_t destination =
      (flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) != 0 ? va_arg(arguments, uint64_t) : 0;
  va_end(arguments);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(flockfork::RemapParts(
      {reinterpret_cast<uint64_t>(address), size_bytes}, new_size_bytes, flags, destination));
}
