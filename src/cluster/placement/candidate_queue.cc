#include "cluster/placement/candidate_queue.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

// A larger factor means fewer declines and colder hosts. See journal/pool-scale.md.
constexpr size_t kWindowSizePerDecline = 4;

}  // namespace

void CandidateQueue::SetCandidates(std::vector<Candidate> candidates) {
  candidates_.assign(std::move_iterator(candidates.begin()), std::move_iterator(candidates.end()));
  decline_count_ = 0;
  prior_decline_counts_.clear();
}

Candidate CandidateQueue::TakeNext() {
  const Candidate& first = candidates_.front();
  // A single decline is more often a stale count than a concurrent fork.
  const size_t window_size =
      decline_count_ < 2 ? 1 : std::min(kWindowSizePerDecline * decline_count_, candidates_.size());
  const auto window_end = std::partition_point(
      candidates_.begin(), candidates_.begin() + static_cast<ptrdiff_t>(window_size),
      [&](const Candidate& candidate) {
        return candidate.is_last_resort == first.is_last_resort &&
               candidate.is_full == first.is_full && candidate.clone_count == first.clone_count;
      });
  std::uniform_int_distribution<ptrdiff_t> distribution(0, window_end - candidates_.begin() - 1);
  const auto choice = candidates_.begin() + distribution(generator_);
  Candidate candidate = std::move(*choice);
  candidates_.erase(choice);
  if (!prior_decline_counts_.empty()) {
    candidate.prior_decline_count = prior_decline_counts_.back();
    prior_decline_counts_.pop_back();
  }
  return candidate;
}

void CandidateQueue::RecordDecline(Candidate candidate, uint32_t clone_count) {
  ++decline_count_;
  prior_decline_counts_.push_back(std::exchange(candidate.prior_decline_count, 0) + 1);
  candidate.clone_count = clone_count;
  const auto position = std::ranges::upper_bound(candidates_, candidate, &Candidate::IsPreferredTo);
  candidates_.insert(position, std::move(candidate));
}

}  // namespace flockfork
