// madvise(2) for clones. Their large mappings are private mappings of the host's image file, for
// which the kernel refuses MADV_FREE and MADV_WIPEONFORK. See docs/paging.md.
//
// Allocators call madvise, so nothing here allocates memory.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/image_mapping.h"

namespace flockfork {
namespace {

constexpr size_t kMaxLineBytes = 160;
constexpr int kMaxReservationAttemptCount = 60'000;
constexpr useconds_t kReservationRetryMicroseconds = 1000;

constexpr std::pair<const char*, int> kAdviceByFlag[] = {{" dc", MADV_DONTFORK},
                                                         {" dd", MADV_DONTDUMP},
                                                         {" hg", MADV_HUGEPAGE},
                                                         {" nh", MADV_NOHUGEPAGE}};

char* ToPointer(uint64_t address) {
  return reinterpret_cast<char*>(address);  // NOLINT(performance-no-int-to-ptr)
}

int AdviseKernel(AddressRange range, int advice) {
  return static_cast<int>(syscall(SYS_madvise, range.address, range.size_bytes, advice));
}

class LineReader {
 public:
  explicit LineReader(const char* path) : fd_(open(path, O_RDONLY | O_CLOEXEC)) {}
  LineReader(const LineReader&) = delete;
  ~LineReader() { close(fd_); }

  // Truncates a long line. Returns false at the end of the file.
  bool ReadLine(char (&line)[kMaxLineBytes]) {
    for (size_t length = 0;;) {
      if (offset_ >= size_bytes_) {
        offset_ = 0;
        size_bytes_ = read(fd_, buffer_, sizeof buffer_);
        if (size_bytes_ <= 0) return false;
      }
      const char character = buffer_[offset_++];
      line[length] = '\0';
      if (character == '\n') return true;
      if (length + 1 < kMaxLineBytes) line[length++] = character;
    }
  }

 private:
  int fd_;
  char buffer_[1024] = {};
  ssize_t offset_ = 0;
  ssize_t size_bytes_ = 0;
};

struct ImagePart {
  AddressRange range;
  int protection = 0;
  char flags[kMaxLineBytes] = {};  // The line "VmFlags" of smaps.
};

// Finds the first part of `range` that maps the image file.
bool FindImagePart(AddressRange range, bool reads_flags, ImagePart& part) {
  LineReader reader(reads_flags ? "/proc/self/smaps" : "/proc/self/maps");
  for (char line[kMaxLineBytes]; reader.ReadLine(line);) {
    const char* name = std::strchr(line, '/');
    if (name == nullptr || std::strcmp(name, kImageMappingName) != 0) continue;
    char* field = nullptr;
    const uint64_t start = std::max<uint64_t>(range.address, std::strtoull(line, &field, 16));
    const uint64_t end = std::min<uint64_t>(range.GetEnd(), std::strtoull(field + 1, &field, 16));
    if (start >= end) continue;
    part.range = {start, end - start};
    part.protection = (field[1] == 'r' ? PROT_READ : 0) | (field[2] == 'w' ? PROT_WRITE : 0) |
                      (field[3] == 'x' ? PROT_EXEC : 0);
    while (reads_flags && reader.ReadLine(part.flags)) {
      if (std::strstr(part.flags, "VmFlags:") != nullptr) return true;
    }
    return !reads_flags;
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
  for (ImagePart part; FindImagePart(range, /*reads_flags=*/false, part);) {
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
bool ReplaceWithCopy(const ImagePart& part, char* copy) {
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
    for (const auto& [flag, advice] : kAdviceByFlag) {
      if (std::strstr(part.flags, flag) != nullptr) syscall(SYS_madvise, copy, size_bytes, advice);
    }
    // The process must not continue without its memory.
    if (mprotect(copy, size_bytes, part.protection) != 0 ||
        mremap(copy, size_bytes, size_bytes, kMoveFlags, memory) != memory) {
      std::abort();
    }
  }
  munmap(source, size_bytes);
  return is_moved;
}

bool ConvertToAnonymous(const ImagePart& part) {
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
  for (ImagePart part; FindImagePart(range, /*reads_flags=*/true, part);) {
    // "uw" marks a mapping that is a file mapping in the parent too.
    if (std::strstr(part.flags, " uw") != nullptr || !ConvertToAnonymous(part)) break;
  }
  return AdviseKernel(range, MADV_WIPEONFORK);
}

}  // namespace
}  // namespace flockfork

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int madvise(void* address, size_t size_bytes,
                                                      int advice) noexcept {
  using flockfork::kPageSize;
  flockfork::AddressRange range{reinterpret_cast<uint64_t>(address), size_bytes};
  const int result = flockfork::AdviseKernel(range, advice);
  if (result == 0 || errno != EINVAL || (advice != MADV_FREE && advice != MADV_WIPEONFORK) ||
      range.address % kPageSize != 0 || size_bytes > flockfork::kUserAddressLimit) {
    return result;
  }
  range.size_bytes = flockfork::RoundUp(size_bytes, kPageSize);
  return advice == MADV_FREE ? flockfork::FreePages(range) : flockfork::WipeOnFork(range);
}
