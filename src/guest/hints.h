#pragma once

#include <span>

#include "base/page.h"
#include "guest/malloc_ptr.h"

namespace flockfork::guest {

// Zeroes writable pages of a clone's paged shared memory, which is sealed against MADV_REMOVE.
void ZeroSealedPages(AddressRange pages);

// The ranges of ff_mark_scratch and ff_prefetch_memory that one ff_fork call consumes.
class ForkHints {
 public:
  // Takes every hint recorded since the previous call. Returns 0 or -ENOMEM.
  int TakePending();

  std::span<const AddressRange> GetScratchRanges() const { return scratch_ranges_.GetSpan(); }
  std::span<const AddressRange> GetPrefetchRanges() const { return prefetch_ranges_.GetSpan(); }

 private:
  class RangeArray {
   public:
    // Returns false if memory is exhausted. Ignores an empty range.
    bool Append(AddressRange range);
    std::span<const AddressRange> GetSpan() const { return {ranges_.get(), range_count_}; }

   private:
    MallocPtr<AddressRange> ranges_;
    size_t range_count_ = 0;
  };

  RangeArray scratch_ranges_;
  RangeArray prefetch_ranges_;
};

}  // namespace flockfork::guest
