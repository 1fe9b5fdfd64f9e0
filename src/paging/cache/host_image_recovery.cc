// The part of HostImage that verifies the files of an earlier daemon.
#include <algorithm>

#include "base/file_io.h"
#include "base/machine.h"
#include "base/parallel.h"
#include "paging/cache/host_image.h"

namespace flockfork {
namespace {

// More threads would only wait for memory.
constexpr size_t kMaxThreadCount = 16;

const PageDigest& GetZeroPageDigest() {
  static const PageDigest kDigest = [] {
    PageDigest digest;
    ComputePageDigests(std::array<std::byte, kPageSize>{}, {&digest, 1});
    return digest;
  }();
  return kDigest;
}

}  // namespace

uint64_t HostImage::RecoverPages() {
  std::vector<PageRange> blocks;
  VisitBlocks(index_.GetAllPages(), [&](PageRange block) {
    if (index_.CountDataPages(block) > 0) {
      blocks.push_back(IntersectRanges(block, index_.GetAllPages()));
    }
  });
  std::atomic<uint64_t> recorded_count = 0;
  RunInParallel(blocks.size(), std::min<size_t>(kMaxThreadCount, GetUsableCoreCount()),
                [&](size_t index) {
                  const PageRange block = blocks[index];
                  const std::vector<PageDigest> digests = record_->ReadDigests(block);
                  const auto is_candidate = [&](PageIndex page) {
                    return digests[page - block.first_page] != PageDigest{} &&
                           index_.IsData(page) && !present_pages_.Contains(page);
                  };
                  const auto recover_range = [&](PageRange range, bool is_in_file) {
                    VisitBatches(range, [&](PageRange batch) {
                      VisitRuns(batch, is_candidate, [&](PageRange run) {
                        RecoverRun(run, is_in_file,
                                   std::span(digests).subspan(run.first_page - block.first_page));
                      });
                    });
                  };
                  for (const Region& region : extents_.GetRegions().FindByPage(block)) {
                    recover_range(region.GetPages(), /*is_in_file=*/true);
                  }
                  // An image that could only read its file has mapped pages in the record too.
                  recover_range(block, /*is_in_file=*/false);
                  DiscardUnverifiedPages(block);
                  recorded_count += block.page_count - std::ranges::count(digests, PageDigest{});
                });
  if (file_ != nullptr) PunchUnusedRanges();
  ++write_count_;
  return recorded_count - present_pages_.GetSize();
}

void HostImage::RecoverRun(PageRange run, bool is_in_file,
                           std::span<const PageDigest> expected_digests) {
  // Unlike a read through the mapping, pread(2) allocates nothing for a hole.
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(run.page_count * kPageSize);
  const std::span<std::byte> bytes(buffer.get(), run.page_count * kPageSize);
  const auto size_bytes =
      is_in_file ? ReadFullyAt(file_->GetReadOnlyFd(), GetFileOffset(run.first_page), bytes)
                 : ReadFullyAt(record_->GetFd(), record_->GetPageOffset(run.first_page), bytes);
  if (size_bytes.value_or(0) != bytes.size()) return;
  std::vector<PageDigest> digests(run.page_count);
  ComputePageDigests(bytes, digests);
  const auto is_intact = [&](PageIndex page) {
    return digests[page - run.first_page] == expected_digests[page - run.first_page];
  };
  VisitRuns(run, is_intact, [&](PageRange pages) {
    const auto page_digests =
        std::span(digests).subspan(pages.first_page - run.first_page, pages.page_count);
    claimed_pages_.Insert(pages);
    digests_.SetDigests(pages.first_page, page_digests);
    // A page of zeros can be a hole, which userfaultfd cannot map.
    if (is_in_file && std::ranges::count(page_digests, GetZeroPageDigest()) == 0) {
      file_pages_.Insert(pages);
      present_pages_.Insert(pages);
      return;
    }
    PartitionRange(pages, extents_.GetPages(), [&](PageRange part, bool is_mapped) {
      StoreRun(ConstPageSpan{run.first_page, bytes}.Slice(part), is_mapped);
    });
  });
}

void HostImage::DiscardUnverifiedPages(PageRange block) {
  PartitionRange(block, copied_pages_, [&](PageRange run, bool is_copied) {
    if (!is_copied) record_->ErasePages(run);
  });
  // A wrong guess about the size of the block's pages affects only speed.
  const bool is_huge = CanPromoteBlock(block) && present_pages_.Count(block) >= kMinSweptPageCount;
  if (is_huge) unpromoted_pages_.Erase(block);
  PartitionRange(block, present_pages_, [&](PageRange run, bool is_present) {
    if (is_present) return;
    record_->EraseDigests(run);
    if (is_huge) {
      // Processes map the zero pages of a huge block from the file.
      return VisitRuns(
          run, [&](PageIndex page) { return !index_.IsData(page); },
          [&](PageRange pages) {
            std::ranges::fill(GetStorage(pages, /*is_in_file=*/true).bytes, std::byte{0});
          });
    }
    for (const Region& region : extents_.GetRegions().FindByPage(run)) {
      file_->PunchHole(region.range);
    }
  });
}

}  // namespace flockfork
