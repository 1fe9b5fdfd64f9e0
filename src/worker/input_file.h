#pragma once

#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Normalized records as a regular file in memory, for a program that may seek in it or map it.
class InputFile {
 public:
  // `text` must outlive the object.
  explicit InputFile(std::string_view text) : text_(text) {}

  // Returns a read-only descriptor with an offset of its own, which this object owns.
  absl::StatusOr<int> OpenFile();

  // Returns the number of opens whose offset is past the start of the last record.
  int64_t CountPasses() const;

  // Returns whether the program has used the file since its last open, and left that offset at 0,
  // as mmap(2), pread(2) and an open of /dev/fd/N do. Which bytes it has read is then unknown.
  bool HasRandomAccess() const;

 private:
  std::string_view text_;
  UniqueFd file_;
  std::vector<UniqueFd> readers_;
};

}  // namespace flockfork
