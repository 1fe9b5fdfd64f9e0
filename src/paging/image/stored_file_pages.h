#pragma once

#include <absl/functional/function_ref.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <memory>
#include <span>

#include "base/unique_fd.h"
#include "memory/page_set.h"
#include "memory/page_source.h"
#include "paging/page_runs.h"

namespace flockfork {

// The pages of served files that a standby holds outside its memory: in files that it has reopened,
// and in a copy on its disk. Thread-safe.
class StoredFilePages {
 public:
  explicit StoredFilePages(uint64_t image_page_count)
      : pending_pages_(image_page_count), stored_pages_(image_page_count) {}

  // See the methods of Generation.
  void AddReopenedPages(PageRange range, std::shared_ptr<PageSource> source);
  void StartCopy(std::span<const PageRange> ranges, UniqueFd file);

  // Writes those of `pages` that the copy lacks.
  void WritePages(ConstPageSpan pages);
  // Passes the stored pages of `range` that are readable to `consume`.
  void VisitPages(PageRange range, absl::FunctionRef<void(ConstPageSpan)> consume) const;

  // The pages that the copy lacks.
  const PageSet& GetPendingPages() const { return pending_pages_; }
  const PageSet& GetStoredPages() const { return stored_pages_; }

 private:
  struct Source {
    PageRange range;
    std::shared_ptr<PageSource> reopened_file;  // Null for a range of the copy.
  };

  int GetCopyFd() const;
  // `page` must be stored.
  Source FindSource(PageIndex page) const;

  PageSet pending_pages_;
  PageSet stored_pages_;
  std::atomic<bool> has_write_failed_ = false;
  mutable absl::Mutex mutex_;
  // They can overlap. The ranges of the copy come last, because they can be incomplete.
  std::deque<Source> sources_ ABSL_GUARDED_BY(mutex_);
  UniqueFd copy_file_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
