#include "checkpoint/pause_copier.h"

#include <utility>

#include "base/time.h"
#include "checkpoint/refusal.h"

namespace flockfork {
namespace {

// A fork is refused only after both.
constexpr int kMinPassCount = 8;
constexpr Duration kMinRetryDuration = 500ms;

}  // namespace

absl::Status PauseCopier::CopyPart(Part part) {
  FF_RETURN_IF_ERROR(part.copy->CopyRange(part.range, *part.source, part.source_offset));
  parts_.push_back(std::move(part));
  return absl::OkStatus();
}

absl::StatusOr<std::string> PauseCopier::UpdateParts(bool selects_changed_ranges) {
  std::string subject;
  for (Part& part : parts_) {
    std::vector<AddressRange> new_ranges;
    for (const AddressRange& range : selects_changed_ranges
                                         ? part.changed_ranges.GetRanges()
                                         : part.changed_ranges.FindGaps(part.range)) {
      FF_ASSIGN_OR_RETURN(
          const auto ranges,
          part.copy->UpdateRange(range, *part.source,
                                 part.source_offset + (range.address - part.range.address)));
      new_ranges.insert(new_ranges.end(), ranges.begin(), ranges.end());
    }
    if (new_ranges.empty()) continue;
    subject = part.subject;
    part.changed_ranges = part.changed_ranges.Unite(RangeSet(std::move(new_ranges)));
  }
  return subject;
}

// Ranges that have changed before are read twice in quick succession. The instant lies between.
absl::StatusOr<std::string> PauseCopier::TryStabilize() {
  FF_RETURN_IF_ERROR(UpdateParts(/*selects_changed_ranges=*/true).status());
  for (const Updater& update : append_updaters_) FF_RETURN_IF_ERROR(update());
  FF_ASSIGN_OR_RETURN(std::string subject, UpdateParts(/*selects_changed_ranges=*/true));
  if (!subject.empty()) return subject;
  const size_t part_count = parts_.size();
  for (const Updater& update : hole_updaters_) FF_RETURN_IF_ERROR(update());
  if (parts_.size() > part_count) return parts_.back().subject;
  return UpdateParts(/*selects_changed_ranges=*/false);
}

absl::Status PauseCopier::StabilizeCopies() {
  const TimePoint deadline = Clock::now() + kMinRetryDuration;
  for (int pass_count = 1;; ++pass_count) {
    FF_ASSIGN_OR_RETURN(const std::string subject, TryStabilize());
    if (subject.empty()) break;
    if (pass_count >= kMinPassCount && Clock::now() >= deadline) {
      return MakeRefusal(
          "another process keeps writing to %s, so no copy of it is of one instant; pause that "
          "process during ff_fork",
          subject);
    }
  }
  parts_.clear();
  append_updaters_.clear();
  hole_updaters_.clear();
  return absl::OkStatus();
}

}  // namespace flockfork
