#include "cluster/member/read_ranges.h"

#include <fcntl.h>

#include <algorithm>
#include <vector>

#include "base/file_io.h"
#include "base/unique_fd.h"
#include "protocol/release_marker.h"

namespace flockfork {
namespace {

// Of one result in the daemon's memory, and of all results in the file.
constexpr size_t kMaxRangeCount = 1024;
// Replaces the end of a range that covers its whole result.
constexpr uint64_t kCompleteEnd = UINT64_MAX;

// An entry stays true and crosses no page boundary, so an interrupted write leaves a valid file.
struct StoredRange {
  uint64_t clone_id = 0;
  uint64_t offset = 0;
  uint64_t end = 0;
  uint64_t padding = 0;
};

}  // namespace

ReadRanges::ReadRanges(const DaemonConfig& config, const std::string& fork_id)
    : path_(config.runtime_directory / kReleaseMarkerDirectoryName /
            (fork_id + kReadRangesSuffix)) {}

std::set<uint32_t> ReadRanges::LoadRanges() {
  std::set<uint32_t> complete_ids;
  const UniqueFd file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return complete_ids;
  std::vector<StoredRange> entries(kMaxRangeCount);
  const auto size_bytes = ReadFullyAt(file.Get(), 0, std::as_writable_bytes(std::span(entries)));
  entries.resize(size_bytes.value_or(0) / sizeof(StoredRange));
  for (const StoredRange& entry : entries) {
    MergeRange(entry.clone_id, entry.offset, entry.end);
    if (entry.offset == 0 && entry.end == kCompleteEnd) complete_ids.insert(entry.clone_id);
  }
  return complete_ids;
}

bool ReadRanges::AddRange(uint32_t clone_id, uint64_t offset, uint64_t end,
                          uint64_t result_size_bytes) {
  MergeRange(clone_id, offset, end);
  const auto first = ranges_[clone_id].begin();
  const bool is_complete = first->first == 0 && first->second >= result_size_bytes;
  if (is_complete) ranges_[clone_id] = {{0, kCompleteEnd}};
  SaveRanges();
  return is_complete;
}

void ReadRanges::MergeRange(uint32_t clone_id, uint64_t offset, uint64_t end) {
  std::map<uint64_t, uint64_t>& ranges = ranges_[clone_id];
  for (const auto next = ranges.upper_bound(end);
       next != ranges.begin() && std::prev(next)->second >= offset; ranges.erase(std::prev(next))) {
    offset = std::min(offset, std::prev(next)->first);
    end = std::max(end, std::prev(next)->second);
  }
  if (offset == 0 || ranges.size() < kMaxRangeCount) ranges[offset] = end;
}

void ReadRanges::SaveRanges() const {
  std::vector<StoredRange> entries;
  for (const auto& [clone_id, ranges] : ranges_) {
    for (const auto& [offset, end] : ranges) {
      if (entries.size() == kMaxRangeCount) break;
      entries.push_back({clone_id, offset, end});
    }
  }
  const UniqueFd file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (file.IsValid()) WriteFullyAt(file.Get(), 0, std::as_bytes(std::span(entries))).IgnoreError();
}

}  // namespace flockfork
