#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "memory/page_set.h"
#include "paging/cache/host_image.h"
#include "paging/counters.h"
#include "paging/fault/clone_handle.h"
#include "paging/fault/collapse_detector.h"
#include "paging/fault/mapping_tracker.h"
#include "paging/fault/pending_faults.h"
#include "paging/fault/userfaultfd.h"
#include "paging/page_runs.h"

namespace flockfork {

// The memory of one process: a clone or one of its fork(2) descendants. Thread-safe.
//
// A late page never undoes a write, because UFFDIO_COPY skips resident pages. It never undoes a
// discard or lands at a stale address either: the kernel refuses to fill pages until the event has
// been read, and reading and applying events excludes looking up an address and filling it.
class AddressSpace {
 public:
  using Outcome = Userfaultfd::Outcome;

  struct Messages {
    std::vector<uint64_t> fault_addresses;  // Already added to GetPendingFaults().
    std::vector<std::shared_ptr<AddressSpace>> children;
    // If not OK, the process must be killed.
    absl::Status tracking_status;
  };

  struct FaultResolution {
    Outcome outcome = Outcome::kDone;
    std::optional<PageIndex> needed_page;  // The caller must install it.
  };

  // `populated_ranges` is as in CloneUserfaultfds.
  AddressSpace(UniqueFd userfaultfd, const HostImage& image,
               std::span<const AddressRange> populated_ranges, PagingCounters& counters);

  // Reads and applies a batch of messages. The events of a single thread are never ambiguous.
  // `may_be_forking` returns false if no fork(2) has copied the address space and not yet returned.
  absl::StatusOr<Messages> ReadMessages(absl::FunctionRef<bool()> has_one_thread,
                                        absl::FunctionRef<ShrinkingMoves()> list_shrinking_moves,
                                        absl::FunctionRef<bool()> may_be_forking);

  // Returns false while moves await reconciliation, which needs a moment without outstanding
  // events. Until then the other methods return kBusy. After an error the process must be killed.
  absl::StatusOr<bool> TrySettle();
  // Whether all regions are known to be at their addresses.
  bool IsSettled() const;
  // Whether moves await reconciliation whose order among the other events is unknown.
  bool HasUnorderedMoves() const;
  // Whether an event can still arrive that took effect before a reported fork(2). The child must
  // not run until TrySettle has ruled that out.
  bool HasUnorderedForks() const;

  // Answers a fault on a zero page, or returns the image page that belongs at `address`.
  FaultResolution ResolveFault(uint64_t address);

  // Installs those of `pages` that still have an address and are not resident. Pages that are in
  // the image file are mapped instead of copied.
  Outcome InstallPages(ConstPageSpan pages);

  // If the complete, copied 2 MiB `block` is contiguous at an aligned address, applies
  // MADV_COLLAPSE to it and also returns 0 or the errno value. Otherwise the outcome is
  // kNotRegistered. `clone` must be the process of this address space.
  std::pair<Outcome, int> CollapseBlock(PageRange block, const CloneHandle& clone);

  // See CollapseDetector.
  absl::Status DetectForeignCollapse();
  absl::Status CheckAllBlocks(HugeMappingCount& count);
  bool ConfirmDiscards();

  // Fills the missing pages of `range` with zeros, unless an event is outstanding.
  void ZeroMissingPages(AddressRange range);

  void Wipe(AddressRange range);

  // Forgets the regions that fork(2) has omitted from this child, which has not run yet.
  // `mappings` must include the parent's MADV_DONTFORK mappings. Others do no harm.
  void RemoveUnmappedParts(std::span<const AddressRange> mappings);

  // Returns the regions with image pages in `range`, in no particular order.
  std::vector<Region> FindImageRegions(AddressRange range) const;
  // Returns the ranges of Region::Kind::kUnknown.
  std::vector<AddressRange> FindUnknownRanges() const;

  const Userfaultfd& GetUserfaultfd() const { return userfaultfd_; }
  PendingFaults& GetPendingFaults() { return pending_faults_; }

  // The pages that have been installed at some time. They may have been modified or discarded,
  // and the kernel can unmap a page of the image file at any time.
  const PageSet& GetInstalledPages() const { return installed_pages_; }

  // The first pages of the 2 MiB blocks in which the process has waited for a page.
  PageSet& GetFaultedBlocks() { return faulted_blocks_; }

 private:
  AddressSpace(UniqueFd userfaultfd, const AddressSpace& parent);

  bool CanFill() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return tracker_.IsSettled() && !is_tracking_lost_;
  }
  std::vector<Region> ApplyEvent(const uffd_msg& message, Messages& messages)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DiscardFilePages(const Region& region) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordUnorderedDiscard(AddressRange range, absl::FunctionRef<bool()> may_be_forking)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // For a child that has not run: its parent has reported a move that may precede the fork(2).
  void HandleUnorderedMove(AddressRange source, uint64_t destination);
  absl::Status CheckSharedMemoryMove(AddressRange source, uint64_t destination)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status CheckAmbiguousRegions(const std::vector<Region>& regions)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status CheckRacedBlock(const uffd_msg& message) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasMissingPages(const Region& region) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  Outcome FillZeroRecords(const Region& region) ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  Outcome FillGrowth(AddressRange range) ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  Outcome Fill(AddressRange range, const std::byte* source) ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  Outcome FillRegisteredPages(AddressRange range,
                              absl::FunctionRef<Userfaultfd::FillResult(AddressRange)> fill)
      ABSL_SHARED_LOCKS_REQUIRED(mutex_);

  const HostImage& host_image_;
  const ImageIndex& image_;
  PagingCounters& counters_;
  const Userfaultfd userfaultfd_;
  mutable absl::Mutex mutex_;
  absl::Mutex detector_mutex_ ABSL_ACQUIRED_AFTER(mutex_);
  MappingTracker tracker_ ABSL_GUARDED_BY(mutex_);
  CollapseDetector collapse_detector_ ABSL_GUARDED_BY(detector_mutex_){host_image_, userfaultfd_};
  // The only unsettled event is a single thread's move, whose size its next event can correct.
  bool has_ordered_move_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::shared_ptr<AddressSpace>> unordered_children_ ABSL_GUARDED_BY(mutex_);
  // Discards of missing pages that were reported during a fork(2), and may follow its copy.
  std::vector<AddressRange> unordered_discards_ ABSL_GUARDED_BY(mutex_);
  bool is_tracking_lost_ ABSL_GUARDED_BY(mutex_) = false;
  AddressRange converting_range_ ABSL_GUARDED_BY(mutex_);  // See kConversionAddress.
  // The address of a block that was collapsed while an event was outstanding, or 0.
  std::atomic<uint64_t> raced_block_address_ = 0;
  PageSet installed_pages_;
  PageSet faulted_blocks_;
  PendingFaults pending_faults_;
};

}  // namespace flockfork
