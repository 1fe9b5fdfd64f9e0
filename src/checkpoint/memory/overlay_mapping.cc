#include "checkpoint/memory/overlay_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "checkpoint/byte_source.h"
#include "checkpoint/memory/page_map.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxSearchedPageCount = 512;

// Makes the page resident.
bool CanReadPage(const UniqueFd& memory_file, uint64_t address) {
  std::byte byte{};
  return ReadAvailableBytes(memory_file.Get(), address, {&byte, 1}) == 1;
}

// Returns the frame of the file page at `address`, or 0.
uint64_t ReadFileFrame(pid_t pid, uint64_t address) {
  const absl::StatusOr<UniqueFd> memory_file = OpenProcFile(pid, "mem", O_RDONLY);
  const absl::StatusOr<PageMap> page_map = PageMap::Open(pid);
  PageMapEntry entry{};
  const bool is_read = memory_file.ok() && page_map.ok() && CanReadPage(*memory_file, address) &&
                       page_map->ReadEntries(address, {&entry, 1}).ok();
  return is_read && entry.IsPresent() && entry.IsFilePage() ? entry.GetFrame() : 0;
}

// Returns the offset in `range` of a page that the process has not written, if it finds one.
uint64_t FindUnwrittenOffset(pid_t pid, AddressRange range) {
  std::vector<PageMapEntry> entries(std::min(kMaxSearchedPageCount, range.size_bytes / kPageSize));
  const absl::StatusOr<PageMap> page_map = PageMap::Open(pid);
  if (!page_map.ok() || !page_map->ReadEntries(range.address, entries).ok()) return 0;
  const auto unwritten = std::ranges::find_if(entries, [](PageMapEntry entry) {
    return entry.IsFilePage() || (!entry.IsPresent() && !entry.IsSwapped());
  });
  return unwritten == entries.end() ? 0 : (unwritten - entries.begin()) * kPageSize;
}

}  // namespace

bool SharesPagesWithFile(pid_t pid, const ProcMapping& mapping, int fd) {
  const uint64_t offset = FindUnwrittenOffset(pid, mapping.range);
  const uint64_t frame = ReadFileFrame(pid, mapping.range.address + offset);
  if (frame == 0) return false;
  void* const page = mmap(nullptr, kPageSize, PROT_READ, MAP_PRIVATE, fd,
                          static_cast<off_t>(mapping.file_offset + offset));
  if (page == MAP_FAILED) return false;
  // The second read rules out that the frame was reclaimed and reused in between.
  const bool is_shared = frame == ReadFileFrame(getpid(), reinterpret_cast<uint64_t>(page)) &&
                         frame == ReadFileFrame(pid, mapping.range.address + offset);
  munmap(page, kPageSize);
  return is_shared;
}

absl::StatusOr<uint64_t> MeasureAccessibleBytes(pid_t pid, AddressRange range) {
  FF_ASSIGN_OR_RETURN(const UniqueFd memory_file, OpenProcFile(pid, "mem", O_RDONLY));
  uint64_t min_count = 0;
  uint64_t max_count = range.size_bytes / kPageSize;
  for (uint64_t count = max_count; min_count < max_count; count = (min_count + max_count + 1) / 2) {
    if (CanReadPage(memory_file, range.address + (count - 1) * kPageSize)) {
      min_count = count;
    } else {
      max_count = count - 1;
    }
  }
  return min_count * kPageSize;
}

}  // namespace flockfork
