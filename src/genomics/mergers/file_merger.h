#pragma once

#include <absl/strings/str_split.h>

#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Combines the tasks' versions of one file into the file of a run on the whole input. Both methods
// return the bytes to append to the merged file.
class FileMerger {
 public:
  virtual ~FileMerger() = default;

  // Is called in input order, once for each task that wrote the file.
  virtual absl::StatusOr<std::string> AddContent(std::string content) = 0;

  virtual absl::StatusOr<std::string> FinishFile() { return ""; }
};

class ConcatenationMerger : public FileMerger {
 public:
  absl::StatusOr<std::string> AddContent(std::string content) override { return content; }
};

inline std::vector<absl::string_view> SplitNonEmptyLines(absl::string_view text) {
  return absl::StrSplit(text, '\n', absl::SkipEmpty());
}

inline absl::Status MakeLineError(absl::string_view line) {
  return absl::FailedPreconditionError(absl::StrCat("unexpected line \"", line, "\""));
}

}  // namespace flockfork
