#include "paging/received_image.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/sleep.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr Duration kReadRetryInterval = 50ms;
constexpr Duration kDeliveryPauseInterval = 250ms;

}  // namespace

ReceivedImage::ReceivedImage(proto::ImageLayout layout, uid_t owner_uid, bool is_standby,
                             PageCache& cache, const PagerOptions& options,
                             PagingCounters& counters)
    : image_(std::move(layout)),
      cache_(cache),
      cache_handle_(
          cache.OpenHandle(options.is_reuse_enabled ? std::optional(owner_uid) : std::nullopt)),
      pinned_pages_(cache.OpenHandle(std::nullopt)),
      options_(options),
      counters_(counters),
      data_bytes_(image_.CountDataPages(image_.GetAllPages()) * kPageSize),
      received_pages_(image_.GetAllPages().page_count),
      skipped_pages_(image_.GetAllPages().page_count),
      is_standby_(is_standby) {}

void ReceivedImage::StorePages(PageIndex first_page, std::span<const std::byte> pages,
                               std::span<const PageDigest> digests) {
  fetched_page_count_ += AcceptPages({first_page, pages}, digests, /*is_cached=*/false);
}

bool ReceivedImage::ReadStoredPage(PageIndex page, std::span<std::byte> destination) {
  const Session* session = session_;
  if (session == nullptr) return false;
  const std::optional<PageDigest> digest = session->GetPageDigest(page);
  if (!digest.has_value()) return false;
  bool is_found = false;
  pinned_pages_->Read({&*digest, 1}, destination, {&is_found, 1});
  if (!is_found) cache_handle_->Read({&*digest, 1}, destination, {&is_found, 1});
  return is_found || ReadFromClone({page, destination});
}

void ReceivedImage::FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                                  std::span<bool> is_filled) {
  for (size_t offset = 0; offset < digests.size(); offset += kBatchPageCount) {
    const auto batch_digests =
        digests.subspan(offset, std::min<size_t>(kBatchPageCount, digests.size() - offset));
    VerifiedBatch batch(first_page + offset, batch_digests);
    counters_.cache_mismatches += batch.FillFromCache(*cache_handle_);
    batch.VisitVerifiedRuns([&](ConstPageSpan pages, std::span<const PageDigest> run_digests) {
      reused_page_count_ += AcceptPages(pages, run_digests, /*is_cached=*/true);
      std::ranges::fill(is_filled.subspan(pages.first_page - first_page, run_digests.size()), true);
    });
  }
  const auto hit_count = static_cast<uint64_t>(std::ranges::count(is_filled, true));
  counters_.cache_hits += hit_count;
  counters_.cache_misses += digests.size() - hit_count;
}

void ReceivedImage::LoadPages(PageRange batch, absl::FunctionRef<void(ConstPageSpan)> consume) {
  LoadVerifiedPages(batch,
                    [&](ConstPageSpan pages, std::span<const PageDigest>) { consume(pages); });
}

void ReceivedImage::AddHandler(FaultHandler& handler) {
  const absl::MutexLock lock(&mutex_);
  handlers_.push_back(&handler);
  is_first_clone_expected_ = false;
}

void ReceivedImage::RemoveHandler(FaultHandler& handler) {
  const absl::MutexLock lock(&mutex_);
  std::erase(handlers_, &handler);
  if (handlers_.empty()) ++removed_handler_count_;
}

void ReceivedImage::DeliverEarlierPages(FaultHandler& handler, const std::stop_token& stop_token) {
  const PageSet& installed_pages = handler.GetCloneSpace().GetInstalledPages();
  VisitReceivedBatches(
      stop_token,
      [&](PageIndex page) { return !image_.IsFilePage(page) && !installed_pages.Contains(page); },
      [&](ConstPageSpan pages, std::span<const PageDigest>) { handler.DeliverPages(pages); });
  const absl::MutexLock lock(&mutex_);
  UnpinIfUnneeded();
}

