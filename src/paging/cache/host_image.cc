#include "paging/cache/host_image.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/file_io.h"
#include "base/status.h"

namespace flockfork {
namespace {

std::vector<AddressRange> ListMappableRanges(const proto::ImageRecordHeader& header) {
  std::vector<AddressRange> ranges;
  for (const auto& range : header.mappable_ranges())
    ranges.push_back({range.address(), range.size_bytes()});
  return ranges;
}

}  // namespace

HostImage::HostImage(const proto::ImageRecordHeader& header, std::unique_ptr<ImageRecord> record,
                     const PagerOptions& options)
    : index_(header.layout()),
      extents_(index_, ListMappableRanges(header), options.max_copied_bytes),
      uses_huge_pages_(options.is_huge_page_collapse_enabled),
      digests_(index_.GetAllPages().page_count),
      record_(std::move(record)),
      claimed_pages_(index_.GetAllPages().page_count),
      present_pages_(index_.GetAllPages().page_count),
      copied_pages_(index_.GetAllPages().page_count),
      unpromoted_pages_(extents_.GetHugeBlockPages()),
      file_pages_(index_.GetAllPages().page_count),
      lent_pages_(index_.GetAllPages().page_count) {
  if (!uses_huge_pages_) unpromoted_pages_.Erase(index_.GetAllPages());
  for (const proto::PageRun& run : index_.GetLayout().zero_runs()) {
    VisitMemberRuns({run.first_page(), run.page_count()}, extents_.GetHugeBlockPages(),
                    [&](PageRange part) { file_pages_.Insert(part); });
  }
}

absl::Status HostImage::AttachFile(std::shared_ptr<BackingFile> file, FileAccess access) {
  file_ = std::move(file);
  file_access_ = access;
  const uint64_t size_bytes = (index_.GetAllPages().page_count + 1) * kPageSize;
  FF_ASSIGN_OR_RETURN(copies_, AnonymousMapping::Create(size_bytes, PageSize::kSmall));
  if (mmap(copies_.GetBytes().data(), size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
           record_->GetFd(), static_cast<off_t>(record_->GetPageOffset(0))) == MAP_FAILED) {
    return MakeErrnoError("mmap of %d bytes of the image's record failed", size_bytes);
  }
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP, MADV_NOHUGEPAGE}) {
    madvise(copies_.GetBytes().data(), size_bytes, advice);
  }
  if (file_ == nullptr) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(file_view_, AnonymousMapping::Create(size_bytes, PageSize::kSmall));
  const auto advise = [&](PageRange range, int advice) {
    const std::span<std::byte> bytes = GetStorage(range, /*is_in_file=*/true).bytes;
    madvise(bytes.data(), bytes.size(), advice);
  };
  for (const Region& region : extents_.GetRegions().GetAll()) {
    if (mmap(GetStorage(region.GetPages(), /*is_in_file=*/true).bytes.data(),
             region.range.size_bytes, PROT_READ | (IsFileWritable() ? PROT_WRITE : 0),
             MAP_SHARED | MAP_FIXED, file_->GetWritableFd(),
             static_cast<off_t>(region.range.address)) == MAP_FAILED) {
      return MakeErrnoError("mmap of the image file at offset %#x failed", region.range.address);
    }
  }
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP}) advise(index_.GetAllPages(), advice);
  if (uses_huge_pages_) {
    for (const PageRange run : extents_.GetHugeBlockPages().ListRuns()) advise(run, MADV_HUGEPAGE);
  }
  return absl::OkStatus();
}

uint64_t HostImage::WritePages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  uint64_t new_page_count = 0;
  VisitRuns(
      pages.GetRange(), [&](PageIndex page) { return claimed_pages_.Insert(page); },
      [&](PageRange run) {
        const auto run_digests = digests.subspan(run.first_page - pages.first_page, run.page_count);
        digests_.SetDigests(run.first_page, run_digests);
        record_->WriteDigests(run.first_page, run_digests);
        PartitionRange(run, extents_.GetPages(), [&](PageRange part, bool is_mapped) {
          StoreRun(pages.Slice(part), is_mapped && IsFileWritable());
        });
        new_page_count += run.page_count;
      });
  ++write_count_;
  return new_page_count;
}

void HostImage::RecordInheritedDigests() {
  if (!has_unrecorded_digests_.exchange(false)) return;
  VisitBlocks(index_.GetAllPages(), [&](PageRange block) {
    VisitMemberRuns(block, present_pages_, [&](PageRange run) {
      record_->WriteDigests(run.first_page, digests_.GetDigests(run));
    });
  });
}

