#include "paging/fault/address_space.h"

#include <array>
#include <set>
#include <utility>

#include "base/status.h"
#include "memory/paged_shared_memory.h"

namespace flockfork {
namespace {

// Never written, so its pages occupy no memory. It is not const, which would put it in the binary.
std::array<std::byte, kHugePageSize> zero_bytes;

AddressRange MakeRange(uint64_t start, uint64_t end) { return {start, end - start}; }

AddressRange GetRemovedRange(const uffd_msg& message) {
  return MakeRange(message.arg.remove.start, message.arg.remove.end);
}

}  // namespace

AddressSpace::AddressSpace(UniqueFd userfaultfd, const HostImage& image,
                           std::span<const AddressRange> populated_ranges, PagingCounters& counters)
    : host_image_(image),
      image_(image.GetIndex()),
      counters_(counters),
      userfaultfd_(std::move(userfaultfd)),
      tracker_(image_.GetLayout()),
      installed_pages_(image_.GetAllPages().page_count),
      faulted_blocks_(image_.GetAllPages().page_count),
      pending_faults_(counters) {
  for (const AddressRange range : populated_ranges) {
    for (const Region& region : tracker_.GetRegions().FindByAddress(range)) {
      counters_.installed_pages += installed_pages_.InsertUnshared(region.GetPages());
    }
  }
}

AddressSpace::AddressSpace(UniqueFd userfaultfd, const AddressSpace& parent)
    : host_image_(parent.host_image_),
      image_(parent.image_),
      counters_(parent.counters_),
      userfaultfd_(std::move(userfaultfd)),
      tracker_(parent.tracker_),
      is_tracking_lost_(parent.is_tracking_lost_),
      converting_range_(parent.converting_range_),
      installed_pages_(parent.installed_pages_),
      faulted_blocks_(image_.GetAllPages().page_count),
      pending_faults_(counters_) {
  tracker_.MarkOvertakingEvents(
      [&](uint64_t address) { return userfaultfd_.ProbePage(address) == Outcome::kDone; });
  for (const AddressRange range : parent.unordered_discards_) tracker_.MarkUnknown(range);
}

absl::StatusOr<AddressSpace::Messages> AddressSpace::ReadMessages(
    absl::FunctionRef<bool()> has_one_thread,
    absl::FunctionRef<ShrinkingMoves()> list_shrinking_moves,
    absl::FunctionRef<bool()> may_be_forking) {
  std::array<uffd_msg, 64> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const absl::MutexLock lock(&mutex_);
  // A thread cannot exit before its event has been read, so both sides of the read are checked.
  const bool has_event = userfaultfd_.ProbePage(kProbeAddress) == Outcome::kBusy;
  bool is_ordered = has_event && (tracker_.IsSettled() || has_ordered_move_) && has_one_thread();
  // A move has two events. Between them, its thread can be inspected, and stopped by MoveThrottle.
  const size_t max_count = has_event ? 1 : buffer.size();
  const ShrinkingMoves shrinking_moves =
      has_event && tracker_.HasUnsettledMoves() ? list_shrinking_moves() : ShrinkingMoves();
  // Once its event has been read, a thread can start a fork(2) at once, so this test comes first.
  const bool precedes_forks =
      is_ordered || (has_event && userfaultfd_.HasMessage() && !may_be_forking());
  FF_ASSIGN_OR_RETURN(const std::span<uffd_msg> batch,
                      userfaultfd_.ReadMessages(std::span(buffer).first(max_count)));
  is_ordered = is_ordered && has_one_thread();
  Messages messages;
  for (const uffd_msg& message : batch) {
    if (message.event == UFFD_EVENT_PAGEFAULT) {
      messages.fault_addresses.push_back(RoundDown(message.arg.pagefault.address, kPageSize));
      pending_faults_.Add(messages.fault_addresses.back(), Clock::now());
      continue;
    }
    messages.tracking_status.Update(CheckRacedBlock(message));
    // A single thread has one outstanding call, but a move can report an unmap first.
    if (is_ordered && message.event != UFFD_EVENT_UNMAP) raced_block_address_ = 0;
    if (message.event == UFFD_EVENT_UNMAP) {
      messages.tracking_status.Update(CheckAmbiguousRegions(
          tracker_.CorrectMoveSize(GetRemovedRange(message), shrinking_moves)));
    }
    if (is_ordered) tracker_.MergeLayers();
    if (!precedes_forks && message.event == UFFD_EVENT_REMOVE) {
      RecordUnorderedDiscard(GetRemovedRange(message), may_be_forking);
    }
    if (message.event == UFFD_EVENT_REMAP) {
      messages.tracking_status.Update(CheckSharedMemoryMove(
          {message.arg.remap.from, message.arg.remap.len}, message.arg.remap.to));
    }
    messages.tracking_status.Update(CheckAmbiguousRegions(ApplyEvent(message, messages)));
    if (!is_ordered && message.event == UFFD_EVENT_FORK) {
      unordered_children_.push_back(messages.children.back());
    }
    has_ordered_move_ = is_ordered && message.event == UFFD_EVENT_REMAP;
    if (is_ordered && !has_ordered_move_) tracker_.MergeLayers();
  }
  return messages;
}

void AddressSpace::RecordUnorderedDiscard(AddressRange range,
                                          absl::FunctionRef<bool()> may_be_forking) {
  for (const Region& region : tracker_.FindInAllLayers(range)) {
    if (region.kind != Region::Kind::kAnonymous || !HasMissingPages(region)) continue;
    if (!may_be_forking()) return;
    unordered_discards_.push_back(region.range);
  }
}

absl::Status AddressSpace::CheckAmbiguousRegions(const std::vector<Region>& regions) {
  const auto region = std::ranges::find_if(
      regions, [&](const Region& candidate)
                   ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return HasMissingPages(candidate); });
  if (region == regions.end()) return absl::OkStatus();
  is_tracking_lost_ = true;
  return absl::AbortedError(absl::StrFormat(
      "threads remapped address %#x at the same time, before its pages had arrived, and the "
      "kernel did not report in which order",
      region->range.address));
}

