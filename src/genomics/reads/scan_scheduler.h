#pragma once

#include <deque>
#include <future>
#include <thread>

#include "base/step_thread.h"
#include "genomics/lanes/lane_file.h"
#include "genomics/reads/range_decoder.h"
#include "job_files/job_file_owner.h"

namespace flockfork {

// The hosts that scan for a job.
struct ScanPool {
  // Runs RunScanTask on any of them. Must not block. The callback can run on any thread.
  std::function<void(const proto::ScanRequest&,
                     std::function<void(absl::StatusOr<proto::ScanResult>)>)>
      submit_scan;
  size_t host_count = 0;
};

// The sizes are multiples of RangeDecoder::kTextPieceBytes. They do not affect the cuts.
struct ScanSizes {
  uint64_t min_range_bytes = uint64_t{1} << 20;
  uint64_t max_range_bytes = uint64_t{16} << 20;
  // This process scans the start of each input, which is faster than a round trip.
  uint64_t local_bytes = uint64_t{2} << 20;
};

// A result that is known to continue the previous one.
struct ScannedRange {
  size_t lane_index = 0;
  bool is_gzip = false;
  uint64_t first_chunk_index = 0;
  proto::ScanResult result;
};

// Scans the ranges of one input concurrently, a bounded distance ahead of the consumer.
class ScanScheduler {
 public:
  // `globs` has only the globs of each request.
  ScanScheduler(const LaneFiles& lanes, JobStorage& storage, const ScanSizes& sizes,
                proto::ScanRequest globs, ScanPool pool);

  void SetPool(ScanPool pool);

  // Returns the ranges of all lanes in order. Nothing follows an error of either kind.
  absl::StatusOr<ScannedRange> TakeRange(const std::stop_token& stop_token);

 private:
  struct Call {
    std::future<absl::StatusOr<proto::ScanResult>> result;
    std::jthread thread;                                      // Of a call in this process.
    std::shared_ptr<std::optional<JobFileOwner>> copy_owner;  // Of the result's `range_copy`.

    bool IsReady() const {
      return result.valid() && result.wait_for(0s) == std::future_status::ready;
    }
  };

  enum class LaneKind { kText, kGzip, kSequential };

  // A sequential lane is one range, whose `scan` starts a decoder on the pool.
  struct Range {
    size_t lane_index = 0;
    LaneKind kind = LaneKind::kSequential;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
    bool ends_lane = true;
    bool is_local = false;
    std::optional<GzipPosition> start;  // A guess, unless there is a context.
    std::optional<proto::ScanContext> context;
    Call scan;
    bool has_scan_with_context = false;
    bool may_trace = false;
    Call trace_call;
    std::optional<proto::WindowTrace> trace;
    std::optional<proto::RangeCopy> copy;
  };

  absl::Status ScanLanes(const std::stop_token& stop_token);
  absl::Status PlanRange();
  proto::ScanRequest CreateRequest(const Range& range) const;
  bool CanStartCall(const Range& range) const;
  Call StartCall(const Range& range, const proto::ScanRequest& request);
  void ResolveTraces();
  void StartScans();
  void StartTraces(size_t finished_count);
  absl::Status JoinFirstRange();
  absl::Status AdvanceRanges(const proto::ScanResult& result);
  absl::Status ScanSequentialLane(const std::stop_token& stop_token);
  void PublishRange(absl::StatusOr<ScannedRange> range);

  const LaneFiles& lanes_;
  JobStorage& storage_;
  const ScanSizes sizes_;
  const proto::ScanRequest globs_;
  const std::shared_ptr<WakeEvent> wake_event_ = std::make_shared<WakeEvent>();
  std::atomic<size_t> local_call_count_ = 0;

  absl::Mutex mutex_;
  ScanPool new_pool_ ABSL_GUARDED_BY(mutex_);
  std::deque<absl::StatusOr<ScannedRange>> finished_ranges_ ABSL_GUARDED_BY(mutex_);
  ConditionVariable finished_ranges_changed_;

  // Only thread_ uses these.
  ScanPool pool_;
  std::deque<Range> ranges_;  // The first one has a context.
  size_t planned_lane_index_ = 0;
  LaneKind planned_lane_kind_ = LaneKind::kSequential;
  uint64_t planned_lane_bytes_ = 0;
  uint64_t planned_input_bytes_ = 0;
  bool has_failed_ = false;

  std::jthread thread_;
};

}  // namespace flockfork
