#pragma once

#include <sys/types.h>

#include <vector>

#include "base/page.h"
#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Finds the pages of a process that are present or swapped out.
class PageMap {
 public:
  static absl::StatusOr<PageMap> Open(pid_t pid);

  // Uses the PAGEMAP_SCAN ioctl, or ReadPopulatedRanges before Linux 6.7.
  absl::StatusOr<std::vector<AddressRange>> FindPopulatedRanges(AddressRange range) const;
  // Reads eight bytes for each page of `range`, populated or not.
  absl::StatusOr<std::vector<AddressRange>> ReadPopulatedRanges(AddressRange range) const;

 private:
  explicit PageMap(UniqueFd file) : file_(std::move(file)) {}

  UniqueFd file_;
};

}  // namespace flockfork
