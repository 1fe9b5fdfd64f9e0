#pragma once

#include <string>
#include <vector>

#include "checkpoint/byte_source.h"

namespace flockfork {

// Makes the copies of one pause. Other processes can write to their sources meanwhile.
class PauseCopier {
 public:
  struct Part {
    std::shared_ptr<CopiedBytes> copy;
    AddressRange range;  // In offsets of `copy`.
    std::shared_ptr<ByteSource> source;
    uint64_t source_offset = 0;
    std::string subject;  // For messages.
  };

  CopyBudget& GetBudget() { return budget_; }

  absl::Status CopyPart(Part part);

  // Reads all parts again until one pass finds no change, so that they are of one instant. Refuses
  // the fork if a source keeps changing.
  absl::Status StabilizeCopies();

 private:
  CopyBudget budget_;
  std::vector<Part> parts_;
};

}  // namespace flockfork
