#include "paging/image/received_image.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr Duration kReadRetryInterval = 50ms;

}  // namespace

ReceivedImage::ReceivedImage(ImageCache::OpenedImage opened_image,
                             std::shared_ptr<SharedImage> shared_image, PagerContext& context)
    : image_(std::move(opened_image.image)),
      source_images_(std::move(opened_image.source_images)),
      shared_image_(std::move(shared_image)),
      context_(context) {}

ReceivedImage::~ReceivedImage() {
  SetStandby(false);
  shared_image_.reset();
  context_.cache.CloseImage(*image_);
}

void ReceivedImage::AttachSession(Session& session, std::span<const PageRange> present_ranges) {
  session_ = &session;
  shared_image_->AddListener(*this);
  const PageSet local_pages = shared_image_->GetLocalPages();
  for (const PageRange range : present_ranges) {
    reused_page_count_ += range.page_count;
    PartitionRange(range, local_pages, [&](PageRange run, bool is_local) {
      if (!is_local) session.ForgetPages(run);
    });
  }
}

void ReceivedImage::RequestPage(PageIndex page) {
  requested_pages_.Insert(page);
  session_.load()->RequestPage(page);
  shared_image_->RequestDiskPages({page, 1});
}

void ReceivedImage::RefetchPages(PageRange range) {
  session_.load()->ForgetPages(range);
  // The session has ignored the earlier requests.
  for (const PageIndex page : requested_pages_.ListPages(range, range.page_count)) {
    session_.load()->RequestPage(page);
  }
}

void ReceivedImage::WritePages(PageIndex first_page, std::span<const std::byte> pages,
                               std::span<const PageDigest> digests) {
  const PageRange range{first_page, digests.size()};
  shared_image_->PrepareBlocks(range);
  fetched_page_count_ += image_->WritePages({first_page, pages}, digests);
  stored_file_pages_.WritePages({first_page, pages});
  shared_image_->PublishPages(range);
}

bool ReceivedImage::ReadPresentPage(PageIndex page, std::span<std::byte> destination) {
  bool is_present = false;
  const auto copy_page = [&](ConstPageSpan source) {
    std::ranges::copy(source.bytes, destination.begin());
    is_present = true;
  };
  if (!image_->GetPresentPages().Contains(page)) shared_image_->LoadDiskPages({page, 1});
  image_->VisitPages({page, 1}, copy_page);
  if (!is_present) stored_file_pages_.VisitPages({page, 1}, copy_page);
  return is_present;
}

void ReceivedImage::FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                                  std::span<bool> is_filled) {
  const PageRange range{first_page, digests.size()};
  const PageSet& present_pages = image_->GetPresentPages();
  const auto prepare_blocks = [&](uint64_t page_count) {
    if (page_count > 0) shared_image_->PrepareBlocks({first_page, page_count});
  };
  for (const std::weak_ptr<HostImage>& weak_source_image : source_images_) {
    const std::shared_ptr<HostImage> source_image = weak_source_image.lock();
    if (source_image == nullptr || present_pages.Count(range) == range.page_count) continue;
    reused_page_count_ +=
        source_image->CopyMatchingPages(*image_, first_page, digests, prepare_blocks);
  }
  uint64_t hit_count = 0;
  VisitMemberRuns(range, present_pages, [&](PageRange run) {
    std::ranges::fill(is_filled.subspan(run.first_page - first_page, run.page_count), true);
    hit_count += run.page_count;
  });
  const PageSet& pending_pages = stored_file_pages_.GetPendingPages();
  VisitMemberRuns(range, pending_pages, [&](PageRange run) {
    image_->VisitPages(run, [&](ConstPageSpan pages) { stored_file_pages_.WritePages(pages); });
  });
  // A page that was evicted before it reached the disk must be fetched.
  VisitMemberRuns(range, pending_pages, [&](PageRange run) {
    std::ranges::fill(is_filled.subspan(run.first_page - first_page, run.page_count), false);
  });
  context_.counters.cache_hits += hit_count;
  context_.counters.cache_misses += range.page_count - hit_count;
  shared_image_->PublishPages(range);
}

void ReceivedImage::ForgetEvictedPages(PageRange range) {
  const auto is_evicted = [&](PageIndex page) {
    return shared_image_->WasEvicted(page) && !shared_image_->IsOnDisk(page) &&
           !stored_file_pages_.GetStoredPages().Contains(page);
  };
  VisitRuns(range, is_evicted, [&](PageRange run) {
    PartitionRange(run, image_->GetPresentPages(), [&](PageRange part, bool is_present) {
      if (is_present) return;
      context_.counters.refetched_pages += part.page_count;
      session_.load()->ForgetPages(part);
    });
  });
}

void ReceivedImage::SetStandby(bool is_standby) {
  const absl::MutexLock lock(&standby_mutex_);
  if (std::exchange(is_standby_, is_standby) == is_standby) return;
  shared_image_->ChangeStandbyCount(is_standby ? 1 : -1);
  if (is_standby && session_ != nullptr) ForgetEvictedPages(GetIndex().GetAllPages());
}

