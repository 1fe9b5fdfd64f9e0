#pragma once

#include <functional>
#include <string>
#include <vector>

#include "checkpoint/byte_source.h"
#include "process/range_set.h"

namespace flockfork {

// Makes the copies of one pause. Other processes can write to their sources meanwhile.
class PauseCopier {
 public:
  struct Part {
    std::shared_ptr<CopiedBytes> copy;
    AddressRange range;  // In offsets of `copy`.
    std::shared_ptr<ByteSource> source;
    uint64_t source_offset = 0;
    std::string subject;      // For messages.
    RangeSet changed_ranges;  // The parts of `range` in which StabilizeCopies has seen a write.
  };

  CopyBudget& GetBudget() { return budget_; }

  absl::Status CopyPart(Part part);

  // Each `copy_new_bytes` calls CopyPart for bytes that its source has gained: by appends, which
  // count as final, or in holes, which count as a change. It must stay valid for StabilizeCopies.
  using Updater = std::function<absl::Status()>;
  void WatchAppends(Updater copy_new_bytes) {
    append_updaters_.push_back(std::move(copy_new_bytes));
  }
  void WatchHoles(Updater copy_new_bytes) { hole_updaters_.push_back(std::move(copy_new_bytes)); }

  // Updates the copies until each byte has had the same value in two reads, with one instant
  // between all those pairs. Refuses the fork if a source keeps changing.
  absl::Status StabilizeCopies();

 private:
  // Updates either the changed ranges or all others. Returns the subject of a part that has changed
  // since its last read, or an empty string.
  absl::StatusOr<std::string> UpdateParts(bool selects_changed_ranges);
  // Returns the same for one attempt.
  absl::StatusOr<std::string> TryStabilize();

  CopyBudget budget_;
  std::vector<Updater> append_updaters_;
  std::vector<Updater> hole_updaters_;
  std::vector<Part> parts_;
};

}  // namespace flockfork
