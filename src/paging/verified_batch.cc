#include "paging/verified_batch.h"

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

uint64_t VerifiedBatch::VerifyCandidates() {
  uint64_t mismatch_count = 0;
  VisitRuns(
      GetRange(), [&](PageIndex page) { return is_candidate_[page - pages_.first_page]; },
      [&](PageRange run) {
        std::array<PageDigest, kBatchPageCount> actual_digests{};
        ComputePageDigests(pages_.Slice(run).bytes,
                           std::span(actual_digests).first(run.page_count));
        for (size_t offset = 0; offset < run.page_count; ++offset) {
          const size_t index = run.first_page - pages_.first_page + offset;
          is_verified_[index] = actual_digests[offset] == digests_[index];
          if (!is_verified_[index]) ++mismatch_count;
        }
      });
  is_candidate_.fill(false);
  return mismatch_count;
}

void VerifiedBatch::VisitVerifiedRuns(
    absl::FunctionRef<void(ConstPageSpan, std::span<const PageDigest>)> visit) const {
  VisitRuns(
      GetRange(), [&](PageIndex page) { return IsVerified(page); },
      [&](PageRange run) {
        visit({run.first_page, pages_.Slice(run).bytes},
              digests_.subspan(run.first_page - pages_.first_page, run.page_count));
      });
}

}  // namespace flockfork