// A move or an unmap takes effect before its event. If that was just before a collapse, the huge
// page may cover other bytes of the image file than those that the collapse was meant for.
absl::Status AddressSpace::CheckRacedBlock(const uffd_msg& message) {
  const uint64_t address = raced_block_address_;
  const auto overlaps_block = [&](AddressRange range) {
    return address != 0 && range.address < address + kHugePageSize && address < range.GetEnd();
  };
  const auto& move = message.arg.remap;
  const bool is_affected =
      message.event == UFFD_EVENT_REMAP
          ? overlaps_block({move.from, move.len}) || overlaps_block({move.to, move.len})
          : message.event == UFFD_EVENT_UNMAP && overlaps_block(GetRemovedRange(message));
  if (!is_affected) return absl::OkStatus();
  is_tracking_lost_ = true;
  return absl::AbortedError(absl::StrFormat(
      "a thread remapped address %#x at the instant at which it became a huge page", address));
}

absl::Status AddressSpace::CheckSharedMemoryMove(AddressRange source, uint64_t destination) {
  for (const proto::MemoryExtent& extent : image_.GetLayout().memory_extents()) {
    if (extent.shared_file_offset() == 0 || !CanCollapseFillRegisteredHoles()) continue;
    for (const Region& region : tracker_.FindInAllLayers(source)) {
      const uint64_t page_index = region.first_page - extent.first_page();
      if (page_index >= extent.page_count() || !HasMissingPages(region)) continue;
      const uint64_t address = destination + (region.range.address - source.address);
      const uint64_t file_offset = extent.shared_file_offset() + page_index * kPageSize;
      if ((address - file_offset) % kHugePageSize != 0) continue;
      is_tracking_lost_ = true;
      return absl::AbortedError(absl::StrFormat(
          "mremap moved shared memory to address %#x, where a kernel before Linux 6.4 can replace "
          "its unfetched pages with zeros",
          address));
    }
  }
  return absl::OkStatus();
}

