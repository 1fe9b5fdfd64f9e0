#include "checkpoint/delta/shared_frames.h"

#include <fcntl.h>
#include <linux/kernel-page-flags.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/machine.h"
#include "base/parallel.h"
#include "checkpoint/agent/agent_protocol.h"
#include "checkpoint/byte_source.h"
#include "memory/anonymous_mapping.h"

namespace flockfork {
namespace {

constexpr uint64_t kChunkBytes = agent_protocol::kMaxHeldBlockCount * kHugePageSize;
constexpr uint64_t kMinBytesPerThread = uint64_t{16} << 20;
constexpr uint64_t kMaxThreadCount = 16;
constexpr int kMaxAttemptCount = 16;
constexpr uint64_t kCompareBytes = 16 * kPageSize;

// Higher swap types encode migration entries, poisoned pages and markers.
constexpr uint64_t kSwapTypeMask = 31;
constexpr uint64_t kMaxSwapDeviceType = 15;
constexpr uint64_t kMarkerType = 31;

// A zero page proves nothing: it can replace a page that MADV_FREE let the kernel reclaim, after a
// host has received that page's bytes.
class FrameTable {
 public:
  static absl::StatusOr<FrameTable> Open() {
    FF_ASSIGN_OR_RETURN(const auto mapping, AnonymousMapping::Create(kPageSize, PageSize::kSmall));
    const volatile std::byte* const page = mapping.GetBytes().data();
    [[maybe_unused]] const std::byte zero = *page;
    FF_ASSIGN_OR_RETURN(const PageMap page_map, PageMap::Open(getpid()));
    PageMapEntry entry;
    FF_RETURN_IF_ERROR(page_map.ReadEntries(reinterpret_cast<uint64_t>(page), {&entry, 1}));
    UniqueFd flags_file(open("/proc/kpageflags", O_RDONLY | O_CLOEXEC));
    if (!flags_file.IsValid()) return MakeErrnoError("opening /proc/kpageflags failed");
    return FrameTable(entry.GetFrame(), std::move(flags_file));
  }

  bool IsSmallZeroPage(PageMapEntry entry) const { return entry.GetFrame() == small_frame_; }

  // The result holds for the whole 2 MiB block of `address`, whose page `entry` describes.
  bool MayBeHugeZeroPage(uint64_t address, PageMapEntry entry) const {
    const uint64_t frame = entry.GetFrame();
    if (!entry.IsPresent() || (frame - address / kPageSize) % kPagesPerHugePage != 0) {
      return false;
    }
    return (ReadFlags(frame, /*default_flags=*/UINT64_MAX) >> KPF_ZERO_PAGE & 1) != 0;
  }

  // Whether `entries` start with all frames of one compound page, in order. Such a page is aligned
  // to its size, so the middle frame is a tail only if the first belongs to the same page.
  bool IsHugePage(std::span<const PageMapEntry> entries) const {
    const uint64_t frame = entries[0].GetFrame();
    if (frame % kPagesPerHugePage != 0) return false;
    for (size_t index = 0; index < kPagesPerHugePage; ++index) {
      if (!entries[index].IsPresent() || entries[index].GetFrame() != frame + index) return false;
    }
    return (ReadFlags(frame + kPagesPerHugePage / 2, /*default_flags=*/0) >> KPF_COMPOUND_TAIL &
            1) != 0;
  }

 private:
  uint64_t ReadFlags(uint64_t frame, uint64_t default_flags) const {
    uint64_t flags = default_flags;
    ReadAvailableBytes(flags_file_.Get(), frame * sizeof flags,
                       std::as_writable_bytes(std::span(&flags, 1)));
    return flags;
  }

  FrameTable(uint64_t small_frame, UniqueFd flags_file)
      : small_frame_(small_frame), flags_file_(std::move(flags_file)) {}

