#include "paging/testing/fake_transport.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/status.h"
#include "paging/page_runs.h"

namespace flockfork {

FakeSession::FakeSession(SessionConfig config, std::shared_ptr<PageSource> source)
    : config_(std::move(config)), source_(std::move(source)), pages_(config_.image.page_count) {
  for (const PageRange range : config_.image.data_ranges) {
    std::ranges::fill(std::span(pages_).subspan(range.first_page, range.page_count),
                      Page{.is_missing = true, .is_data = true});
  }
  for (const PageRange range : config_.present_ranges) {
    for (Page& page : std::span(pages_).subspan(range.first_page, range.page_count)) {
      page.is_missing = false;
    }
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { AnswerRequests(stop_token); });
}

void FakeSession::SendPages(PageRange range) {
  const auto is_missing = [&](PageIndex page) {
    const absl::MutexLock lock(&mutex_);
    return pages_[page].is_missing;
  };
  VisitBatches(range, [&](PageRange batch) {
    VisitRuns(batch, is_missing, [&](PageRange run) { SendRun(run); });
  });
}

void FakeSession::SetPaused(bool is_paused) {
  const absl::MutexLock lock(&mutex_);
  is_paused_ = is_paused;
  has_requests_.NotifyOne();
}

bool FakeSession::IsRequested(PageIndex page) const {
  const absl::MutexLock lock(&mutex_);
  return requests_.contains(page);
}

bool FakeSession::WasSent(PageIndex page) const {
  const absl::MutexLock lock(&mutex_);
  return pages_[page].was_sent;
}

uint64_t FakeSession::GetSentPageCount() const {
  const absl::MutexLock lock(&mutex_);
  return sent_page_count_;
}

void FakeSession::PrefetchPages(PageRange range) {
  const absl::MutexLock lock(&mutex_);
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    if (pages_[page].is_missing) requests_.insert(page);
  }
  has_requests_.NotifyOne();
}

void FakeSession::ForgetPages(PageRange range) {
  const absl::MutexLock lock(&mutex_);
  for (Page& page : std::span(pages_).subspan(range.first_page, range.page_count)) {
    page.is_missing = page.is_data;
  }
}

bool FakeSession::IsComplete() const {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::none_of(pages_, &Page::is_missing);
}

void FakeSession::AnswerRequests(const std::stop_token& stop_token) {
  const absl::MutexLock lock(&mutex_);
  while (has_requests_.WaitUntil(
      mutex_, TimePoint::max(), stop_token,
      [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !is_paused_ && !requests_.empty(); })) {
    const PageIndex page = requests_.extract(requests_.begin()).value();
    mutex_.Unlock();
    SendPages({page, 1});
    mutex_.Lock();
  }
}

void FakeSession::SendRun(PageRange run) {
  std::vector<std::byte> bytes(run.page_count * kPageSize);
  FF_CHECK(source_->ReadPages(run.first_page, bytes).ok());
  std::vector<PageDigest> digests(run.page_count);
  ComputePageDigests(bytes, digests);

  std::array<bool, kBatchPageCount> is_filled{};
  if (config_.has_cached_pages) {
    config_.sink->FillFromCache(run.first_page, digests,
                                std::span(is_filled).first(digests.size()));
  }
  VisitRuns(
      {0, run.page_count}, [&](size_t offset) { return !is_filled[offset]; },
      [&](PageRange part) {
        config_.sink->WritePages(run.first_page + part.first_page,
                                 ConstPageSpan{0, bytes}.Slice(part).bytes,
                                 std::span(digests).subspan(part.first_page, part.page_count));
      });

  const absl::MutexLock lock(&mutex_);
  for (size_t offset = 0; offset < run.page_count; ++offset) {
    Page& page = pages_[run.first_page + offset];
    page.is_missing = false;
    page.was_sent |= !is_filled[offset];
    sent_page_count_ += is_filled[offset] ? 0 : 1;
  }
}

}  // namespace flockfork
