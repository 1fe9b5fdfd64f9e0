// Compares two ways to find the pages that a parent has changed between two forks: page frames of
// two snapshots, and asynchronous userfaultfd write protection with PAGEMAP_SCAN (Linux 6.7). See
// journal/image-delta.md. Needs root.
//
// Usage: write_tracking frames|tracking small|huge MEMORY_MIB WRITE_COUNT
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>

#include "base/time.h"
#include "checkpoint/delta/shared_frames.h"

namespace flockfork {
namespace {

constexpr uint64_t kAddress = uint64_t{1} << 44;

void MeasureStep(const char* name, const std::function<void()>& run_step) {
  const TimePoint start_time = Clock::now();
  run_step();
  absl::PrintF("%s_us=%d ", name, ToMicroseconds(Clock::now() - start_time));
}

pid_t ForkSnapshot() {
  const pid_t pid = fork();
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (true) pause();
}

void CompareFrames(AddressRange range, const std::function<void()>& write_pages) {
  const PageMap base = PageMap::Open(ForkSnapshot()).value();
  MeasureStep("writes", write_pages);
  pid_t pid = 0;
  MeasureStep("fork", [&] { pid = ForkSnapshot(); });
  const PageMap page_map = PageMap::Open(pid).value();
  RangeSet shared_ranges;
  const auto skip_read = [](uint64_t, std::span<std::byte>) { return absl::OkStatus(); };
  MeasureStep("after_pause", [&] {
    shared_ranges =
        FindSharedFrames({std::bind_front(&PageMap::ReadEntries, &page_map), skip_read},
                         {std::bind_front(&PageMap::ReadEntries, &base), skip_read}, {&range, 1},
                         TimePoint::max(), /*read_move_count=*/[] { return 0; });
  });
  absl::PrintF("changed_range_count=%d\n", shared_ranges.FindGaps(range).size());
}

// Returns the number of written ranges, and protects them again.
int ScanAndProtect(AddressRange range) {
  constexpr uint64_t kProtectMatchingPages = 1;
  constexpr uint64_t kWrittenCategory = 2;
  static std::array<uint64_t, 3> regions[1 << 16];
  // struct pm_scan_arg.
  uint64_t arguments[12] = {sizeof arguments, kProtectMatchingPages, range.address, range.GetEnd()};
  arguments[5] = reinterpret_cast<uint64_t>(regions);
  arguments[6] = std::size(regions);
  arguments[9] = arguments[11] = kWrittenCategory;
  const UniqueFd file(open("/proc/self/pagemap", O_RDONLY));
  return ioctl(file.Get(), _IOWR('f', 16, uint64_t[12]), arguments);
}

void TrackWrites(AddressRange range, const std::function<void()>& write_pages) {
  constexpr uint64_t kAsynchronousProtectionFeature = 1 << 15;
  const UniqueFd userfaultfd(static_cast<int>(syscall(SYS_userfaultfd, 0)));
  uffdio_api api{.api = UFFD_API, .features = kAsynchronousProtectionFeature};
  uffdio_register registration{{range.address, range.size_bytes}, UFFDIO_REGISTER_MODE_WP};
  FF_CHECK(ioctl(userfaultfd.Get(), UFFDIO_API, &api) == 0);
  FF_CHECK(ioctl(userfaultfd.Get(), UFFDIO_REGISTER, &registration) == 0);
  MeasureStep("in_first_pause", [&] { ScanAndProtect(range); });
  ForkSnapshot();
  MeasureStep("writes", write_pages);
  int range_count = 0;
  MeasureStep("in_pause", [&] { range_count = ScanAndProtect(range); });
  MeasureStep("fork", ForkSnapshot);
  absl::PrintF("changed_range_count=%d\n", range_count);
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  using flockfork::kPageSize;
  FF_CHECK(argument_count == 5);
  const flockfork::AddressRange range{flockfork::kAddress, std::stoull(arguments[3]) << 20};
  const uint64_t write_count = std::stoull(arguments[4]);
  auto* const memory = static_cast<char*>(mmap(reinterpret_cast<void*>(flockfork::kAddress),
                                               range.size_bytes, PROT_READ | PROT_WRITE,
                                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
  const bool is_huge = std::strcmp(arguments[2], "huge") == 0;
  madvise(memory, range.size_bytes, is_huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  std::memset(memory, 1, range.size_bytes);
  const auto write_pages = [&] {
    for (uint64_t index = 0; index < write_count; ++index) {
      ++memory[index * (range.size_bytes / kPageSize) / write_count * kPageSize];
    }
  };
  const bool uses_frames = std::strcmp(arguments[1], "frames") == 0;
  (uses_frames ? flockfork::CompareFrames : flockfork::TrackWrites)(range, write_pages);
}
