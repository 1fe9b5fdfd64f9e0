#pragma once

#include <absl/synchronization/mutex.h>

#include <vector>

#include "base/condition_variable.h"
#include "base/time.h"
#include "paging/image_index.h"
#include "paging/page_runs.h"

namespace flockfork {

// Collects the pages of one PageSource::ReadPages call as they arrive, so that the call does not
// depend on the image keeping them. Thread-safe.
class BlockingRead {
 public:
  // Fills the pages of `destination` that are not data with zeros.
  BlockingRead(const ImageIndex& image, MutablePageSpan destination);

  // Takes those of `pages` that the read needs.
  void DeliverPages(ConstPageSpan pages);

  bool IsMissing(PageIndex page) const;

  // Waits up to `timeout` for all pages, and returns how many are missing.
  uint64_t WaitForPages(Duration timeout);

 private:
  const MutablePageSpan destination_;
  mutable absl::Mutex mutex_;
  ConditionVariable is_complete_;
  std::vector<bool> is_missing_ ABSL_GUARDED_BY(mutex_);
  uint64_t missing_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
