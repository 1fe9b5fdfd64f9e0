#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "map/job_state.h"

namespace flockfork {

// One encoded chunk of a slice's output. A slice without output has one with no data.
struct OutputChunk {
  uint32_t clone_id = 0;
  bool starts_slice = false;
  bool ends_slice = false;
  bool is_compressed = false;
  std::vector<std::byte> data;
};

// Reads the committed results in the order of their slices, ahead of its caller. Its memory does
// not depend on their size. Not thread-safe.
class ResultPrefetcher {
 public:
  // `client` and `state` must outlive the object.
  ResultPrefetcher(const AdminClient& client, std::string fork_id, const JobState& state);

  // Waits until `state` shows that the next slice is committed. Returns std::nullopt after the last
  // chunk. Skips slices without records, except the first, which provides the header.
  absl::StatusOr<std::optional<OutputChunk>> ReadChunk();

 private:
  using Chunks = std::deque<OutputChunk>;

  struct Range {
    uint32_t clone_id = 0;
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    bool ends_slice = false;
  };

  absl::Status StartRanges();
  absl::StatusOr<std::optional<Range>> SelectNextRange(const JobProgress& progress);
  absl::StatusOr<Chunks> ReadRange(Range range) const;
  void AdaptRangeSize();

  const AdminClient& client_;
  const std::string fork_id_;
  const JobState& state_;
  uint32_t next_clone_id_ = 1;
  uint64_t next_offset_ = 0;
  uint64_t range_bytes_;  // A multiple of kChunkBytes.
  Chunks ready_chunks_;
  std::deque<std::future<absl::StatusOr<Chunks>>> pending_ranges_;
};

}  // namespace flockfork