void ReceivedImage::CacheSkippedPages(const std::stop_token& stop_token) {
  const auto count_arrivals = [&] { return fetched_page_count_ + reused_page_count_; };
  const auto cache_run = [&](PageRange run) {
    skipped_pages_.Erase(run);
    const std::vector<PageDigest> digests = GetDigests(run);
    VerifiedBatch batch(run.first_page, digests);
    FillFromClones(batch);
    batch.VisitVerifiedRuns([&](ConstPageSpan pages, std::span<const PageDigest> run_digests) {
      CachePages(pages, run_digests);
      counters_.late_cached_pages += run_digests.size();
    });
  };
  // A trickle of faults or of file pages does not count as delivery.
  uint64_t arrival_limit = 0;
  uint64_t completed_arrival_count = 0;
  while (SleepUnlessStopped(kDeliveryPauseInterval, stop_token)) {
    const uint64_t arrival_count = count_arrivals();
    if (arrival_count >= std::exchange(arrival_limit, arrival_count + kPagesPerHugePage) ||
        arrival_count == completed_arrival_count) {
      continue;
    }
    VisitBatches(image_.GetAllPages(), [&](PageRange batch) {
      if (skipped_pages_.Count(batch) == 0 || stop_token.stop_requested() ||
          count_arrivals() >= arrival_limit) {
        return;
      }
      VisitRuns(
          batch, [&](PageIndex page) { return skipped_pages_.Contains(page); }, cache_run);
    });
    if (count_arrivals() == arrival_count) completed_arrival_count = arrival_count;
  }
}

bool ReceivedImage::SetStandby(bool is_standby) {
  const absl::MutexLock lock(&mutex_);
  if (std::exchange(is_standby_, is_standby) == is_standby) return false;
  UnpinIfUnneeded();
  return true;
}

bool ReceivedImage::IsStandby() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return is_standby_;
}

void ReceivedImage::PinEarlierPages(const std::stop_token& stop_token) {
  VisitReceivedBatches(
      stop_token, [&](PageIndex page) { return !image_.IsExcludedFromStandby(page); },
      [&](ConstPageSpan pages, std::span<const PageDigest> digests) {
        const absl::ReaderMutexLock lock(&mutex_);
        PinPages(pages, digests);
      });
}

absl::Status ReceivedImage::ReadPages(MutablePageSpan destination) {
  const PageRange range = destination.GetRange();
  if (range.GetEnd() > image_.GetAllPages().page_count) {
    return absl::OutOfRangeError(
        absl::StrFormat("pages [%d, %d) exceed the image", range.first_page, range.GetEnd()));
  }
  BlockingRead read(image_, destination);
  const uint64_t initial_removal_count = removed_handler_count_;
  AddRead(read);
  const absl::Cleanup remove_read = [&] { RemoveRead(read); };

  // Intervals are counted instead of elapsed time, so that a pause of this host does not count.
  Duration time_without_progress{};
  for (uint64_t missing_count = UINT64_MAX; time_without_progress < options_.source_timeout;) {
    RequestMissingPages(range, read);
    const uint64_t earlier_count =
        std::exchange(missing_count, read.WaitForPages(kReadRetryInterval));
    if (missing_count == 0) return absl::OkStatus();
    if (removed_handler_count_ != initial_removal_count) {
      return absl::CancelledError("the clone that read the file has ended");
    }
    time_without_progress =
        missing_count < earlier_count ? Duration{} : time_without_progress + kReadRetryInterval;
  }
  ++counters_.source_timeouts;
  return absl::UnavailableError(absl::StrFormat(
      "page source lost: file pages [%d, %d) did not arrive within %d ms", range.first_page,
      range.GetEnd(), ToMicroseconds(options_.source_timeout) / 1000));
}

uint64_t ReceivedImage::AcceptPages(ConstPageSpan pages, std::span<const PageDigest> digests,
                                    bool is_cached) {
  const absl::ReaderMutexLock lock(&mutex_);
  for (FaultHandler* handler : handlers_) handler->DeliverPages(pages);
  for (BlockingRead* read : reads_) read->DeliverPages(pages);
  PinPages(pages, digests);
  if (!is_cached && (image_.IsFilePage(pages.first_page) || ShouldCacheNow())) {
    CachePages(pages, digests);
  } else if (!is_cached && options_.is_reuse_enabled) {
    skipped_pages_.Insert(pages.GetRange());
  }
  return received_pages_.Insert(pages.GetRange());
}

void ReceivedImage::PinPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  VisitRuns(
      pages.GetRange(), [&](PageIndex page) { return ShouldPin(page); },
      [&](PageRange run) {
        // Without its copy, a standby would claim pages that it cannot serve.
        FF_CHECK(pinned_pages_->Insert(
            pages.Slice(run).bytes,
            digests.subspan(run.first_page - pages.first_page, run.page_count),
            PageCache::Retention::kPinned));
      });
}

