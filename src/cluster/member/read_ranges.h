#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "config/daemon_config.h"

namespace flockfork {

// After a fork ID, names the file of its ReadRanges among the release markers.
inline constexpr char kReadRangesSuffix[] = ".ranges";

// The ranges of each result that a fork's parent has read. A copy in the runtime directory outlives
// the daemon, as the parent does. After an error of that file, a range counts as unread by the next
// daemon. Not thread-safe.
class ReadRanges {
 public:
  ReadRanges(const DaemonConfig& config, const std::string& fork_id);

  // Adds the ranges of earlier daemons. Returns the IDs of the results that were read completely.
  std::set<uint32_t> LoadRanges();
  // Returns whether every byte of the result has now been read.
  bool AddRange(uint32_t clone_id, uint64_t offset, uint64_t end, uint64_t result_size_bytes);

 private:
  void MergeRange(uint32_t clone_id, uint64_t offset, uint64_t end);
  void SaveRanges() const;

  const std::filesystem::path path_;
  // By clone ID: the end of each range, by its offset. No two ranges touch.
  std::map<uint32_t, std::map<uint64_t, uint64_t>> ranges_;
};

}  // namespace flockfork
