#include "paging/image/verified_batch.h"

#include <vector>

#include "base/status.h"

namespace flockfork {
namespace {

std::span<std::byte> GetThreadBuffer(size_t page_count) {
  FF_CHECK(page_count <= kBatchPageCount);
  thread_local std::vector<std::byte> buffer(kBatchPageCount * kPageSize);
  return std::span(buffer).first(page_count * kPageSize);
}

}  // namespace

VerifiedBatch::VerifiedBatch(PageIndex first_page, std::span<const PageDigest> digests)
    : digests_(digests), pages_{first_page, GetThreadBuffer(digests.size())} {}

uint64_t VerifiedBatch::Fill(CandidateReader read_candidates) {
  std::array<bool, kBatchPageCount> is_found{};
  VisitRuns(
      GetRange(), [&](PageIndex page) { return !IsVerified(page); },
      [&](PageRange run) {
        read_candidates(
            pages_.Slice(run), GetDigests(run),
            std::span(is_found).subspan(run.first_page - pages_.first_page, run.page_count));
      });
  uint64_t mismatch_count = 0;
  VisitRuns(
      GetRange(), [&](PageIndex page) { return is_found[page - pages_.first_page]; },
      [&](PageRange run) { mismatch_count += VerifyRun(run); });
  return mismatch_count;
}

uint64_t VerifiedBatch::FillFromCache(PageCache::Handle& cache) {
  return Fill([&](MutablePageSpan pages, std::span<const PageDigest> digests,
                  std::span<bool> is_found) { cache.Read(digests, pages.bytes, is_found); });
}

void VerifiedBatch::VisitVerifiedRuns(VerifiedPageConsumer consume) const {
  VisitRuns(
      GetRange(), [&](PageIndex page) { return IsVerified(page); },
      [&](PageRange run) {
        consume({run.first_page, pages_.Slice(run).bytes}, GetDigests(run));
      });
}

std::span<const PageDigest> VerifiedBatch::GetDigests(PageRange run) const {
  return digests_.subspan(run.first_page - pages_.first_page, run.page_count);
}

uint64_t VerifiedBatch::VerifyRun(PageRange run) {
  std::array<PageDigest, kBatchPageCount> actual_digests{};
  ComputePageDigests(pages_.Slice(run).bytes, std::span(actual_digests).first(run.page_count));
  uint64_t mismatch_count = 0;
  for (size_t offset = 0; offset < run.page_count; ++offset) {
    const size_t index = run.first_page - pages_.first_page + offset;
    is_verified_[index] = actual_digests[offset] == digests_[index];
    if (!is_verified_[index]) ++mismatch_count;
  }
  return mismatch_count;
}

}  // namespace flockfork
