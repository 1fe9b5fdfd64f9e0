#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>

#include "transport/verifying_page_source.h"

namespace flockfork {

// Keeps the first permanent error of a snapshot, which its clones' hosts see only as a timeout.
// Thread-safe.
class MonitoredPageSource final : public VerifyingPageSource {
 public:
  explicit MonitoredPageSource(std::shared_ptr<PageSource> source) : source_(std::move(source)) {}

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    absl::Status status = source_->ReadPages(first_page, destination);
    RecordStatus(status);
    return status;
  }

  absl::StatusOr<Duration> ReadPagesAndDigests(std::span<const PageIndex> pages,
                                               std::span<std::byte> destination,
                                               std::span<PageDigest> digests) override {
    absl::StatusOr<Duration> load_duration =
        flockfork::ReadPagesAndDigests(*source_, pages, destination, digests);
    RecordStatus(load_duration.status());
    return load_duration;
  }

  absl::Status GetDataLoss() const {
    const absl::MutexLock lock(&mutex_);
    return data_loss_;
  }

 private:
  void RecordStatus(const absl::Status& status) {
    if (!absl::IsDataLoss(status)) return;
    const absl::MutexLock lock(&mutex_);
    data_loss_.Update(status);
  }

  const std::shared_ptr<PageSource> source_;
  mutable absl::Mutex mutex_;
  absl::Status data_loss_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
