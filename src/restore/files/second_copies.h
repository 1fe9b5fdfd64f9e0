#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// The files that a clone has twice: from its image through a descriptor or a shared mapping, and
// from its view by name. Each `named_file` is an O_PATH descriptor of the latter.
class SecondCopies {
 public:
  // `was_read` tells whether the clone has used the inherited descriptor.
  void AddDescriptor(std::string path, UniqueFd named_file, std::function<bool()> was_read);
  // `memory_file` has the inherited copy, or is invalid if that is paged. `is_writable` refers to
  // that copy too.
  void AddSharedFile(std::string path, UniqueFd named_file, UniqueFd memory_file, bool is_writable);

  // Fails if the clone may have used both copies of a file, and they differ. Thread-safe after the
  // last addition.
  absl::Status CheckUse() const;

 private:
  struct Entry {
    bool HasDiverged() const;

    std::string path;
    UniqueFd named_file;
    std::function<bool()> was_written;  // By name.
    std::function<bool()> uses_both;
    UniqueFd memory_file;
    bool is_writable = false;
  };

  std::vector<Entry> entries_;
};

}  // namespace flockfork
