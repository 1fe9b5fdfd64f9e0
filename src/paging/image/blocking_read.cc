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
  const std::lock_guard lock(mutex_);
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    if (!is_missing_[page - destination_.first_page]) continue;
    std::ranges::copy(pages.Slice({page, 1}).bytes, destination_.Slice({page, 1}).bytes.begin());
    is_missing_[page - destination_.first_page] = false;
    if (--missing_count_ == 0) is_complete_.notify_all();
  }
}

bool BlockingRead::IsMissing(PageIndex page) const {
  const std::lock_guard lock(mutex_);
  return is_missing_[page - destination_.first_page];
}

uint64_t BlockingRead::WaitForPages(Duration timeout) {
  std::unique_lock lock(mutex_);
  is_complete_.wait_for(lock, timeout, [&] { return missing_count_ == 0; });
  return missing_count_;
}

}  // namespace flockfork
