// madvise(2) and shmdt(2) for clones. Their large mappings are private mappings of the host's image
// file, for which the kernel refuses MADV_FREE and MADV_WIPEONFORK. See docs/paging.md.
//
// Allocators call madvise, so nothing here allocates memory.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "guest/hints.h"
#include "guest/own_mappings.h"
#include "memory/image_mapping.h"
#include "process/guard_advice.h"

namespace flockfork {
namespace {

constexpr int kMaxReservationAttemptCount = 60'000;
constexpr useconds_t kReservationRetryMicroseconds = 1000;

char* ToPointer(uint64_t address) {
  return reinterpret_cast<char*>(address);  // NOLINT(performance-no-int-to-ptr)
}

int AdviseKernel(AddressRange range, int advice) {
  // The MADV_DONTNEED that follows a guard also clears the tag's register.
  const unsigned tag = advice == kAdviceGuardInstall ? kReportedAdviceTag : 0;
  return static_cast<int>(syscall(SYS_madvise, range.address, range.size_bytes, advice, tag));
}

// Finds the first part of `range` that maps the image file in place of anonymous memory, unless one
// that stands for a file mapping precedes it.
bool FindImagePart(AddressRange range, bool reads_flags, MappingPart& part) {
  while (FindMappingPart(range, reads_flags, part)) {
    if (part.maps_image) return !MayStandForFileMapping(part.range);
    range = {part.range.GetEnd(), range.GetEnd() - part.range.GetEnd()};
  }
  return false;
}

// Discarding the pages at once is one of the outcomes that MADV_FREE permits.
int FreePages(AddressRange range) {
  int error_number = 0;
  const auto advise = [&](AddressRange part, int advice) {
    if (AdviseKernel(part, advice) != 0) error_number = errno;
    return error_number == 0 || error_number == ENOMEM;  // The kernel too continues after a hole.
  };
  for (MappingPart part; FindImagePart(range, /*reads_flags=*/false, part);) {
    if (!advise({range.address, part.range.address - range.address}, MADV_FREE) ||
        !advise(part.range, MADV_DONTNEED)) {
      return -1;
    }
    range = {part.range.GetEnd(), range.GetEnd() - part.range.GetEnd()};
  }
  advise(range, MADV_FREE);
  errno = error_number;
  return error_number == 0 ? 0 : -1;
}

// The reservation also excludes the conversions of other threads.
bool ReserveConversionAddress(uint64_t size_bytes) {
  for (int attempt_count = 0; attempt_count < kMaxReservationAttemptCount; ++attempt_count) {
    if (mmap(ToPointer(kConversionAddress), size_bytes, PROT_NONE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) != MAP_FAILED) {
      return true;
    }
    if (errno != EEXIST) break;
    usleep(kReservationRetryMicroseconds);
  }
  return false;
}

// See kConversionAddress. `copy` is new anonymous memory of the part's size.
bool ReplaceWithCopy(const MappingPart& part, char* copy) {
  constexpr int kMoveFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
  const uint64_t size_bytes = part.range.size_bytes;
  char* const memory = ToPointer(part.range.address);
  char* const source = ToPointer(kConversionAddress);
  if (!ReserveConversionAddress(size_bytes)) return false;
  const bool is_moved =
      mremap(memory, size_bytes, size_bytes, kMoveFlags | MREMAP_DONTUNMAP, source) == source;
  if (is_moved) {
    mprotect(source, size_bytes, PROT_READ);
    for (uint64_t offset = 0; offset < size_bytes; offset += kPageSize) {
      const char* page = source + offset;
      const bool is_zero = page[0] == 0 && std::memcmp(page, page + 1, kPageSize - 1) == 0;
      if (!is_zero) std::memcpy(copy + offset, page, kPageSize);
    }
    CopyAdvice(part, reinterpret_cast<uint64_t>(copy));
    // The process must not continue without its memory.
    if (mprotect(copy, size_bytes, part.protection) != 0 ||
        mremap(copy, size_bytes, size_bytes, kMoveFlags, memory) != memory) {
      std::abort();
    }
  }
  munmap(source, size_bytes);
  return is_moved;
}

bool ConvertToAnonymous(const MappingPart& part) {
  // The calling thread would wait for itself if its own stack or variables were moved.
  for (const void* variable : {static_cast<const void*>(&part), static_cast<const void*>(&errno)}) {
    if (reinterpret_cast<uint64_t>(variable) - part.range.address < part.range.size_bytes) {
      return false;
    }
  }
  void* copy = mmap(nullptr, part.range.size_bytes, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (copy == MAP_FAILED) return false;
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const bool is_replaced = ReplaceWithCopy(part, static_cast<char*>(copy));
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (!is_replaced) munmap(copy, part.range.size_bytes);
  return is_replaced;
}

int WipeOnFork(AddressRange range) {
  for (MappingPart part; FindImagePart(range, /*reads_flags=*/true, part);) {
    if (!ConvertToAnonymous(part)) break;
  }
  return AdviseKernel(range, MADV_WIPEONFORK);
}

// Zeroing allocates the pages that are not resident, which could exhaust the memory of a process
// with a sparse object. Returns false if those of `range` exceed its remaining allowance.
bool ReserveAbsentPages(AddressRange range) {
  static std::atomic<int64_t> remaining_count = (int64_t{64} << 20) / kPageSize;
  unsigned char flags[256];
  int64_t absent_count = 0;
  for (uint64_t offset = 0; offset < range.size_bytes; offset += sizeof flags * kPageSize) {
    const uint64_t size_bytes = std::min(sizeof flags * kPageSize, range.size_bytes - offset);
    if (mincore(ToPointer(range.address + offset), size_bytes, flags) != 0) return false;
    absent_count += std::count(flags, flags + size_bytes / kPageSize, 0);
    if (absent_count > std::max<int64_t>(remaining_count, 0)) return false;
  }
  remaining_count -= absent_count;
  return true;
}

// Like the kernel, handles the mappings in order, and reports a hole only at the end.
int RemovePages(AddressRange range) {
  uint64_t unmapped_bytes = range.size_bytes;
  for (MappingPart part; FindMappingPart(range, /*reads_flags=*/false, part);) {
    if (AdviseKernel(part.range, MADV_REMOVE) != 0) {
      if (errno != EPERM || !part.maps_inherited_object || (part.protection & PROT_WRITE) == 0 ||
          !ReserveAbsentPages(part.range)) {
        return -1;
      }
      guest::ZeroSealedPages(part.range);
    }
    unmapped_bytes -= part.range.size_bytes;
    range = {part.range.GetEnd(), range.GetEnd() - part.range.GetEnd()};
  }
  errno = ENOMEM;
  return unmapped_bytes == 0 ? 0 : -1;
}

}  // namespace
}  // namespace flockfork

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int madvise(void* address, size_t size_bytes,
                                                      int advice) noexcept {
  using flockfork::kPageSize;
  flockfork::AddressRange range{reinterpret_cast<uint64_t>(address), size_bytes};
  const int result = flockfork::AdviseKernel(range, advice);
  // A guard discards its pages without a userfaultfd event. This raises one and keeps the guard.
  if (result == 0 && advice == flockfork::kAdviceGuardInstall) {
    flockfork::AdviseKernel(range, MADV_DONTNEED);
  }
  if (result != 0 && errno == EPERM && advice == MADV_REMOVE) {
    return flockfork::RemovePages({range.address, flockfork::RoundUp(size_bytes, kPageSize)});
  }
  if (result == 0 || errno != EINVAL || (advice != MADV_FREE && advice != MADV_WIPEONFORK) ||
      range.address % kPageSize != 0 || size_bytes > flockfork::kUserAddressLimit) {
    return result;
  }
  range.size_bytes = flockfork::RoundUp(size_bytes, kPageSize);
  return advice == MADV_FREE ? flockfork::FreePages(range) : flockfork::WipeOnFork(range);
}

// An inherited System V segment is a mapping of a memfd, which the kernel does not detach.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int shmdt(const void* address) noexcept {
  if (syscall(SYS_shmdt, address) == 0) return 0;
  const int error_number = errno;
  const auto start = reinterpret_cast<uint64_t>(address);
  flockfork::MappingPart part;
  if (FindMappingPart({start, UINT64_MAX - start}, /*reads_flags=*/false, part) &&
      part.maps_inherited_object && part.range.address == start) {
    return munmap(const_cast<void*>(address), part.range.size_bytes);
  }
  errno = error_number;
  return -1;
}
