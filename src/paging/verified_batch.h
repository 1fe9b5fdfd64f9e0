#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>

#include "paging/page_runs.h"
#include "transport/page_digest.h"

namespace flockfork {

// A private buffer in which candidate pages are checked against their digests. The bytes that are
// checked are the bytes that are used, so a candidate's origin may change at any time. A thread can
// have only one batch at a time.
class VerifiedBatch {
 public:
  // `digests` has at most kBatchPageCount elements and must outlive the batch.
  VerifiedBatch(PageIndex first_page, std::span<const PageDigest> digests);

  PageRange GetRange() const { return pages_.GetRange(); }

  // The caller copies candidates to GetPages() and marks them in GetCandidateFlags().
  MutablePageSpan GetPages() const { return pages_; }
  std::span<bool> GetCandidateFlags() { return std::span(is_candidate_).first(digests_.size()); }

  // Checks and unmarks the candidates. Returns the number that did not match.
  uint64_t VerifyCandidates();

  bool IsVerified(PageIndex page) const { return is_verified_[page - pages_.first_page]; }

  void VisitVerifiedRuns(
      absl::FunctionRef<void(ConstPageSpan, std::span<const PageDigest>)> visit) const;

 private:
  std::span<const PageDigest> digests_;
  MutablePageSpan pages_;
  std::array<bool, kBatchPageCount> is_candidate_{};
  std::array<bool, kBatchPageCount> is_verified_{};
};

}  // namespace flockfork
