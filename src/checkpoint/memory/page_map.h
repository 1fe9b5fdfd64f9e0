#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "base/page.h"
#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// The description of one page in proc_pid_pagemap(5).
class PageMapEntry {
 public:
  bool IsPresent() const { return (bits_ & kPresentBit) != 0; }
  bool IsSwapped() const { return (bits_ & kSwappedBit) != 0; }
  // A page of a file or of shared memory.
  bool IsFilePage() const { return (bits_ & kFileBit) != 0; }
  // No other process maps the page.
  bool IsExclusive() const { return (bits_ & kExclusiveBit) != 0; }
  // Returns the page frame number, or the swap offset and type. It is 0 without CAP_SYS_ADMIN.
  uint64_t GetFrame() const { return bits_ & kFrameMask; }
  bool HasSameLocation(PageMapEntry other) const {
    return ((bits_ ^ other.bits_) & (kPresentBit | kSwappedBit | kFileBit | kFrameMask)) == 0;
  }

 private:
  static constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  static constexpr uint64_t kSwappedBit = uint64_t{1} << 62;
  static constexpr uint64_t kFileBit = uint64_t{1} << 61;
  static constexpr uint64_t kExclusiveBit = uint64_t{1} << 56;
  static constexpr uint64_t kFrameMask = (uint64_t{1} << 55) - 1;

  uint64_t bits_;
};

enum class PageFilter { kAll, kAnonymous };

// The page tables of a process. It is bound to the address space that the process had at Open, so
// ReadEntries fails after an exit or an execve(2), even if the PID is reused. Thread-safe.
class PageMap {
 public:
  static absl::StatusOr<PageMap> Open(pid_t pid);

  // Returns the pages that are present or swapped out. Uses the PAGEMAP_SCAN ioctl, or
  // ReadPopulatedRanges before Linux 6.7.
  absl::StatusOr<std::vector<AddressRange>> FindPopulatedRanges(
      AddressRange range, PageFilter filter = PageFilter::kAll) const;
  // Reads eight bytes for each page of `range`, populated or not.
  absl::StatusOr<std::vector<AddressRange>> ReadPopulatedRanges(
      AddressRange range, PageFilter filter = PageFilter::kAll) const;

  // Returns the pages with MADV_GUARD_INSTALL. Kernels before Linux 6.15 report none.
  absl::StatusOr<std::vector<AddressRange>> FindGuardRanges() const;

  // Reads the entries of the pages from `address` on.
  absl::Status ReadEntries(uint64_t address, std::span<PageMapEntry> entries) const;

 private:
  explicit PageMap(UniqueFd file) : file_(std::move(file)) {}

  UniqueFd file_;
};

// Appends `range` to `ranges`, or extends their last element if that ends where `range` starts.
inline void AppendRange(std::vector<AddressRange>& ranges, AddressRange range) {
  if (!ranges.empty() && ranges.back().GetEnd() == range.address) {
    ranges.back().size_bytes += range.size_bytes;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace flockfork