  uint64_t small_frame_;
  UniqueFd flags_file_;
};

bool IdentifiesAnonymousPage(PageMapEntry entry, const FrameTable& frame_table) {
  if (entry.IsFilePage() || entry.GetFrame() == 0) return false;
  if (entry.IsPresent()) return !frame_table.IsSmallZeroPage(entry);
  return entry.IsSwapped() && (entry.GetFrame() & kSwapTypeMask) <= kMaxSwapDeviceType;
}

bool MayBeMigrationEntry(PageMapEntry entry) {
  const uint64_t type = entry.GetFrame() & kSwapTypeMask;
  return entry.IsSwapped() && type > kMaxSwapDeviceType && type != kMarkerType;
}

// A read of the page returns once its migration has ended.
void WaitForMigration(const SnapshotReader& reader, uint64_t address) {
  std::byte byte{};
  reader.read_bytes(address, {&byte, 1}).IgnoreError();
}

struct FrameMatches {
  std::vector<AddressRange> resident_ranges;
  std::vector<AddressRange> swapped_ranges;
  std::vector<PageHold> holds;  // They cover the frames of `resident_ranges`.
  bool is_base_holder = true;
  bool overlaps_page_moves = false;
  bool has_missed_moving_page = false;  // The kernel counts a move only at the end of its batch.
};

// Covers the resident pages of `chunk`. A hold of any other page would have to fetch it.
std::vector<PageHold> PlanHolds(AddressRange chunk, std::span<const PageMapEntry> entries,
                                const FrameTable& frame_table) {
  std::vector<PageHold> holds;
  for (uint64_t address = chunk.address, size_bytes = 0; address < chunk.GetEnd();
       address += size_bytes) {
    const auto rest = entries.subspan((address - chunk.address) / kPageSize);
    const bool is_huge = address % kHugePageSize == 0 && rest.size() >= kPagesPerHugePage &&
                         frame_table.IsHugePage(rest);
    size_bytes = is_huge ? kHugePageSize : kPageSize;
    if (!rest[0].IsPresent()) continue;
    if (holds.empty() || holds.back().range.GetEnd() != address ||
        holds.back().has_huge_pages != is_huge ||
        holds.back().range.size_bytes == PageHold::kMaxBytes) {
      holds.push_back({{address, 0}, is_huge});
    }
    holds.back().range.size_bytes += size_bytes;
  }
  return holds;
}

absl::StatusOr<FrameMatches> CompareFrames(const SnapshotReader& snapshot,
                                           const SnapshotReader& base, AddressRange chunk,
                                           const FrameTable& frame_table) {
  // Between two reads, compaction or swap can free the base's frame and reuse it for the other
  // process's page. So the base must have the frame both before and after the other has it. Its
  // return to the frame then lies entirely between the reads, where ReadPageMoveCount counts it.
  const size_t page_count = chunk.size_bytes / kPageSize;
  std::array<std::array<PageMapEntry, kChunkBytes / kPageSize>, 3> buffers;
  const auto before = std::span(buffers[0]).first(page_count);
  const auto entries = std::span(buffers[1]).first(page_count);
  const auto after = std::span(buffers[2]).first(page_count);
  FF_RETURN_IF_ERROR(base.read_entries(chunk.address, before));
  FF_RETURN_IF_ERROR(snapshot.read_entries(chunk.address, entries));
  FF_RETURN_IF_ERROR(base.read_entries(chunk.address, after));

  FrameMatches matches;
  bool is_zero_block = false;
  for (size_t index = 0; index < page_count; ++index) {
    const uint64_t address = chunk.address + index * kPageSize;
    const PageMapEntry entry = entries[index];
    if (index == 0 || address % kHugePageSize == 0) {
      is_zero_block = frame_table.MayBeHugeZeroPage(address, entry);
    }
    if (!is_zero_block && entry.HasSameLocation(before[index]) &&
        entry.HasSameLocation(after[index]) && IdentifiesAnonymousPage(entry, frame_table)) {
      AppendRange(entry.IsPresent() ? matches.resident_ranges : matches.swapped_ranges,
                  {address, kPageSize});
    } else if (const bool is_migrating = MayBeMigrationEntry(entry);
               is_migrating || MayBeMigrationEntry(after[index])) {
      WaitForMigration(is_migrating ? snapshot : base, address);
      matches.has_missed_moving_page = true;
    } else if (!before[index].HasSameLocation(after[index])) {
      matches.has_missed_moving_page = true;
    }
  }
  if (matches.resident_ranges.empty()) return matches;
  matches.is_base_holder = chunk.address / kChunkBytes % 2 == 0;  // Each has only one thread.
  matches.holds = PlanHolds(chunk, matches.is_base_holder ? after : entries, frame_table);
  return matches;
}

// Appends the parts of `holds` at which both processes map a held frame. No other page can occupy
// that frame between the two reads.
void ConfirmHeldFrames(const SnapshotReader& other, const SnapshotReader& holder,
                       std::span<const PageHold> holds, const FrameTable& frame_table,
                       std::vector<AddressRange>& confirmed_ranges) {
  const uint64_t start = holds.front().range.address;
  const size_t page_count = (holds.back().range.GetEnd() - start) / kPageSize;
  std::array<std::array<PageMapEntry, kChunkBytes / kPageSize>, 2> buffers;
  const auto held_entries = std::span(buffers[0]).first(page_count);
  const auto entries = std::span(buffers[1]).first(page_count);
  const auto pipes = holder.hold_pages(holds);
  if (!pipes.ok() || !holder.read_entries(start, held_entries).ok() ||
      !other.read_entries(start, entries).ok()) {
    return;
  }
  for (const auto& [range, has_huge_pages] : holds) {
    bool is_held = false;
    for (uint64_t address = range.address; address < range.GetEnd(); address += kPageSize) {
      const size_t index = (address - start) / kPageSize;
      if (address == range.address || address % kHugePageSize == 0) {
        is_held = !frame_table.MayBeHugeZeroPage(address, entries[index]) &&
                  (!has_huge_pages || frame_table.IsHugePage(held_entries.subspan(index)));
      }
      // After MADV_FREE, a collapse can replace a held zero page. Only the holder maps the result.
      if (is_held && !held_entries[index].IsExclusive() && entries[index].IsPresent() &&
          entries[index].HasSameLocation(held_entries[index]) &&
          IdentifiesAnonymousPage(entries[index], frame_table)) {
        AppendRange(confirmed_ranges, {address, kPageSize});
      }
    }
  }
}

// Removes the ranges that holds confirm from `matches.resident_ranges`, and returns them.
std::vector<AddressRange> TakeConfirmedRanges(const SnapshotReader& snapshot,
                                              const SnapshotReader& base,
                                              const FrameTable& frame_table,
                                              FrameMatches& matches) {
  std::vector<AddressRange> confirmed_ranges;
  for (std::span<const PageHold> holds = matches.holds; !holds.empty();) {
    const size_t hold_count = std::min(holds.size(), PageHold::kMaxCount);
    ConfirmHeldFrames(matches.is_base_holder ? snapshot : base,
                      matches.is_base_holder ? base : snapshot, holds.first(hold_count),
                      frame_table, confirmed_ranges);
    holds = holds.subspan(hold_count);
  }
  matches.resident_ranges =
      RangeSet(matches.resident_ranges).Subtract(RangeSet(confirmed_ranges)).GetRanges();
  return confirmed_ranges;
}

absl::StatusOr<std::vector<AddressRange>> CompareBytes(const SnapshotReader& snapshot,
                                                       const SnapshotReader& base,
                                                       std::span<const AddressRange> ranges,
                                                       bool accepts_zeros) {
  std::vector<AddressRange> equal_ranges;
  std::vector<std::byte> bytes(kCompareBytes);
  std::vector<std::byte> base_bytes(kCompareBytes);
  for (const AddressRange& range : ranges) {
    for (uint64_t address = range.address; address < range.GetEnd(); address += kCompareBytes) {
      const uint64_t size_bytes = std::min(kCompareBytes, range.GetEnd() - address);
      FF_RETURN_IF_ERROR(snapshot.read_bytes(address, std::span(bytes).first(size_bytes)));
      FF_RETURN_IF_ERROR(base.read_bytes(address, std::span(base_bytes).first(size_bytes)));
      for (uint64_t offset = 0; offset < size_bytes; offset += kPageSize) {
        const auto page = std::span(bytes).subspan(offset, kPageSize);
        if (std::memcmp(page.data(), &base_bytes[offset], kPageSize) == 0 &&
            (accepts_zeros ||
             std::ranges::any_of(page, [](std::byte byte) { return byte != std::byte{0}; }))) {
          AppendRange(equal_ranges, {address + offset, kPageSize});
        }
      }
    }
  }
  return equal_ranges;
}

// Calls `function`, and returns whether no page moved meanwhile.
bool RunWithoutPageMoves(const PageMoveCounter& read_move_count, auto function) {
  const std::optional<uint64_t> move_count = read_move_count();
  function();
  return move_count.has_value() && move_count == read_move_count();
}

}  // namespace

RangeSet FindSharedFrames(const SnapshotReader& snapshot, const SnapshotReader& base,
                          std::span<const AddressRange> ranges, TimePoint deadline,
                          const PageMoveCounter& read_move_count) {
  const absl::StatusOr<FrameTable> frame_table = FrameTable::Open();
  if (!frame_table.ok()) return {};
  std::vector<AddressRange> chunks;
  uint64_t total_bytes = 0;
  for (const AddressRange& range : ranges) {
    total_bytes += range.size_bytes;
    for (uint64_t start = range.address; start < range.GetEnd(); start = chunks.back().GetEnd()) {
      chunks.push_back({start, std::min(RoundUp(start + 1, kChunkBytes), range.GetEnd()) - start});
    }
  }
  std::vector<absl::StatusOr<FrameMatches>> results(chunks.size());
  const auto thread_count =
      std::min<uint64_t>({total_bytes / kMinBytesPerThread, kMaxThreadCount, GetUsableCoreCount()});
  const auto compare_frames = [&](size_t index) {
    for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
      results[index] = CompareFrames(snapshot, base, chunks[index], *frame_table);
      if (!results[index].ok() || !results[index]->has_missed_moving_page) return;
      if (Clock::now() >= deadline) return;
    }
  };
  const auto compare_between_moves = [&](size_t index) {
    for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
      if (RunWithoutPageMoves(read_move_count, [&] { compare_frames(index); })) return;
    }
    if (results[index].ok()) results[index]->overlaps_page_moves = true;
  };
  if (!RunWithoutPageMoves(read_move_count,
                           [&] { RunInParallel(chunks.size(), thread_count, compare_frames); })) {
    RunInParallel(chunks.size(), thread_count, compare_between_moves);
  }
  // move_pages(2) counts its moves only at the end of a batch, so equal frames alone prove nothing.
  std::vector<std::vector<AddressRange>> equal_ranges(chunks.size());
  RunInParallel(chunks.size(), thread_count, [&](size_t index) {
    if (!results[index].ok() || Clock::now() >= deadline) return;
    FrameMatches& matches = *results[index];
    equal_ranges[index] = TakeConfirmedRanges(snapshot, base, *frame_table, matches);
    std::vector<AddressRange>& compared_ranges = matches.resident_ranges;
    std::ranges::copy(
        matches.swapped_ranges,
        std::back_inserter(matches.overlaps_page_moves ? compared_ranges : equal_ranges[index]));
    // As for zero pages, equal zeros add nothing to the evidence of the frames.
    const auto ranges = CompareBytes(snapshot, base, compared_ranges,
                                     /*accepts_zeros=*/!matches.overlaps_page_moves);
    if (ranges.ok()) std::ranges::copy(*ranges, std::back_inserter(equal_ranges[index]));
  });
  std::vector<AddressRange> shared_ranges;
  for (const auto& part : equal_ranges) std::ranges::copy(part, std::back_inserter(shared_ranges));
  return RangeSet(std::move(shared_ranges));
}

}  // namespace flockfork
