#include "process_memory.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "guest_support.h"

namespace flockfork::bench {
namespace {

PageSpan ToPages(uintptr_t address, uint64_t page_count) {
  return {reinterpret_cast<Page*>(address), page_count};  // NOLINT(performance-no-int-to-ptr)
}

bool CollapseBlock(PageSpan block) {
  constexpr int kAttemptCount = 5;  // MADV_COLLAPSE fails while a page has another reference.
  madvise(block.data(), block.size_bytes(), MADV_POPULATE_READ);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (madvise(block.data(), block.size_bytes(), MADV_COLLAPSE) == 0) return true;
  }
  return false;
}

}  // namespace

PageSpan AllocatePages(uint64_t page_count) {
  void* address = mmap(nullptr, page_count * kPageSize + kHugePageSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) ExitWithError(absl::StrCat("cannot map ", page_count, " pages"));
  return ToPages(RoundUp(reinterpret_cast<uintptr_t>(address), kHugePageSize), page_count);
}

uint64_t CountResidentPages(PageSpan pages) {
  std::vector<unsigned char> flags(pages.size());
  if (mincore(pages.data(), pages.size_bytes(), flags.data()) != 0) return 0;
  return std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; });
}

std::vector<PageSpan> FindResidentBlocks() {
  std::vector<PageSpan> blocks;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" rw-p 00000000 00:00 0") == std::string::npos) continue;
    uintptr_t start = 0;
    uintptr_t end = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> start >> separator >> end;
    for (uintptr_t address = RoundUp(start, kHugePageSize); address + kHugePageSize <= end;
         address += kHugePageSize) {
      const PageSpan block = ToPages(address, kPagesPerHugePage);
      if (CountResidentPages(block) == block.size()) blocks.push_back(block);
    }
  }
  return blocks;
}

double MoveToHugePages(std::span<const PageSpan> blocks) {
  for (const PageSpan block : blocks) ff_prefetch_memory(block.data(), block.size_bytes());
  // Only the daemon can collapse a mapping of the host's image.
  const size_t collapsed_count = std::ranges::count_if(blocks, CollapseBlock);
  const size_t mapped_count = ReadMemoryStatistic("ShmemPmdMapped") / kHugePageSize;
  return static_cast<double>(std::min(blocks.size(), collapsed_count + mapped_count)) /
         static_cast<double>(std::max<size_t>(blocks.size(), 1));
}

uint64_t ReadMemoryStatistic(std::string_view name) {
  std::ifstream rollup("/proc/self/smaps_rollup");
  const std::string label = std::string(name) + ":";
  uint64_t size_kib = 0;
  for (std::string word; rollup >> word;) {
    if (word == label && rollup >> size_kib) return size_kib << 10;
  }
  ExitWithError(absl::StrCat("/proc/self/smaps_rollup has no field ", label));
}

}  // namespace flockfork::bench
