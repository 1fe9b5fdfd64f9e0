#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>

#include "paging/page_cache.h"
#include "paging/page_runs.h"
#include "transport/page_digest.h"

namespace flockfork {

using VerifiedPageConsumer = absl::FunctionRef<void(ConstPageSpan, std::span<const PageDigest>)>;

// A private buffer in which candidate pages are checked against their digests. The bytes that are
// checked are the bytes that are used, so a candidate's origin may change at any time. A thread can
// have only one batch at a time.
class VerifiedBatch {
 public:
  // `digests` has at most kBatchPageCount elements and must outlive the batch.
  VerifiedBatch(PageIndex first_page, std::span<const PageDigest> digests);

  PageRange GetRange() const { return pages_.GetRange(); }

  // Copies candidates to `pages` and sets their elements of `is_found`.
  using CandidateReader = absl::FunctionRef<void(
      MutablePageSpan pages, std::span<const PageDigest> digests, std::span<bool> is_found)>;

  // Each reads and checks the pages that are not verified yet, and returns the number of candidates
  // that did not match.
  uint64_t Fill(CandidateReader read_candidates);
  uint64_t FillFromCache(PageCache::Handle& cache);

  bool IsVerified(PageIndex page) const { return is_verified_[page - pages_.first_page]; }

  void VisitVerifiedRuns(VerifiedPageConsumer consume) const;

 private:
  std::span<const PageDigest> GetDigests(PageRange run) const;
  uint64_t VerifyRun(PageRange run);

  std::span<const PageDigest> digests_;
  MutablePageSpan pages_;
  std::array<bool, kBatchPageCount> is_verified_{};
};

}  // namespace flockfork