void HostImage::StoreRun(ConstPageSpan pages, bool is_in_file) {
  VisitBlocks(pages.GetRange(), [&](PageRange block) {
    const PageRange part = IntersectRanges(block, pages.GetRange());
    const std::span<const std::byte> source = pages.Slice(part).bytes;
    const std::span<std::byte> destination = GetStorage(part, is_in_file).bytes;
    const auto mark_present = [&] {
      (is_in_file ? file_pages_ : copied_pages_).Insert(part);
      present_pages_.Insert(part);
    };
    if (!is_in_file) {
      // Saves a fault for each page, but holds the lock that every mmap of this process needs.
      madvise(destination.data(), destination.size(), MADV_POPULATE_WRITE);
    } else if (!uses_huge_pages_ || unpromoted_pages_.Contains(part.first_page)) {
      // Unlike a store through the view, pwrite(2) allocates small pages, and without faults.
      const uint64_t offset = GetFileOffset(part.first_page);
      const absl::ReaderMutexLock lock(&file_->GetBlockMutex(offset));
      if (!WriteFullyAt(file_->GetWritableFd(), offset, source).ok()) {
        std::ranges::copy(source, destination.begin());
      }
      return mark_present();
    }
    std::ranges::copy(source, destination.begin());
    mark_present();
  });
}

bool HostImage::CanPromoteBlock(PageRange block) const {
  return IsFileWritable() && unpromoted_pages_.Contains(block.first_page);
}

void HostImage::PromoteBlock(PageRange block) {
  const uint64_t offset = GetFileOffset(block.first_page);
  const absl::MutexLock lock(&file_->GetBlockMutex(offset));
  if (!CanPromoteBlock(block)) return;
  const MutablePageSpan storage = GetStorage(block, /*is_in_file=*/true);
  std::vector<std::pair<PageRange, std::vector<std::byte>>> saved_runs;
  VisitMemberRuns(block, present_pages_, [&](PageRange run) {
    // A read through the view would leave a page table there, and then each page would fault.
    std::vector<std::byte> bytes(run.page_count * kPageSize);
    const uint64_t run_offset = offset + (run.first_page - block.first_page) * kPageSize;
    if (ReadFullyAt(file_->GetReadOnlyFd(), run_offset, bytes).value_or(0) != bytes.size()) {
      std::ranges::copy(storage.Slice(run).bytes, bytes.begin());
    }
    saved_runs.emplace_back(run, std::move(bytes));
  });
  file_->PunchHole({offset, kHugePageSize});
  *static_cast<volatile std::byte*>(storage.bytes.data()) = std::byte{0};
  for (const auto& [run, bytes] : saved_runs) {
    std::ranges::copy(bytes, storage.Slice(run).bytes.begin());
  }
  unpromoted_pages_.Erase(block);
}

uint64_t HostImage::GetFileOffset(PageIndex page) const {
  return extents_.GetRegions().FindByPage({page, 1}).front().range.address;
}

MutablePageSpan HostImage::GetStorage(PageRange range, bool is_in_file) const {
  return MutablePageSpan{0, (is_in_file ? file_view_ : copies_).GetBytes()}.Slice(range);
}

void HostImage::UpdateDigestIndex() {
  const uint64_t write_count = write_count_;
  if (indexed_write_count_ == write_count) return;
  digests_.UpdateIndex(present_pages_);
  indexed_write_count_ = write_count;
}

uint64_t HostImage::CopyMatchingPages(HostImage& target_image, PageIndex first_page,
                                      std::span<const PageDigest> digests,
                                      absl::FunctionRef<void(uint64_t)> prepare) {
  UpdateDigestIndex();
  const PageList found_pages = digests_.FindPages(digests);
  prepare(std::ranges::count_if(found_pages,
                                [&](PageIndex page) { return present_pages_.Contains(page); }));
  const auto record_loan = [&](PageRange range) {
    VisitBlocks(range, [&](PageRange block) {
      const absl::MutexLock lock(&lent_mutex_);
      const uint64_t threshold = digests_.CountUniquePages(block) * 15 / 16;
      const uint64_t earlier_count = lent_pages_.Count(block);
      const uint64_t count = earlier_count + lent_pages_.Insert(IntersectRanges(range, block));
      if (earlier_count < threshold && count >= threshold) lent_blocks_.push_back(block);
    });
  };
  uint64_t new_page_count = 0;
  ForEachRun(found_pages, [&](PageRange run, size_t run_index) {
    if (run.first_page == ImageDigests::kNoPage) return;
    VisitPages(run, [&](ConstPageSpan pages) {
      const size_t index = run_index + (pages.first_page - run.first_page);
      const auto run_digests = digests.subspan(index, pages.GetRange().page_count);
      // Since FindPages, a page can have been evicted and fetched again with other bytes.
      if (!digests_.HasDigests(pages.first_page, run_digests)) return;
      new_page_count += target_image.WritePages({first_page + index, pages.bytes}, run_digests);
    });
    record_loan(run);
  });
  return new_page_count;
}

