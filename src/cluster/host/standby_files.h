#pragma once

#include <memory>
#include <vector>

#include "cluster/fork_image.h"

namespace flockfork {

class DataDirectory;

// Returns an unnamed file with disk space for each page of `ranges` at its offset in the image, or
// ResourceExhausted if that would leave too little for results.
absl::StatusOr<UniqueFd> CreatePageFile(const DataDirectory& data_directory,
                                        std::span<const PageRange> ranges);

// Gives a standby the pages of served files that it does not hold in memory. It reopens each file
// that this host shares with the parent's, and copies the others to the data directory.
class StandbyFiles {
 public:
  explicit StandbyFiles(const DataDirectory& data_directory) : data_directory_(data_directory) {}

  // Returns true once Generation::IsComplete covers all files of `image`, and false while the disk
  // lacks space for them. Blocks for at most 2 s on a file server.
  bool PrepareFiles(const std::shared_ptr<const ForkImage>& image, const std::string& fork_id);

 private:
  absl::Status StartCopy(Generation& generation);

  const DataDirectory& data_directory_;
  std::weak_ptr<const ForkImage> image_;
  std::vector<PageRange> remaining_ranges_;
  bool has_logged_failure_ = false;
};

}  // namespace flockfork