// Returns the regions whose address has become ambiguous.
std::vector<Region> AddressSpace::ApplyEvent(const uffd_msg& message, Messages& messages) {
  switch (message.event) {
    case UFFD_EVENT_FORK:
      ++counters_.tracked_forks;
      messages.children.emplace_back(
          new AddressSpace(UniqueFd(static_cast<int>(message.arg.fork.ufd)), *this));
      break;
    case UFFD_EVENT_REMAP: {
      for (const auto& child : unordered_children_) {
        child->HandleUnorderedMove({message.arg.remap.from, message.arg.remap.len},
                                   message.arg.remap.to);
      }
      const absl::MutexLock lock(&detector_mutex_);
      collapse_detector_.HandleMove({message.arg.remap.to, message.arg.remap.len});
      if (message.arg.remap.to == kConversionAddress) {
        converting_range_ = {message.arg.remap.from, message.arg.remap.len};
      }
      return tracker_.HandleMove({message.arg.remap.from, message.arg.remap.len},
                                 message.arg.remap.to);
    }
    case UFFD_EVENT_UNMAP:
      for (const auto& child : unordered_children_) {
        child->RemoveUnmappedParts(std::array{GetRemovedRange(message)});
      }
      if (GetRemovedRange(message) == converting_range_) converting_range_ = {};
      return tracker_.HandleUnmap(GetRemovedRange(message));
    case UFFD_EVENT_REMOVE: {
      const AddressRange range = GetRemovedRange(message);
      for (const Region& region : tracker_.FindInAllLayers(range)) {
        if (region.kind == Region::Kind::kFile) DiscardFilePages(region);
        if (region.kind == Region::Kind::kAnonymous &&
            host_image_.GetMappedExtents().GetPages().Contains(region.first_page)) {
          const absl::MutexLock lock(&detector_mutex_);
          collapse_detector_.HandleDiscard(region.range, Clock::now());
        }
      }
      return tracker_.HandleDiscard(range);
    }
    default:
      FF_CHECK(!"userfaultfd event that was not enabled");
  }
  return {};
}

// A page that the parent has written becomes blank, unless an original file extent has its bytes. A
// fault on a blank page of a file mapping fails the attempt.
void AddressSpace::DiscardFilePages(const Region& region) {
  installed_pages_.Erase(region.GetPages());
  const auto& runs = image_.GetLayout().written_file_runs();
  auto run = std::partition_point(runs.begin(), runs.end(), [&](const proto::PageRun& other) {
    return other.first_page() + other.page_count() <= region.first_page;
  });
  for (; run != runs.end() && run->first_page() < region.GetPages().GetEnd(); ++run) {
    tracker_.Wipe(region.ClipToPages({run->first_page(), run->page_count()}).range);
  }
  const auto& extents = image_.GetLayout().original_file_extents();
  auto extent = std::partition_point(extents.begin(), extents.end(), [&](const auto& other) {
    return other.written_first_page() + other.page_count() <= region.first_page;
  });
  for (; extent != extents.end() && extent->written_first_page() < region.GetPages().GetEnd();
       ++extent) {
    Region part = region.ClipToPages({extent->written_first_page(), extent->page_count()});
    part.first_page += extent->first_page() - extent->written_first_page();
    tracker_.ReplaceRegions(part);
  }
}

void AddressSpace::HandleUnorderedMove(AddressRange source, uint64_t destination) {
  // After the move, the destination would be registered.
  if (userfaultfd_.ProbePage(destination) == Outcome::kNotRegistered) return;
  const absl::MutexLock lock(&mutex_);
  tracker_.MarkUnknown(source);
  tracker_.MarkUnknown({destination, source.size_bytes});
}

bool AddressSpace::HasMissingPages(const Region& region) const {
  if (!region.HasImagePages()) return false;
  // The bytes of a file mapping are needed again after a discard, and those of the image file
  // whenever the kernel has dropped their page table entries.
  return region.kind == Region::Kind::kFile ||
         host_image_.GetMappedExtents().GetPages().Contains(region.first_page) ||
         installed_pages_.Count(region.GetPages()) < image_.CountDataPages(region.GetPages());
}

absl::StatusOr<bool> AddressSpace::TrySettle() {
  if (const absl::ReaderMutexLock lock(&mutex_);
      tracker_.IsSettled() && raced_block_address_ == 0 && unordered_children_.empty() &&
      unordered_discards_.empty()) {
    return true;
  }
  const absl::MutexLock lock(&mutex_);
  if (userfaultfd_.ProbePage(kProbeAddress) == Outcome::kBusy) return false;
  raced_block_address_ = 0;
  unordered_children_.clear();
  unordered_discards_.clear();
  const std::vector<Region> ambiguous_regions =
      tracker_.Settle([&](uint64_t address) -> std::optional<bool> {
        const Outcome outcome = userfaultfd_.ProbePage(address);
        if (outcome == Outcome::kBusy) return std::nullopt;
        return outcome != Outcome::kNotRegistered;
      });
  FF_RETURN_IF_ERROR(CheckAmbiguousRegions(ambiguous_regions));
  return tracker_.IsSettled();
}

bool AddressSpace::IsSettled() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return CanFill();
}

bool AddressSpace::HasUnorderedMoves() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return tracker_.HasUnsettledMoves() && !has_ordered_move_;
}

bool AddressSpace::HasUnorderedForks() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return !unordered_children_.empty();
}

