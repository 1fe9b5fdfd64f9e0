// Times each way of landing pages in a region that is registered with userfaultfd, and then random
// reads of that region. See journal/page-landing.md and journal/huge-pages.md.
//
// Usage: page_landing [SIZE_MIB]
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <cstring>
#include <span>

#include "base/page.h"
#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

// Newer than Debian 12's headers.
constexpr int kAdviceCollapse = 25;
struct MoveRequest {
  uint64_t destination, source, size_bytes, mode;
  int64_t moved_bytes;
};
constexpr uint64_t kIoctlMove = _IOWR(UFFDIO, 0x05, MoveRequest);

constexpr size_t kBatchBytes = 64 * kPageSize;

uint64_t GetAddress(const std::byte* pointer) { return reinterpret_cast<uint64_t>(pointer); }

// Memory that is aligned to a huge page.
class Mapping {
 public:
  Mapping(size_t size_bytes, int flags, int fd = -1) : size_bytes_(size_bytes + kHugePageSize) {
    reservation_ = static_cast<std::byte*>(
        mmap(nullptr, size_bytes_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    FF_CHECK(reservation_ != MAP_FAILED);
    bytes_ = reservation_ + (-GetAddress(reservation_) % kHugePageSize);
    FF_CHECK(mmap(bytes_, size_bytes, PROT_READ | PROT_WRITE, flags | MAP_FIXED, fd, 0) == bytes_);
  }
  Mapping(const Mapping&) = delete;
  ~Mapping() { munmap(reservation_, size_bytes_); }

  std::byte* GetBytes() const { return bytes_; }

 private:
  size_t size_bytes_;
  std::byte* reservation_;
  std::byte* bytes_;
};

struct Landing {
  int userfaultfd;
  int memfd;
  std::byte* destination;
  std::byte* source;
  std::byte* staging;
};

void CopyBlock(const Landing& landing, size_t offset) {
  for (const size_t end = offset + kHugePageSize; offset < end; offset += kBatchBytes) {
    uffdio_copy request{GetAddress(landing.destination + offset),
                        GetAddress(landing.source + offset), kBatchBytes};
    FF_CHECK(ioctl(landing.userfaultfd, UFFDIO_COPY, &request) == 0);
  }
}

void CollapseBlock(std::byte* block) {
  while (madvise(block, kHugePageSize, kAdviceCollapse) != 0) {
    if (errno != EAGAIN) return std::perror("MADV_COLLAPSE");
  }
}

void CopyAndCollapseBlock(const Landing& landing, size_t offset) {
  CopyBlock(landing, offset);
  CollapseBlock(landing.destination + offset);
}

// A daemon would fill the staging page in this way; only the clone can issue the move.
void MoveBlockFrom(const Landing& landing, size_t offset, size_t skipped_bytes) {
  const iovec source{landing.source + offset, kHugePageSize};
  const iovec staging{landing.staging, kHugePageSize};
  FF_CHECK(process_vm_writev(getpid(), &source, 1, &staging, 1, 0) == kHugePageSize);
  MoveRequest request{GetAddress(landing.destination + offset + skipped_bytes),
                      GetAddress(landing.staging + skipped_bytes), kHugePageSize - skipped_bytes};
  FF_CHECK(ioctl(landing.userfaultfd, kIoctlMove, &request) == 0);
}

void MoveBlock(const Landing& landing, size_t offset) { MoveBlockFrom(landing, offset, 0); }

// The page table that the first page needs makes the kernel split the moved huge page.
void MoveBlockAfterFault(const Landing& landing, size_t offset) {
  uffdio_copy first_page{GetAddress(landing.destination + offset),
                         GetAddress(landing.source + offset), kPageSize};
  FF_CHECK(ioctl(landing.userfaultfd, UFFDIO_COPY, &first_page) == 0);
  MoveBlockFrom(landing, offset, kPageSize);
  madvise(landing.staging, kHugePageSize, MADV_DONTNEED);
}

void ContinueBlock(const Landing& landing, size_t offset) {
  FF_CHECK(pwrite(landing.memfd, landing.source + offset, kHugePageSize, offset) == kHugePageSize);
  uffdio_continue request{{GetAddress(landing.destination + offset), kHugePageSize}};
  FF_CHECK(ioctl(landing.userfaultfd, UFFDIO_CONTINUE, &request) == 0);
}

// MADV_COLLAPSE does not map a huge page into a range that is registered for minor faults.
void ContinueAndCollapseBlock(const Landing& landing, size_t offset) {
  ContinueBlock(landing, offset);
  uffdio_range block{GetAddress(landing.destination + offset), kHugePageSize};
  FF_CHECK(ioctl(landing.userfaultfd, UFFDIO_UNREGISTER, &block) == 0);
  CollapseBlock(landing.destination + offset);
}

struct Method {
  const char* name;
  bool uses_memfd;
  void (*land_block)(const Landing&, size_t offset);
};

constexpr std::array kMethods = {
    Method{"anonymous, COPY", false, CopyBlock},
    Method{"anonymous, COPY and COLLAPSE", false, CopyAndCollapseBlock},
    Method{"anonymous, MOVE", false, MoveBlock},
    Method{"anonymous, MOVE after a fault", false, MoveBlockAfterFault},
    Method{"memfd, CONTINUE", true, ContinueBlock},
    Method{"memfd, CONTINUE and COLLAPSE", true, ContinueAndCollapseBlock},
};

// Each read's address depends on the previous read, as in a hash table lookup.
double MeasureReadNanoseconds(std::span<const uint64_t> words) {
  constexpr uint64_t kReadCount = 2'000'000;
  const TimePoint start_time = Clock::now();
  volatile uint64_t state = 0;
  for (uint64_t index = 0; index < kReadCount; ++index) {
    state = (words[(state >> 20) % words.size()] + state + index) * 0x9e3779b97f4a7c15;
  }
  return 1000.0 * static_cast<double>(ToMicroseconds(Clock::now() - start_time)) / kReadCount;
}

void MeasureMethod(const Method& method, std::span<std::byte> source) {
  const UniqueFd memfd(memfd_create("image", 0));
  FF_CHECK(ftruncate(memfd.Get(), source.size()) == 0);
  const Mapping destination(source.size(), MAP_PRIVATE | (method.uses_memfd ? 0 : MAP_ANONYMOUS),
                            memfd.Get());
  const Mapping staging(kHugePageSize, MAP_PRIVATE | MAP_ANONYMOUS);
  madvise(staging.GetBytes(), kHugePageSize, MADV_HUGEPAGE);

  const UniqueFd userfaultfd(static_cast<int>(syscall(SYS_userfaultfd, 0)));
  uffdio_api handshake{UFFD_API};
  uffdio_register registration{
      {GetAddress(destination.GetBytes()), source.size()},
      UFFDIO_REGISTER_MODE_MISSING | (method.uses_memfd ? UFFDIO_REGISTER_MODE_MINOR : 0)};
  FF_CHECK(ioctl(userfaultfd.Get(), UFFDIO_API, &handshake) == 0);
  FF_CHECK(ioctl(userfaultfd.Get(), UFFDIO_REGISTER, &registration) == 0);

  const Landing landing{userfaultfd.Get(), memfd.Get(), destination.GetBytes(), source.data(),
                        staging.GetBytes()};
  const TimePoint start_time = Clock::now();
  for (size_t offset = 0; offset < source.size(); offset += kHugePageSize) {
    method.land_block(landing, offset);
  }
  const double seconds_per_gb = 1000.0 *
                                static_cast<double>(ToMicroseconds(Clock::now() - start_time)) /
                                static_cast<double>(source.size());
  FF_CHECK(std::memcmp(destination.GetBytes(), source.data(), source.size()) == 0);
  absl::PrintF("%-30s %5.2f s/GB  %5.0f ns/read\n", method.name, seconds_per_gb,
               MeasureReadNanoseconds({reinterpret_cast<const uint64_t*>(destination.GetBytes()),
                                       source.size() / sizeof(uint64_t)}));
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  size_t size_mib = 1024;
  if (argument_count > 1 && (!absl::SimpleAtoi(arguments[1], &size_mib) || size_mib == 0)) {
    absl::FPrintF(stderr, "usage: page_landing [SIZE_MIB]\n");
    return EXIT_FAILURE;
  }
  const size_t size_bytes = flockfork::RoundUp(size_mib << 20, flockfork::kHugePageSize);
  const flockfork::Mapping source(size_bytes, MAP_PRIVATE | MAP_ANONYMOUS);
  madvise(source.GetBytes(), size_bytes, MADV_HUGEPAGE);
  for (size_t offset = 0; offset < size_bytes; offset += sizeof offset) {
    std::memcpy(source.GetBytes() + offset, &offset, sizeof offset);
  }
  for (int round = 0; round < 4; ++round) {
    for (const auto& method : flockfork::kMethods) {
      flockfork::MeasureMethod(method, {source.GetBytes(), size_bytes});
    }
  }
  return EXIT_SUCCESS;
}
