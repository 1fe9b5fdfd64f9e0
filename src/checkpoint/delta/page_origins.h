#pragma once

#include <memory>
#include <span>
#include <vector>

#include "checkpoint/frozen_image.h"
#include "checkpoint/memory/mapping_capture.h"
#include "checkpoint/memory/page_map.h"
#include "memory/equal_runs.h"

namespace flockfork {

// Which pages of an image are anonymous memory of its snapshot process, and which are bytes of a
// file. Zero runs and pages that were copied during the pause have no origin. Keeps the snapshot
// process alive, so it can outlive the Snapshot as the base of a later one. Thread-safe.
class PageOrigins {
 public:
  // `image` is complete. Call process->CheckAlive afterwards.
  static absl::StatusOr<std::shared_ptr<const PageOrigins>> Describe(
      std::shared_ptr<SnapshotProcess> process, std::span<const GuestMapping> mappings,
      const RangeSet& zero_ranges, const FrozenImage& image);

  // Returns pages that are provably equal to pages of `base`. Omits the resident anonymous pages
  // that it has not compared by `deadline`.
  EqualRuns FindEqualRuns(const PageOrigins& base, TimePoint deadline = TimePoint::max()) const;

  bool HasSnapshotExited() const { return process_->HasExited(); }

  // Declares that no page will be read any more. See SnapshotProcess::MakeIdle.
  void ReleaseImage() const { process_->MakeIdle(released_ranges_); }

 private:
  struct MemoryOrigin {
    AddressRange range;
    PageIndex first_page = 0;
    std::shared_ptr<const FileVersion> file;  // Null for anonymous memory.
    uint64_t file_start_address = 0;          // The address of file offset 0, modulo 2^64.

    PageIndex GetPage(uint64_t address) const {
      return first_page + (address - range.address) / kPageSize;
    }
  };

  PageOrigins(std::shared_ptr<SnapshotProcess> process, PageMap page_map)
      : process_(std::move(process)), page_map_(std::move(page_map)) {}

  absl::Status AddMemory(const GuestMapping& mapping, const MemoryOrigin& extent,
                         const RangeSet& zero_ranges);
  // Calls `visit(origin, base_origin, range)` for each range that has an origin in both images.
  void ForEachOverlap(const PageOrigins& base, auto visit) const;

  const std::shared_ptr<SnapshotProcess> process_;
  const PageMap page_map_;
  std::vector<ServedFile> served_files_;
  std::vector<MemoryOrigin> memory_;  // Sorted.
  std::vector<AddressRange> released_ranges_;
};

}  // namespace flockfork
