#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/anonymous_mapping.h"
#include "base/sparse_array.h"
#include "base/unique_fd.h"
#include "paging/image/image_index.h"
#include "paging/page_runs.h"
#include "paging/pager_context.h"

namespace flockfork {

// Unmodified pages of one image that are kept until the object is destroyed, in memory or in an
// unnamed file. They are stored in order of arrival, so a sparse set takes no extra space.
// Thread-safe.
class SavedPages {
 public:
  static absl::StatusOr<std::unique_ptr<SavedPages>> CreateInMemory(const ImageIndex& image,
                                                                    PageSize page_size,
                                                                    PagerContext& context);

  // Allocates space for all data pages of `image` in `directory`. Returns ResourceExhausted if that
  // would leave less than `min_free_bytes`.
  static absl::StatusOr<std::unique_ptr<SavedPages>> CreateOnDisk(
      const ImageIndex& image, const std::filesystem::path& directory, uint64_t min_free_bytes);

  ~SavedPages();

  // Stores those of `pages`, which are data pages, that are new.
  absl::Status Insert(ConstPageSpan pages);

  // Copies `page` to `destination`, or returns false if it is not stored.
  bool ReadPage(PageIndex page, std::span<std::byte> destination) const;

  // Applies SpliceOwnPages to the data pages of `range`. NotFound: one of them is not in memory.
  absl::StatusOr<UniqueFd> SpliceDataPages(PageRange range) const;

  bool IsOnDisk() const { return file_.IsValid(); }

 private:
  explicit SavedPages(const ImageIndex& image)
      : image_(image),
        claimed_pages_(image.GetAllPages().page_count),
        slots_(image.GetAllPages().page_count) {}

  absl::Status AppendRun(ConstPageSpan run);
  PageRange TakeExtent();
  absl::Status WriteSlots(uint64_t first_slot, ConstPageSpan pages);
  std::optional<uint64_t> FindOffset(PageIndex page) const;

  const ImageIndex& image_;
  AnonymousMapping memory_;
  PageSize page_size_ = PageSize::kSmall;
  PagerContext* context_ = nullptr;  // Set if the pages are in memory.
  UniqueFd file_;
  PageSet claimed_pages_;
  std::atomic<uint64_t> used_slot_count_ = 0;
  // Each writer appends to an extent of slots of its own, so that their page faults run in
  // parallel.
  absl::Mutex extent_mutex_;
  std::vector<PageRange> open_extents_ ABSL_GUARDED_BY(extent_mutex_);  // Their unused slots.
  uint64_t extent_count_ ABSL_GUARDED_BY(extent_mutex_) = 0;
  // For each page, its slot plus one once its bytes are there. Accessed atomically.
  SparseArray<uint32_t> slots_;
};

}  // namespace flockfork
