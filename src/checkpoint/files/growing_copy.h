#pragma once

#include <memory>
#include <string>

#include "checkpoint/files/source_file.h"
#include "checkpoint/pause_copier.h"

namespace flockfork {

// The copy of a file that another process can extend during the pause.
struct GrowingCopy {
  std::shared_ptr<CopiedBytes> bytes;
  uint64_t size_bytes = 0;  // Final after PauseCopier::StabilizeCopies.
};

// Makes `copier` add what `file` gains. The caller copies the present bytes. `subject` is for
// messages.
absl::StatusOr<std::shared_ptr<GrowingCopy>> AllocateGrowingCopy(
    const std::shared_ptr<SourceFile>& file, const std::string& subject, PauseCopier& copier);

}  // namespace flockfork