void HostImage::VisitPages(PageRange range, absl::FunctionRef<void(ConstPageSpan)> consume) const {
  const absl::ReaderMutexLock lock(&removal_mutex_);
  VisitMemoryPages(range, consume);
}

void HostImage::VisitMemoryPages(PageRange range,
                                 absl::FunctionRef<void(ConstPageSpan)> consume) const {
  const auto visit_file_pages = [&](PageRange part, bool is_unpromoted) {
    const ConstPageSpan pages{part.first_page, GetStorage(part, /*is_in_file=*/true).bytes};
    if (!is_unpromoted) return consume(pages);
    VisitBlocks(part, [&](PageRange block) {
      for (const Region& region : extents_.GetRegions().FindByPage(IntersectRanges(block, part))) {
        const absl::ReaderMutexLock lock(&file_->GetBlockMutex(region.range.address));
        consume(pages.Slice(region.GetPages()));
      }
    });
  };
  VisitMemberRuns(range, present_pages_, [&](PageRange run) {
    PartitionRange(run, file_pages_, [&](PageRange part, bool is_in_file) {
      if (is_in_file) return PartitionRange(part, unpromoted_pages_, visit_file_pages);
      consume({part.first_page, GetStorage(part, is_in_file).bytes});
    });
  });
}

uint64_t HostImage::EvictPages(PageRange range) {
  const absl::MutexLock lock(&removal_mutex_);
  uint64_t page_count = 0;
  VisitMemberRuns(range, present_pages_, [&](PageRange run) {
    page_count += present_pages_.Erase(run);
    file_pages_.Erase(run);
    record_->EraseDigests(run);
    if (copied_pages_.Erase(run) > 0) record_->ErasePages(run);
    claimed_pages_.Erase(run);
  });
  if (file_ == nullptr) return page_count;
  if (uses_huge_pages_) {
    VisitMemberRuns(range, extents_.GetHugeBlockPages(),
                    [&](PageRange run) { unpromoted_pages_.Insert(run); });
  }
  for (const Region& region : extents_.GetRegions().FindByPage(range)) {
    file_->PunchHole(region.range);
  }
  return page_count;
}

uint64_t HostImage::EvictLentBlock(size_t retained_count) {
  absl::ReleasableMutexLock lock(&lent_mutex_);
  if (lent_blocks_.size() <= retained_count) return 0;
  const PageRange block = lent_blocks_.front();
  lent_blocks_.pop_front();
  lock.Release();
  return EvictPages(block);
}

void HostImage::DetachFile() {
  const absl::MutexLock lock(&removal_mutex_);
  for (const PageRange run : file_pages_.ListRuns()) {
    present_pages_.Erase(run);
    file_pages_.Erase(run);
  }
  file_access_ = FileAccess::kReadOnly;
  file_view_ = {};
  file_ = nullptr;
}

bool HostImage::IsCompleteHugeBlock(PageRange block) const {
  return uses_huge_pages_ && extents_.GetHugeBlockPages().Contains(block.first_page) &&
         !unpromoted_pages_.Contains(block.first_page) &&
         file_pages_.Count(block) == kPagesPerHugePage;
}

ImageMapping HostImage::DescribeMapping() const {
  ImageMapping mapping{.fd = file_ == nullptr ? -1 : file_->GetReadOnlyFd()};
  for (const Region& region : extents_.GetRegions().GetAll()) {
    mapping.ranges.push_back(region.range);
    bool was_complete = false;
    VisitBlocks(region.GetPages(), [&](PageRange block) {
      const bool is_complete = IsCompleteHugeBlock(block);
      if (is_complete && was_complete) {
        mapping.complete_ranges.back().size_bytes += kHugePageSize;
      } else if (is_complete) {
        mapping.complete_ranges.push_back(region.ClipToPages(block).range);
      }
      was_complete = is_complete;
    });
  }
  return mapping;
}

}  // namespace flockfork