bool ReceivedImage::ShouldCacheNow() {
  if (!options_.is_reuse_enabled) return false;
  const bool has_idle_cpu = idle_cpu_meter_.GetIdleCoreCount() >= options_.min_idle_core_count;
  return has_idle_cpu || GetFetchedBytes() < options_.eager_cache_bytes;
}

void ReceivedImage::CachePages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  // When a mostly cached image exceeds the limit, each page added would evict one that this
  // generation is about to use.
  const bool may_evict =
      reused_page_count_ <= fetched_page_count_ || data_bytes_ <= cache_.GetLimit();
  cache_handle_->Insert(
      pages.bytes, digests,
      may_evict ? PageCache::Retention::kEvictOthers : PageCache::Retention::kIfSpace);
}

bool ReceivedImage::ShouldPin(PageIndex page) const {
  if (image_.IsFilePage(page)) return is_standby_ && !image_.IsExcludedFromStandby(page);
  return is_standby_ || is_first_clone_expected_;
}

void ReceivedImage::UnpinIfUnneeded() {
  if (!is_standby_ && !is_first_clone_expected_) pinned_pages_->Clear();
}

void ReceivedImage::LoadVerifiedPages(PageRange range, VerifiedPageConsumer consume) {
  const std::vector<PageDigest> digests = GetDigests(range);
  VerifiedBatch batch(range.first_page, digests);
  for (PageCache::Handle* handle : {pinned_pages_.get(), cache_handle_.get()}) {
    counters_.cache_mismatches += batch.FillFromCache(*handle);
  }
  FillFromClones(batch);
  batch.VisitVerifiedRuns(consume);
  VisitRuns(
      range, [&](PageIndex page) { return !batch.IsVerified(page); },
      [&](PageRange run) {
        counters_.refetched_pages += run.page_count;
        session_.load()->ForgetPages(run);
      });
}

std::vector<PageDigest> ReceivedImage::GetDigests(PageRange range) const {
  std::vector<PageDigest> digests;
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    // No page matches the all-zero digest.
    digests.push_back(session_.load()->GetPageDigest(page).value_or(PageDigest{}));
  }
  return digests;
}

void ReceivedImage::FillFromClones(VerifiedBatch& batch) const {
  batch.Fill([&](MutablePageSpan pages, std::span<const PageDigest>, std::span<bool> is_found) {
    const bool has_all_pages = ReadFromClone(pages);
    for (size_t index = 0; index < is_found.size(); ++index) {
      is_found[index] = has_all_pages || ReadFromClone(pages.Slice({pages.first_page + index, 1}));
    }
  });
}

bool ReceivedImage::ReadFromClone(MutablePageSpan destination) const {
  const absl::ReaderMutexLock lock(&mutex_);
  return std::ranges::any_of(handlers_, [&](const FaultHandler* handler) {
    return handler->ReadInstalledPages(destination);
  });
}

void ReceivedImage::VisitReceivedBatches(const std::stop_token& stop_token,
                                         absl::FunctionRef<bool(PageIndex)> is_needed,
                                         VerifiedPageConsumer consume) {
  // Pages that arrive from now on are delivered by AcceptPages.
  const PageSet earlier_pages = received_pages_;
  VisitBatches(image_.GetAllPages(), [&](PageRange batch) {
    if (stop_token.stop_requested() || earlier_pages.Count(batch) == 0) return;
    VisitRuns(
        batch, [&](PageIndex page) { return earlier_pages.Contains(page) && is_needed(page); },
        [&](PageRange run) { LoadVerifiedPages(run, consume); });
  });
}

void ReceivedImage::AddRead(BlockingRead& read) {
  const absl::MutexLock lock(&mutex_);
  reads_.push_back(&read);
}

void ReceivedImage::RemoveRead(BlockingRead& read) {
  const absl::MutexLock lock(&mutex_);
  std::erase(reads_, &read);
}

void ReceivedImage::RequestMissingPages(PageRange range, BlockingRead& read) {
  VisitBatches(range, [&](PageRange batch) {
    VisitRuns(
        batch, [&](PageIndex page) { return HasReceived(page) && read.IsMissing(page); },
        [&](PageRange run) {
          LoadPages(run, [&](ConstPageSpan pages) { read.DeliverPages(pages); });
        });
  });
  VisitRuns(
      range, [&](PageIndex page) { return read.IsMissing(page); },
      [&](PageRange run) {
        RequestPage(run.first_page);
        PrefetchPages(run);
      });
}

}  // namespace flockfork