bool ReceivedImage::IsStandby() const {
  const absl::MutexLock lock(&standby_mutex_);
  return is_standby_;
}

void ReceivedImage::AddReopenedPages(PageRange range, std::shared_ptr<PageSource> source) {
  stored_file_pages_.AddReopenedPages(range, std::move(source));
  session_.load()->AddReadablePages(range);
}

void ReceivedImage::CopyPagesToFile(std::span<const PageRange> ranges, UniqueFd file) {
  stored_file_pages_.StartCopy(ranges, std::move(file));
  for (const PageRange range : ranges) session_.load()->AddStandbyPages(range);
}

// A handler or a read that is added later finds the pages present.
void ReceivedImage::DeliverPages(PageRange range) {
  const absl::ReaderMutexLock lock(&mutex_);
  for (FaultHandler* handler : handlers_) DeliverToHandler(*handler, range);
  for (BlockingRead* read : reads_) {
    image_->VisitPages(range, [&](ConstPageSpan pages) { read->DeliverPages(pages); });
  }
}

void ReceivedImage::DeliverToHandler(FaultHandler& handler, PageRange range) const {
  PartitionRange(range, GetIndex().GetServedPages(), [&](PageRange part, bool is_served) {
    if (is_served) return;
    image_->VisitMemoryPages(part, [&](ConstPageSpan pages) { handler.DeliverPages(pages); });
  });
}

void ReceivedImage::AddHandler(FaultHandler& handler) {
  const absl::MutexLock lock(&mutex_);
  handlers_.push_back(&handler);
}

void ReceivedImage::RemoveHandler(FaultHandler& handler) {
  const absl::MutexLock lock(&mutex_);
  std::erase(handlers_, &handler);
}

void ReceivedImage::DeliverEarlierPages(FaultHandler& handler,
                                        const std::stop_token& stop_token) const {
  // Pages that arrive from now on are delivered by DeliverPages.
  const PageSet earlier_pages = image_->GetPresentPages();
  const auto deliver_batch = [&](PageRange batch) {
    if (!stop_token.stop_requested()) DeliverToHandler(handler, batch);
  };
  for (const PageRange run : earlier_pages.ListRuns()) {
    PartitionRange(run, handler.GetCloneSpace().GetInstalledPages(),
                   [&](PageRange part, bool is_installed) {
                     if (!is_installed) VisitBatches(part, deliver_batch);
                   });
  }
}

absl::Status ReceivedImage::ReadPages(MutablePageSpan destination,
                                      const std::stop_token& stop_token) {
  const PageRange range = destination.GetRange();
  if (range.GetEnd() > GetIndex().GetAllPages().page_count) {
    return absl::OutOfRangeError(
        absl::StrFormat("pages [%d, %d) exceed the image", range.first_page, range.GetEnd()));
  }
  BlockingRead read(GetIndex(), destination);
  AddRead(read);
  const absl::Cleanup remove_read = [&] { RemoveRead(read); };

  // Intervals are counted instead of elapsed time, so that a pause of this host does not count.
  Duration time_without_progress{};
  absl::Status status;
  for (uint64_t missing_count = UINT64_MAX; status.ok();) {
    RequestMissingPages(range, read, /*is_retry=*/missing_count != UINT64_MAX);
    const uint64_t earlier_count =
        std::exchange(missing_count, read.WaitForPages(kReadRetryInterval));
    if (missing_count == 0) return absl::OkStatus();
    if (stop_token.stop_requested()) {
      return absl::CancelledError("the process that read the file has ended");
    }
    time_without_progress =
        missing_count < earlier_count ? Duration{} : time_without_progress + kReadRetryInterval;
    status = source_timeout_.CheckWaitDuration(time_without_progress, [&] {
      return absl::StrFormat("file pages [%d, %d)", range.first_page, range.GetEnd());
    });
  }
  ++context_.counters.source_timeouts;
  return status;
}

void ReceivedImage::AddRead(BlockingRead& read) {
  const absl::MutexLock lock(&mutex_);
  reads_.push_back(&read);
}

void ReceivedImage::RemoveRead(BlockingRead& read) {
  const absl::MutexLock lock(&mutex_);
  std::erase(reads_, &read);
}

void ReceivedImage::RequestMissingPages(PageRange range, BlockingRead& read, bool is_retry) {
  const auto deliver_pages = [&](ConstPageSpan pages) { read.DeliverPages(pages); };
  const auto is_missing = [&](PageIndex page) { return read.IsMissing(page); };
  image_->VisitPages(range, deliver_pages);
  VisitRuns(range, is_missing,
            [&](PageRange run) { stored_file_pages_.VisitPages(run, deliver_pages); });
  VisitRuns(range, is_missing, [&](PageRange run) {
    ForgetEvictedPages(run);
    RequestPage(run.first_page);
    PrefetchPages(run);
    shared_image_->RequestDiskPages(run);
    // The server ignores a hint for a page that the group has been sent before.
    for (PageIndex page = run.first_page + 1; page < run.GetEnd(); ++page) {
      if (is_retry || shared_image_->WasEvicted(page)) RequestPage(page);
    }
  });
}

}  // namespace flockfork
