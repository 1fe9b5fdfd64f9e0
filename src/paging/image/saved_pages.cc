#include "paging/image/saved_pages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "base/file_io.h"
#include "base/status.h"
#include "paging/shared_pages.h"

namespace flockfork {
namespace {

// Above the number of threads that can insert at once, each of which may leave an extent unfilled.
constexpr uint64_t kMaxOpenExtentCount = 64;

}  // namespace

absl::StatusOr<std::unique_ptr<SavedPages>> SavedPages::CreateInMemory(const ImageIndex& image,
                                                                       PageSize page_size,
                                                                       PagerContext& context) {
  std::unique_ptr<SavedPages> pages(new SavedPages(image));
  FF_ASSIGN_OR_RETURN(pages->memory_,
                      AnonymousMapping::Create(
                          image.GetDataBytes() + kMaxOpenExtentCount * kHugePageSize, page_size));
  pages->page_size_ = page_size;
  pages->context_ = &context;
  return pages;
}

absl::StatusOr<std::unique_ptr<SavedPages>> SavedPages::CreateOnDisk(
    const ImageIndex& image, const std::filesystem::path& directory, uint64_t min_free_bytes) {
  const uint64_t size_bytes = image.GetDataBytes();
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory, error).available;
  if (!error && free_bytes < size_bytes + min_free_bytes) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("short of disk: %d MiB needed in %s, %d MiB free",
                        (size_bytes + min_free_bytes) >> 20, directory.string(), free_bytes >> 20));
  }
  std::unique_ptr<SavedPages> pages(new SavedPages(image));
  pages->file_.Reset(open(directory.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  if (!pages->file_.IsValid() ||
      TEMP_FAILURE_RETRY(fallocate(pages->file_.Get(), 0, 0, static_cast<off_t>(size_bytes))) !=
          0) {
    return MakeErrnoError("cannot create a file of %d bytes in %s", size_bytes, directory.string());
  }
  return pages;
}

SavedPages::~SavedPages() {
  if (context_ == nullptr) return;
  memory_ = {};
  context_->saved_page_bytes -= used_slot_count_ * kPageSize;
  if (page_size_ == PageSize::kSmall) return;
  // Each huge page holds parts of several shared blocks, so most are freed only by the last copies.
  context_->cache.RunAfterCopies([context = context_, size_bytes = used_slot_count_ * kPageSize] {
    context->spare_memory.Retain(size_bytes);
  });
}

absl::Status SavedPages::Insert(ConstPageSpan pages) {
  absl::Status status;
  VisitRuns(
      pages.GetRange(),
      [&](PageIndex page) {
        return claimed_pages_.Insert({page, 1}) == 1;
      },
      [&](PageRange run) { status.Update(AppendRun(pages.Slice(run))); });
  return status;
}

absl::Status SavedPages::AppendRun(ConstPageSpan run) {
  for (PageRange remainder = run.GetRange(); remainder.page_count > 0;) {
    const PageRange extent = TakeExtent();
    const PageRange part{remainder.first_page, std::min(remainder.page_count, extent.page_count)};
    FF_RETURN_IF_ERROR(WriteSlots(extent.first_page, run.Slice(part)));
    remainder = {part.GetEnd(), remainder.page_count - part.page_count};
    if (part.page_count == extent.page_count) continue;
    const absl::MutexLock lock(&extent_mutex_);
    open_extents_.push_back(
        {extent.first_page + part.page_count, extent.page_count - part.page_count});
  }
  return absl::OkStatus();
}

PageRange SavedPages::TakeExtent() {
  const absl::MutexLock lock(&extent_mutex_);
  if (open_extents_.empty()) return {extent_count_++ * kPagesPerHugePage, kPagesPerHugePage};
  const PageRange extent = open_extents_.back();
  open_extents_.pop_back();
  return extent;
}

absl::Status SavedPages::WriteSlots(uint64_t first_slot, ConstPageSpan pages) {
  const uint64_t page_count = pages.GetRange().page_count;
  if (IsOnDisk()) {
    FF_RETURN_IF_ERROR(WriteFullyAt(file_.Get(), first_slot * kPageSize, pages.bytes));
  } else {
    FF_CHECK((first_slot + page_count) * kPageSize <= memory_.GetBytes().size());
    if (page_size_ == PageSize::kHuge && first_slot % kPagesPerHugePage == 0) {
      context_->spare_memory.Release(kHugePageSize);
    }
    std::byte* destination = &memory_.GetBytes()[first_slot * kPageSize];
    // Saves a fault for each page, but holds the lock that every mmap of this process needs.
    if (page_size_ == PageSize::kSmall)
      madvise(destination, pages.bytes.size(), MADV_POPULATE_WRITE);
    std::ranges::copy(pages.bytes, destination);
    context_->saved_page_bytes += pages.bytes.size();
    used_slot_count_ += page_count;
  }
  for (uint64_t offset = 0; offset < page_count; ++offset) {
    std::atomic_ref(slots_[pages.first_page + offset])
        .store(first_slot + offset + 1, std::memory_order_release);
  }
  return absl::OkStatus();
}

std::optional<uint64_t> SavedPages::FindOffset(PageIndex page) const {
  const uint64_t entry = std::atomic_ref(slots_[page]).load(std::memory_order_acquire);
  return entry == 0 ? std::nullopt : std::optional((entry - 1) * kPageSize);
}

bool SavedPages::ReadPage(PageIndex page, std::span<std::byte> destination) const {
  const std::optional<uint64_t> offset = FindOffset(page);
  if (!offset.has_value()) return false;
  if (IsOnDisk()) return ReadFullyAt(file_.Get(), *offset, destination).value_or(0) == kPageSize;
  std::ranges::copy(memory_.GetBytes().subspan(*offset, kPageSize), destination.begin());
  return true;
}

absl::StatusOr<UniqueFd> SavedPages::SpliceDataPages(PageRange range) const {
  std::vector<AddressRange> ranges;
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    if (!image_.IsData(page)) continue;
    const std::optional<uint64_t> offset = FindOffset(page);
    if (IsOnDisk() || !offset.has_value()) return absl::NotFoundError("a page is not in memory");
    const auto address = reinterpret_cast<uint64_t>(&memory_.GetBytes()[*offset]);
    if (ranges.empty() || ranges.back().GetEnd() != address) ranges.push_back({address, 0});
    ranges.back().size_bytes += kPageSize;
  }
  return SpliceOwnPages(ranges);
}

}  // namespace flockfork
