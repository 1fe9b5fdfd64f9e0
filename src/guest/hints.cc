#include "guest/hints.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstring>

#include "guest/atomic_list.h"
#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "guest/last_error.h"
#include "guest/own_mappings.h"

namespace flockfork::guest {
namespace {

// The hints of one kind that wait for the next ff_fork.
class PendingRanges {
 public:
  // Returns 0, -E2BIG or -ENOMEM.
  int Add(AddressRange range) {
    const bool has_room = ++range_count_ <= guest_protocol::kMaxHintCount;
    if (has_room && ranges_.Push(range)) return 0;
    --range_count_;
    return has_room ? -ENOMEM : -E2BIG;
  }

  template <typename Visitor>
  void Drain(Visitor visit) {
    size_t drained_count = 0;
    ranges_.Drain([&](AddressRange range) {
      ++drained_count;
      visit(range);
    });
    range_count_ -= drained_count;
  }

 private:
  AtomicList<AddressRange> ranges_;
  std::atomic<size_t> range_count_ = 0;
};

PendingRanges pending_scratch;
PendingRanges pending_prefetch;

void* ToPointer(uint64_t address) {
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr)
}

AddressRange ToRange(const void* address, size_t size) {
  return {reinterpret_cast<uintptr_t>(address), size};
}

struct SplitRange {
  AddressRange head, whole_pages, tail;
};

SplitRange SplitAtPageBoundaries(AddressRange range) {
  const uint64_t start = RoundUp(range.address, kPageSize);
  const uint64_t end = RoundDown(range.GetEnd(), kPageSize);
  if (start >= end) return {.head = range};
  return {
      {range.address, start - range.address}, {start, end - start}, {end, range.GetEnd() - end}};
}

int CheckMapped(const char* function_name, AddressRange range) {
  const uint64_t start = RoundDown(range.address, kPageSize);
  const bool wraps = range.GetEnd() < range.address || range.GetEnd() > UINT64_MAX - kPageSize;
  // MS_ASYNC touches no page; it only checks that the range has no hole.
  if (range.size_bytes == 0 ||
      (!wraps && msync(ToPointer(start), range.GetEnd() - start, MS_ASYNC) == 0)) {
    return 0;
  }
  return SetLastError(-EFAULT, "%s: address=%p, size=%zu is not entirely mapped", function_name,
                      ToPointer(range.address), range.size_bytes);
}

void ZeroBytes(AddressRange range) {
  if (range.size_bytes > 0) std::memset(ToPointer(range.address), 0, range.size_bytes);
}

int SendRangeRequest(const ff_cluster& clone, guest_protocol::Operation operation,
                     AddressRange range) {
  auto request = MakeRequest(clone.grant, operation);
  request.offset = range.address;
  request.capacity = range.size_bytes;
  DaemonConnection connection(clone.grant.socket_path);
  const int error = connection.Open(request);
  return error != 0 ? error : connection.ReceiveReply(Deadline());
}

// Zeroes whole pages by dropping them where that yields zeros, and by writing elsewhere.
void ZeroPages(AddressRange pages) {  // NOLINT(misc-no-recursion): the depth is log2(page count).
  if (pages.size_bytes == 0) return;
  const auto advise = [&](int advice) {
    return madvise(ToPointer(pages.address), pages.size_bytes, advice) == 0;
  };
  // Only private anonymous memory accepts MADV_FREE, and only shared memory MADV_REMOVE.
  if ((advise(MADV_FREE) && advise(MADV_DONTNEED)) || advise(MADV_REMOVE)) return;
  // EPERM comes from sealed shared memory, every part of which would fail alike.
  if (errno == EPERM) return ZeroSealedPages(pages);
  if (pages.size_bytes == kPageSize) return ZeroBytes(pages);
  // The range may span mappings of several kinds.
  const uint64_t half_bytes = RoundDown(pages.size_bytes / 2, kPageSize);
  ZeroPages({pages.address, half_bytes});
  ZeroPages({pages.address + half_bytes, pages.size_bytes - half_bytes});
}

// The bytes of a file mapping return after MADV_DONTNEED, so only a new mapping zeroes them without
// a fetch. Each one splits a mapping, which counts against vm.max_map_count.
bool ReplaceWithAnonymousPages(AddressRange pages) {
  constexpr size_t kMaxReplacementCount = 1024;
  static std::atomic<size_t> replacement_count = 0;
  MappingPart part;
  if (++replacement_count > kMaxReplacementCount ||
      !FindMappingPart(pages, /*reads_flags=*/true, part) ||
      mmap(ToPointer(pages.address), pages.size_bytes, part.protection,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    return false;
  }
  CopyAdvice(part, pages.address);
  return true;
}

// A clone's private memory can stand for a file mapping of the parent.
void ZeroClonePages(AddressRange pages) {
  for (MappingPart part; FindMappingPart(pages, /*reads_flags=*/false, part);) {
    if (part.is_shared || !MayStandForFileMapping(part.range)) {
      ZeroPages(part.range);
    } else if (!ReplaceWithAnonymousPages(part.range)) {
      ZeroBytes(part.range);
    }
    // The listing can omit a mapping that another thread changes.
    ZeroBytes({pages.address, part.range.address - pages.address});
    pages = {part.range.GetEnd(), pages.GetEnd() - part.range.GetEnd()};
  }
  ZeroBytes(pages);
}

}  // namespace

void ZeroSealedPages(AddressRange pages) {
  if (const ff_cluster* clone = GetCloneHandle()) {
    SendRangeRequest(*clone, guest_protocol::Operation::kZeroUnfetchedPages, pages);
  }
  ZeroBytes(pages);
}

bool ForkHints::RangeArray::Append(AddressRange range) {
  if (range.size_bytes == 0) return true;
  if ((range_count_ & (range_count_ - 1)) == 0) {  // Doubles at each power of two.
    MallocPtr<AddressRange> grown = AllocateZeroed<AddressRange>(2 * range_count_ + 1);
    if (!grown) return false;
    std::copy_n(ranges_.get(), range_count_, grown.get());
    ranges_ = std::move(grown);
  }
  ranges_.get()[range_count_++] = range;
  return true;
}

int ForkHints::TakePending() {
  bool is_complete = true;
  pending_scratch.Drain([&](AddressRange range) { is_complete &= scratch_ranges_.Append(range); });
  pending_prefetch.Drain([&](AddressRange range) { prefetch_ranges_.Append(range); });
  return is_complete ? 0 : SetLastError(-ENOMEM, "ff_fork: no memory for the scratch ranges");
}

extern "C" int ff_discard_memory(void* address, size_t size) {
  if (const int error = CheckMapped(__func__, ToRange(address, size)); error != 0) return error;
  const auto [head, whole_pages, tail] = SplitAtPageBoundaries(ToRange(address, size));
  (GetCloneDepth() == 0 ? ZeroPages : ZeroClonePages)(whole_pages);
  ZeroBytes(head);
  ZeroBytes(tail);
  return 0;
}

extern "C" int ff_mark_scratch(void* address, size_t size) {
  if (const int error = CheckMapped(__func__, ToRange(address, size)); error != 0) return error;
  const int error = pending_scratch.Add(ToRange(address, size));
  if (error == 0) return 0;
  return SetLastError(error, "ff_mark_scratch: %s (a fork takes at most %zu ranges)",
                      DescribeError(error), guest_protocol::kMaxHintCount);
}

extern "C" int ff_prefetch_memory(const void* address, size_t size) {
  const AddressRange range = ToRange(address, size);
  if (const int error = CheckMapped(__func__, range); error != 0) return error;
  pending_prefetch.Add(range);  // A dropped range is fetched on demand instead.
  const ff_cluster* clone = GetCloneHandle();
  return clone != nullptr && size > 0
             ? SendRangeRequest(*clone, guest_protocol::Operation::kPrefetchMemory, range)
             : 0;
}

}  // namespace flockfork::guest
