#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>

#include "memory/page_source.h"

namespace flockfork {

// Keeps the first permanent error of a snapshot, which its clones' hosts see only as a timeout.
// Thread-safe.
class MonitoredPageSource final : public PageSource {
 public:
  explicit MonitoredPageSource(std::shared_ptr<PageSource> source) : source_(std::move(source)) {}

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    absl::Status status = source_->ReadPages(first_page, destination);
    if (absl::IsDataLoss(status)) {
      const absl::MutexLock lock(&mutex_);
      data_loss_.Update(status);
    }
    return status;
  }

  absl::Status GetDataLoss() const {
    const absl::MutexLock lock(&mutex_);
    return data_loss_;
  }

 private:
  const std::shared_ptr<PageSource> source_;
  mutable absl::Mutex mutex_;
  absl::Status data_loss_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