AddressSpace::FaultResolution AddressSpace::ResolveFault(uint64_t address) {
  const absl::ReaderMutexLock lock(&mutex_);
  if (!CanFill() || address - converting_range_.address < converting_range_.size_bytes) {
    return {Outcome::kBusy};
  }
  const uint64_t block_address = RoundDown(address, kHugePageSize);
  const std::vector<Region> regions =
      tracker_.GetRegions().FindByAddress({block_address, kHugePageSize});
  const auto region = std::ranges::find_if(
      regions, [&](const Region& candidate) { return address < candidate.range.GetEnd(); });

  // Zeros are filled up to the bounds of the block, because a trapped fault costs about 100 us.
  Outcome outcome{};
  if (region == regions.end()) {
    outcome = FillGrowth(MakeRange(address, block_address + kHugePageSize));
  } else if (address < region->range.address) {
    outcome = FillGrowth(MakeRange(address, region->range.address));
  } else if (region->kind == Region::Kind::kUnknown) {
    outcome = Outcome::kUnknownRegion;
  } else if (!region->HasImagePages()) {
    outcome = userfaultfd_.ProbeAnonymousPage(address);
    if (outcome == Outcome::kDone) outcome = Fill(region->range, nullptr);
  } else {
    const PageIndex page = region->ClipToAddresses({address, kPageSize}).first_page;
    if (image_.IsData(page)) return {.needed_page = page};
    outcome = FillZeroRecords(*region);
  }
  if (outcome == Outcome::kDone) ++counters_.zero_faults;
  return {outcome};
}

AddressSpace::Outcome AddressSpace::InstallPages(ConstPageSpan pages) {
  const absl::ReaderMutexLock lock(&mutex_);
  if (!CanFill()) return Outcome::kBusy;
  for (const Region& region : tracker_.GetRegions().FindByPage(pages.GetRange())) {
    const Outcome outcome =
        host_image_.AreInFile(region.GetPages())
            ? FillRegisteredPages(
                  region.range, [&](AddressRange part) { return userfaultfd_.MapImagePages(part); })
            : Fill(region.range, pages.Slice(region.GetPages()).bytes.data());
    if (outcome != Outcome::kDone) return outcome;
    counters_.installed_pages += installed_pages_.Insert(region.GetPages());
  }
  return Outcome::kDone;
}

std::pair<AddressSpace::Outcome, int> AddressSpace::CollapseBlock(PageRange block,
                                                                  const CloneHandle& clone) {
  // At the address of an original file extent, the image file has the written bytes.
  if (const auto& extents = image_.GetLayout().original_file_extents();
      !extents.empty() && block.GetEnd() > extents[0].first_page()) {
    return {Outcome::kNotRegistered, 0};
  }
  uint64_t address = 0;
  {
    const absl::ReaderMutexLock lock(&mutex_);
    if (!CanFill() || raced_block_address_ != 0) return {Outcome::kBusy, 0};
    const std::vector<Region> regions = tracker_.GetRegions().FindByPage(block);
    if (regions.size() != 1 || regions[0].range.size_bytes != kHugePageSize ||
        regions[0].range.address % kHugePageSize != 0) {
      return {Outcome::kNotRegistered, 0};
    }
    address = regions[0].range.address;
    const Outcome outcome = FillZeroRecords(regions[0]);
    if (outcome != Outcome::kDone) return {outcome, 0};
    if (host_image_.GetMappedExtents().GetPages().GetSize() > 0) {
      // Collapsing a mapping of the image file would undo a discard. The lock keeps its event
      // unread, and until then a discard has no effect.
      const int error_number = clone.CollapseBlock(address);
      if (error_number != 0) return {outcome, error_number};
      if (userfaultfd_.ProbePage(address) == Outcome::kBusy && clone.MayMapImageBlock(address)) {
        raced_block_address_ = address;
      }
      return {outcome, 0};
    }
  }
  return {Outcome::kDone, clone.CollapseBlock(address)};
}

absl::Status AddressSpace::DetectForeignCollapse() {
  const absl::ReaderMutexLock lock(&mutex_);
  const absl::MutexLock detector_lock(&detector_mutex_);
  ++counters_.collapse_checks;
  return CanFill() ? collapse_detector_.CheckBlocks(tracker_.GetRegions()) : absl::OkStatus();
}

absl::Status AddressSpace::CheckAllBlocks(HugeMappingCount& count) {
  const absl::ReaderMutexLock lock(&mutex_);
  const absl::MutexLock detector_lock(&detector_mutex_);
  return CanFill() ? collapse_detector_.CheckAllBlocks(tracker_.GetRegions(), count)
                   : absl::OkStatus();
}

