#include "paging/image/stored_file_pages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/file_io.h"

namespace flockfork {

void StoredFilePages::AddReopenedPages(PageRange range, std::shared_ptr<PageSource> source) {
  const absl::MutexLock lock(&mutex_);
  sources_.push_front({range, std::move(source)});
  stored_pages_.Insert(range);
}

void StoredFilePages::StartCopy(std::span<const PageRange> ranges, UniqueFd file) {
  const absl::MutexLock lock(&mutex_);
  FF_CHECK(!copy_file_.IsValid());
  copy_file_ = std::move(file);
  for (const PageRange range : ranges) {
    sources_.push_back({range, nullptr});
    pending_pages_.Insert(range);
  }
}

void StoredFilePages::WritePages(ConstPageSpan pages) {
  VisitMemberRuns(pages.GetRange(), pending_pages_, [&](PageRange run) {
    const absl::Status status =
        WriteFullyAt(GetCopyFd(), run.first_page * kPageSize, pages.Slice(run).bytes);
    if (status.ok()) {
      stored_pages_.Insert(run);
      pending_pages_.Erase(run);
    } else if (!has_write_failed_.exchange(true)) {
      spdlog::warn("cannot write the standby's copy of a served file: {}", status.ToString());
    }
  });
}

void StoredFilePages::VisitPages(PageRange range,
                                 absl::FunctionRef<void(ConstPageSpan)> consume) const {
  VisitMemberRuns(range, stored_pages_, [&](PageRange run) {
    for (PageIndex page = run.first_page; page < run.GetEnd();) {
      const Source source = FindSource(page);
      const PageRange part = IntersectRanges({page, run.GetEnd() - page}, source.range);
      std::vector<std::byte> bytes(part.page_count * kPageSize);
      const bool is_read =
          source.reopened_file != nullptr
              ? source.reopened_file->ReadPages(page, bytes).ok()
              : ReadFullyAt(GetCopyFd(), page * kPageSize, bytes).value_or(0) == bytes.size();
      if (is_read) consume({page, bytes});
      page = part.GetEnd();
    }
  });
}

int StoredFilePages::GetCopyFd() const {
  const absl::MutexLock lock(&mutex_);
  return copy_file_.Get();
}

StoredFilePages::Source StoredFilePages::FindSource(PageIndex page) const {
  const absl::MutexLock lock(&mutex_);
  return *std::ranges::find_if(sources_, [page](const Source& source) {
    return source.range.first_page <= page && page < source.range.GetEnd();
  });
}

}  // namespace flockfork
