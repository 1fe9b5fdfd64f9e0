#include "paging/image/blocking_read.h"

#include <algorithm>

namespace flockfork {

BlockingRead::BlockingRead(const ImageIndex& image, MutablePageSpan destination)
    : destination_(destination) {
  const PageRange range = destination.GetRange();
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    is_missing_.push_back(image.IsData(page));
    if (!image.IsData(page)) std::ranges::fill(destination.Slice({page, 1}).bytes, std::byte{0});
  }
  missing_count_ = image.CountDataPages(range);
}

void BlockingRead::DeliverPages(ConstPageSpan pages) {
  const PageRange range = IntersectRanges(pages.GetRange(), destination_.GetRange());
  const absl::MutexLock lock(&mutex_);
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    if (!is_missing_[page - destination_.first_page]) continue;
    std::ranges::copy(pages.Slice({page, 1}).bytes, destination_.Slice({page, 1}).bytes.begin());
    is_missing_[page - destination_.first_page] = false;
    if (--missing_count_ == 0) is_complete_.NotifyAll();
  }
}

bool BlockingRead::IsMissing(PageIndex page) const {
  const absl::MutexLock lock(&mutex_);
  return is_missing_[page - destination_.first_page];
}

uint64_t BlockingRead::WaitForPages(Duration timeout) {
  const absl::MutexLock lock(&mutex_);
  is_complete_.WaitUntil(mutex_, Clock::now() + timeout,
                         [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return missing_count_ == 0; });
  return missing_count_;
}

}  // namespace flockfork
