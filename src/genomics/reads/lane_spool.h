#pragma once

#include <deque>
#include <future>

#include "genomics/lanes/lane_reader.h"
#include "genomics/reads/range_scanner.h"
#include "job_files/job_file_client.h"

namespace flockfork {

// Scans a lane that can be decoded only in order, and copies its chunks to job files of this host,
// from which tasks read them. The caller removes those files. Not thread-safe.
class LaneSpool {
 public:
  // Waits for the first chunk.
  LaneSpool(LaneFile& lane, JobFileClient job_files, const std::stop_token& stop_token);

  // Sets the request's format and end. `request` has a context, and does not start before an
  // earlier one.
  absl::StatusOr<proto::ScanResult> ScanRange(proto::ScanRequest request);

 private:
  struct Chunk {
    SharedBytes content;
    std::future<std::string> gzip_member;  // Of text, until it is written.
    proto::JobFileExtent extent;
  };

  absl::StatusOr<SharedBytes> ReadChunk(uint64_t chunk_index);
  absl::Status WriteChunks(size_t remaining_count);
  absl::Status WriteChunk(Chunk& chunk);

  LaneReader reader_;
  const JobFileClient job_files_;
  const std::stop_token stop_token_;
  uint64_t read_chunk_count_ = 0;
  std::deque<Chunk> chunks_;  // The last ones read, from the start of the current range on.
  size_t unwritten_count_ = 0;
  JobFile file_;
  uint64_t file_bytes_ = 0;
  absl::Status write_status_;
};

// Makes `request` ask for the range after `result`.
inline void AdvanceRequest(proto::ScanRequest& request, const proto::ScanResult& result) {
  *request.mutable_start() = result.end();
  *request.mutable_context() = result.end_context();
}

inline bool IsLastResult(const proto::ScanResult& result) {
  return result.ends_lane() || result.has_error();
}

}  // namespace flockfork
