#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <optional>
#include <vector>

#include "base/file_io.h"
#include "base/spool_file.h"
#include "base/time.h"
#include "genomics/alignments/sort_format.h"

namespace flockfork {

struct FetchedRange {
  UniqueFd file;  // The input of a merge. It is incomplete if there are lost_file_ids.
  std::vector<uint64_t> lost_file_ids;
};

// The transfers of one range, one from each run file, into extents of one file. Thread-safe.
class RangeFetch {
 public:
  explicit RangeFetch(UniqueFd file) : range_{std::move(file)} {}

  void AddTransfer(uint64_t file_id) {
    const absl::MutexLock lock(&mutex_);
    extents_.try_emplace(file_id);
  }

  void WriteChunk(uint64_t file_id, uint64_t total_bytes, uint64_t offset, std::string_view chunk) {
    const absl::MutexLock lock(&mutex_);
    const auto transfer = extents_.find(file_id);
    if (transfer == extents_.end()) return;
    Extent& extent = transfer->second;
    if (offset != extent.received_bytes) {  // Messages can be lost.
      range_.lost_file_ids.push_back(file_id);
      extents_.erase(transfer);
      return;
    }
    extent.received_bytes += chunk.size();
    if (offset == 0) extent.offset = std::exchange(file_bytes_, file_bytes_ + total_bytes);
    write_status_.Update(CheckSpoolSpace(range_.file.Get(), chunk.size()));
    if (write_status_.ok()) {
      write_status_ =
          WriteFullyAt(range_.file.Get(), extent.offset + offset, std::as_bytes(std::span(chunk)));
    }
    if (offset + chunk.size() == total_bytes) extents_.erase(transfer);
    progress_time_ = Clock::now();
  }

  void FailTransfer(uint64_t file_id) {
    const absl::MutexLock lock(&mutex_);
    if (extents_.erase(file_id) > 0) range_.lost_file_ids.push_back(file_id);
  }

  // Returns the result, unless transfers are still making progress.
  std::optional<absl::StatusOr<FetchedRange>> PollResult(Duration timeout) {
    const absl::MutexLock lock(&mutex_);
    // If many transfers stall at once, the likely cause is this host's link or etcd.
    const size_t factor = std::min(extents_.size(), kMaxTimeoutFactor);
    if (Clock::now() < progress_time_ + timeout * static_cast<int>(factor)) return std::nullopt;
    for (const auto& [file_id, extent] : extents_) range_.lost_file_ids.push_back(file_id);
    extents_.clear();
    if (write_status_.ok()) return std::move(range_);
    return AddContext(write_status_, kCloneSpoolError);
  }

 private:
  static constexpr size_t kMaxTimeoutFactor = 8;

  struct Extent {
    uint64_t offset = 0;
    uint64_t received_bytes = 0;
  };

  absl::Mutex mutex_;
  FetchedRange range_ ABSL_GUARDED_BY(mutex_);
  uint64_t file_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // Of the unfinished transfers, by the ID of their run file.
  std::map<uint64_t, Extent> extents_ ABSL_GUARDED_BY(mutex_);
  TimePoint progress_time_ ABSL_GUARDED_BY(mutex_) = Clock::now();
  absl::Status write_status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
