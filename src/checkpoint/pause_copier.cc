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

absl::Status PauseCopier::StabilizeCopies() {
  const std::vector<Part> parts = std::exchange(parts_, {});
  const TimePoint deadline = Clock::now() + kMinRetryDuration;
  for (int pass_count = 1;; ++pass_count) {
    const Part* changed_part = nullptr;
    for (const Part& part : parts) {
      FF_ASSIGN_OR_RETURN(const bool has_changed,
                          part.copy->UpdateRange(part.range, *part.source, part.source_offset));
      if (has_changed) changed_part = &part;
    }
    if (changed_part == nullptr) return absl::OkStatus();
    if (pass_count >= kMinPassCount && Clock::now() >= deadline) {
      return MakeRefusal(
          "another process keeps writing to %s, so no copy of it is of one instant; pause that "
          "process during ff_fork",
          changed_part->subject);
    }
  }
}

}  // namespace flockfork