bool AddressSpace::ConfirmDiscards() {
  const absl::MutexLock lock(&detector_mutex_);
  return collapse_detector_.ConfirmDiscards(Clock::now());
}

void AddressSpace::ZeroMissingPages(AddressRange range) {
  const absl::ReaderMutexLock lock(&mutex_);
  if (CanFill()) Fill(range, nullptr);
}

void AddressSpace::Wipe(AddressRange range) {
  const absl::MutexLock lock(&mutex_);
  tracker_.Wipe(range);
}

void AddressSpace::RemoveUnmappedParts(std::span<const AddressRange> mappings) {
  std::set<uint64_t> bounds;
  for (const AddressRange mapping : mappings) bounds.insert({mapping.address, mapping.GetEnd()});
  const absl::MutexLock lock(&mutex_);
  // Between two adjacent bounds a region is omitted either entirely or not at all.
  for (uint64_t start = 0; const uint64_t end : bounds) {
    for (const Region& region :
         tracker_.FindInAllLayers(MakeRange(std::exchange(start, end), end))) {
      if (userfaultfd_.ProbePage(region.range.address) == Outcome::kNotRegistered) {
        tracker_.Remove(region.range);
      }
    }
  }
}

std::vector<Region> AddressSpace::FindImageRegions(AddressRange range) const {
  const absl::ReaderMutexLock lock(&mutex_);
  std::vector<Region> regions = tracker_.FindInAllLayers(range);
  std::erase_if(regions, [](const Region& region) { return !region.HasImagePages(); });
  return regions;
}

std::vector<AddressRange> AddressSpace::FindUnknownRanges() const {
  const absl::ReaderMutexLock lock(&mutex_);
  std::vector<AddressRange> ranges;
  for (const Region& region : tracker_.FindInAllLayers({0, UINT64_MAX})) {
    if (region.kind == Region::Kind::kUnknown) ranges.push_back(region.range);
  }
  return ranges;
}

// Fills the pages of `region`, which is at most a block, that are zero by the image's records.
AddressSpace::Outcome AddressSpace::FillZeroRecords(const Region& region) {
  Outcome outcome = Outcome::kDone;
  VisitRuns(
      region.GetPages(), [&](PageIndex page) { return !image_.IsData(page); },
      [&](PageRange run) {
        mutex_.AssertReaderHeld();
        if (outcome != Outcome::kDone) return;
        // MADV_COLLAPSE refuses a registered block that maps the shared zero page.
        const std::byte* source =
            image_.IsInDenseBlock(run.first_page) &&
                    !host_image_.GetMappedExtents().GetPages().Contains(run.first_page)
                ? zero_bytes.data()
                : nullptr;
        outcome = Fill(region.ClipToPages(run).range, source);
      });
  return outcome;
}

// Fills the start of `range`, which is outside every region.
AddressSpace::Outcome AddressSpace::FillGrowth(AddressRange range) {
  if (converting_range_.address > range.address) {
    range.size_bytes = std::min(range.size_bytes, converting_range_.address - range.address);
  }
  const Outcome probe_outcome = userfaultfd_.ProbeAnonymousPage(range.address);
  if (probe_outcome != Outcome::kDone) return probe_outcome;
  const auto [outcome, done_bytes] = userfaultfd_.FillMappingWithZeros(range);
  pending_faults_.Complete({range.address, done_bytes}, Clock::now());
  return outcome;
}

AddressSpace::Outcome AddressSpace::Fill(AddressRange range, const std::byte* source) {
  return FillRegisteredPages(range, [&](AddressRange part) {
    return userfaultfd_.Fill(part,
                             source == nullptr ? nullptr : source + (part.address - range.address));
  });
}

// Skips unregistered pages, which MADV_DONTFORK leaves in a child without an event.
AddressSpace::Outcome AddressSpace::FillRegisteredPages(
    AddressRange range, absl::FunctionRef<Userfaultfd::FillResult(AddressRange)> fill) {
  for (uint64_t offset = 0; offset < range.size_bytes; offset += kPageSize) {
    const AddressRange remainder = MakeRange(range.address + offset, range.GetEnd());
    const auto [outcome, done_bytes] = fill(remainder);
    pending_faults_.Complete({remainder.address, done_bytes}, Clock::now());
    if (outcome != Outcome::kNotRegistered) return outcome;
    offset += done_bytes;
  }
  return Outcome::kDone;
}

}  // namespace flockfork
