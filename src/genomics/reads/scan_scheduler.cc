#include "genomics/reads/scan_scheduler.h"

#include <pthread.h>

#include <algorithm>

#include "base/machine.h"
#include "genomics/lanes/stored_lane.h"
#include "genomics/reads/lane_spool.h"
#include "genomics/reads/range_joiner.h"
#include "genomics/reads/remote_spool.h"

namespace flockfork {
namespace {

// A range has at most this share of the bytes before it, so that the first tasks start early.
constexpr uint64_t kRangeGrowthDivisor = 32;

// In ranges. The tasks of half of them outlast a trace and a scan that are both repeated.
size_t GetLookahead(const ScanPool& pool) {
  return pool.submit_scan ? 12 * pool.host_count + 8 : 2;
}

// More would take the storage from the tasks, and from the ranges that are needed first.
size_t GetMaxTraceCount(const ScanPool& pool) { return pool.host_count + 4; }

}  // namespace

ScanScheduler::ScanScheduler(const LaneFiles& lanes, JobStorage& storage, const ScanSizes& sizes,
                             proto::ScanRequest globs, ScanPool pool)
    : lanes_(lanes),
      storage_(storage),
      sizes_(sizes),
      globs_(std::move(globs)),
      new_pool_(std::move(pool)),
      thread_([this](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), "input-scan");
        const std::stop_callback wake(stop_token, [this] { wake_event_->Notify(); });
        if (absl::Status status = ScanLanes(stop_token); !status.ok()) PublishRange(status);
      }) {}

void ScanScheduler::SetPool(ScanPool pool) {
  const absl::MutexLock lock(&mutex_);
  new_pool_ = std::move(pool);
  wake_event_->Notify();
}

absl::StatusOr<ScannedRange> ScanScheduler::TakeRange(const std::stop_token& stop_token) {
  const absl::MutexLock lock(&mutex_);
  const auto has_range = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !finished_ranges_.empty();
  };
  if (!finished_ranges_changed_.WaitUntil(mutex_, TimePoint::max(), stop_token, has_range)) {
    return absl::CancelledError("reading was cancelled");
  }
  absl::StatusOr<ScannedRange> range = std::move(finished_ranges_.front());
  finished_ranges_.pop_front();
  finished_ranges_changed_.NotifyAll();
  wake_event_->Notify();
  return range;
}

void ScanScheduler::PublishRange(absl::StatusOr<ScannedRange> range) {
  has_failed_ = !range.ok() || range->result.has_error();
  const absl::MutexLock lock(&mutex_);
  finished_ranges_.push_back(std::move(range));
  finished_ranges_changed_.NotifyAll();
}

absl::Status ScanScheduler::ScanLanes(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested() && !has_failed_) {
    size_t finished_count = 0;
    {
      const absl::MutexLock lock(&mutex_);
      pool_ = new_pool_;
      finished_count = finished_ranges_.size();
    }
    while (planned_lane_index_ < lanes_.size() &&
           finished_count + ranges_.size() < GetLookahead(pool_)) {
      FF_RETURN_IF_ERROR(PlanRange());
    }
    StartScans();
    StartTraces(finished_count);
    ResolveTraces();
    StartScans();
    if (!ranges_.empty() && ranges_[0].kind == LaneKind::kSequential) {
      FF_RETURN_IF_ERROR(ScanSequentialLane(stop_token));
      ranges_.pop_front();
    } else if (!ranges_.empty() && ranges_[0].scan.IsReady()) {
      FF_RETURN_IF_ERROR(JoinFirstRange());
    } else {
      wake_event_->WaitUntil(TimePoint::max());
    }
  }
  return absl::OkStatus();
}

absl::Status ScanScheduler::PlanRange() {
  const LaneFile& lane = *lanes_[planned_lane_index_];
  const uint64_t lane_bytes = lane.GetLocation().size_bytes();
  Range range{.lane_index = planned_lane_index_, .begin_offset = planned_lane_bytes_};
  if (range.begin_offset == 0) {
    range.context.emplace();
    planned_lane_kind_ = LaneKind::kSequential;
    if (lane.HasRanges()) {
      std::string prefix(std::min<uint64_t>(lane_bytes, kArchiveSignatureBytes), '\0');
      FF_RETURN_IF_ERROR(AddContext(lane.ReadRange(0, prefix).status(), lane.GetPath()));
      if (!HasArchiveSignature(prefix)) planned_lane_kind_ = LaneKind::kText;
      if (prefix.starts_with(kGzipMagicBytes)) planned_lane_kind_ = LaneKind::kGzip;
    } else {
      FF_RETURN_IF_ERROR(AddContext(lane.CheckUnchanged(), lane.GetPath()));
    }
  }
  range.kind = planned_lane_kind_;
  if (range.begin_offset == 0 || range.kind == LaneKind::kText) {
    range.start = {8 * range.begin_offset};
  }
  // The first ranges are small, so that the first tasks start early.
  const uint64_t range_bytes =
      range.kind == LaneKind::kSequential
          ? lane_bytes
          : std::min(lane_bytes - range.begin_offset,
                     std::clamp(std::bit_floor(planned_input_bytes_ / kRangeGrowthDivisor),
                                sizes_.min_range_bytes, sizes_.max_range_bytes));
  planned_input_bytes_ += range_bytes;
  range.ends_lane = range.begin_offset + range_bytes == lane_bytes;
  range.end_offset = range.begin_offset + range_bytes + (range.ends_lane ? 1 : 0);
  range.is_local =
      planned_input_bytes_ <= sizes_.local_bytes || !IsInSharedStorage(lane.GetLocation());
  planned_lane_index_ += range.ends_lane ? 1 : 0;
  planned_lane_bytes_ = range.ends_lane ? 0 : range.end_offset;
  ranges_.push_back(std::move(range));
  return absl::OkStatus();
}

proto::ScanRequest ScanScheduler::CreateRequest(const Range& range) const {
  constexpr uint64_t kMaxCheckpointIntervalBytes = uint64_t{4} << 20;
  proto::ScanRequest request = globs_;
  *request.mutable_location() = lanes_[range.lane_index]->GetLocation();
  request.set_bam_mates(lanes_[range.lane_index]->GetBamMates());
  request.set_is_gzip(range.kind == LaneKind::kGzip);
  request.set_is_compressed(request.is_gzip());
  request.set_starts_spool(range.kind == LaneKind::kSequential);
  *request.mutable_start() =
      EncodePosition(range.start.value_or(GzipPosition{8 * range.begin_offset}));
  request.set_end_offset(range.end_offset);
  request.set_traces_window(!range.start.has_value());
  if (range.copy.has_value()) *request.mutable_range_copy() = *range.copy;
  if (range.context.has_value()) *request.mutable_context() = *range.context;
  request.set_checkpoint_interval_bytes(
      std::min((range.end_offset - range.begin_offset) / 2, kMaxCheckpointIntervalBytes));
  return request;
}

bool ScanScheduler::CanStartCall(const Range& range) const {
  constexpr size_t kMaxSpoolCount = 4;
  const bool uses_pool = !range.is_local && pool_.submit_scan;
  if (range.kind == LaneKind::kSequential) {
    return uses_pool &&
           range.lane_index - ranges_[0].lane_index < std::min(pool_.host_count, kMaxSpoolCount);
  }
  return uses_pool || &range == &ranges_.front() ||
         local_call_count_ < std::clamp<size_t>(GetUsableCoreCount() / 2, 1, 4);
}

ScanScheduler::Call ScanScheduler::StartCall(const Range& range,
                                             const proto::ScanRequest& request) {
  const auto promise = std::make_shared<std::promise<absl::StatusOr<proto::ScanResult>>>();
  Call call{promise->get_future()};
  call.copy_owner = std::make_shared<std::optional<JobFileOwner>>();
  const auto finish =
      [promise, event = wake_event_, copy_owner = call.copy_owner,
       client = storage_.GetLease().GetClient()](absl::StatusOr<proto::ScanResult> result) {
        if (result.ok() && result->has_range_copy()) {
          copy_owner->emplace(client, result->range_copy().extent().file());
        }
        promise->set_value(std::move(result));
        event->Notify();
      };
  if (!range.is_local && pool_.submit_scan) {
    pool_.submit_scan(request, finish);
    return call;
  }
  ++local_call_count_;
  call.thread = std::jthread([this, &lane = *lanes_[range.lane_index], request, finish] {
    auto result = RunScanRequest(request, [&lane](uint64_t offset, std::span<char> bytes) {
      return AddContext(lane.ReadRange(offset, bytes).status(), lane.GetPath());
    });
    --local_call_count_;
    finish(std::move(result));
  });
  return call;
}

void ScanScheduler::ResolveTraces() {
  for (size_t index = 0; index + 1 < ranges_.size(); ++index) {
    Range& range = ranges_[index];
    const bool is_new = range.trace_call.IsReady();
    if (is_new) {
      const proto::ScanResult result = range.trace_call.result.get().value_or(proto::ScanResult());
      range.trace = result.trace();
      if (result.has_range_copy()) range.copy = result.range_copy();
    }
    if (!range.trace.has_value() || ranges_[index + 1].start.has_value()) continue;
    if (is_new || range.start.has_value()) {
      ranges_[index + 1].start = ApplyWindowTrace(*range.trace, range.start);
    }
  }
}

void ScanScheduler::StartScans() {
  for (Range& range : ranges_) {
    if (!range.start.has_value() || range.scan.result.valid() || !CanStartCall(range)) continue;
    // Only the scan that the consumer needs next does not wait for the copy of its trace.
    if (range.trace_call.result.valid() && &range != &ranges_.front()) continue;
    range.has_scan_with_context = range.context.has_value();
    range.scan = StartCall(range, CreateRequest(range));
  }
}

// Each scan gives the start of the next one. A trace costs as much as a scan, so traces start only
// once that chain falls behind the consumer, and then cover the whole lookahead.
void ScanScheduler::StartTraces(size_t finished_count) {
  const auto needs_trace = [](const Range& range) {
    return !range.start.has_value() && !range.ends_lane && !range.trace_call.result.valid() &&
           !range.trace.has_value();
  };
  const size_t covered_count = std::ranges::find_if(ranges_, needs_trace) - ranges_.begin();
  if (pool_.submit_scan && finished_count + covered_count <= GetLookahead(pool_) / 2) {
    for (Range& range : ranges_) range.may_trace = true;
  }
  size_t trace_count = std::ranges::count_if(ranges_, [](const Range& range) {
    return range.trace_call.result.valid() && !range.trace_call.IsReady();
  });
  for (Range& range : ranges_) {
    if (trace_count >= GetMaxTraceCount(pool_)) break;
    if (range.may_trace && needs_trace(range) && CanStartCall(range)) {
      range.trace_call = StartCall(range, CreateRequest(range));
      ++trace_count;
    }
  }
}

// Leaves the range without a scan if it needs another.
absl::Status ScanScheduler::JoinFirstRange() {
  Range& range = ranges_.front();
  const size_t lane_index = range.lane_index;
  const bool is_gzip = range.kind == LaneKind::kGzip;
  absl::StatusOr<proto::ScanResult> result = range.scan.result.get();
  if (result.ok() && !range.has_scan_with_context &&
      !AdoptScanResult(*range.context, is_gzip, *result)) {
    return absl::OkStatus();
  }
  // After this check, the checksums of the chunks are those of the original file.
  if (!range.is_local && (!result.ok() || IsLastResult(*result))) {
    FF_RETURN_IF_ERROR(
        AddContext(lanes_[lane_index]->CheckUnchanged(), lanes_[lane_index]->GetPath()));
  }
  FF_RETURN_IF_ERROR(result.status());
  const uint64_t first_chunk_index = GetChunkIndex(range.start->bit_offset);
  FF_RETURN_IF_ERROR(AdvanceRanges(*result));
  PublishRange(ScannedRange{lane_index, is_gzip, first_chunk_index, *std::move(result)});
  return absl::OkStatus();
}

// A scan can end before the end of its range, or after those of further ranges.
absl::Status ScanScheduler::AdvanceRanges(const proto::ScanResult& result) {
  FF_ASSIGN_OR_RETURN(GzipPosition end, DecodePosition(result.end()));
  while (IsLastResult(result) || ranges_.front().end_offset <= end.bit_offset / 8) {
    const bool ends_lane = ranges_.front().ends_lane;
    ranges_.pop_front();
    if (ends_lane) return absl::OkStatus();
    if (ranges_.empty()) FF_RETURN_IF_ERROR(PlanRange());
  }
  Range& range = ranges_.front();
  if (range.start != end) range.scan = {};
  range.start = std::move(end);
  range.context = result.end_context();
  return absl::OkStatus();
}

// This process decodes the lane until there is a pool, and again if the pool's decoder fails.
absl::Status ScanScheduler::ScanSequentialLane(const std::stop_token& stop_token) {
  constexpr size_t kLookahead = 8;
  Range& range = ranges_.front();
  LaneFile& lane = *lanes_[range.lane_index];
  const JobFileClient& job_files = storage_.GetLease().GetClient();
  proto::ScanRequest request = CreateRequest(range);
  std::optional<RemoteSpool> remote_spool;
  std::optional<LaneSpool> local_spool;
  bool has_used_pool = false;
  for (bool is_last = false; !is_last;) {
    if (!has_used_pool && CanStartCall(range)) {
      has_used_pool = true;
      if (!range.scan.result.valid()) range.scan = StartCall(range, request);
      while (!range.scan.IsReady()) {
        if (stop_token.stop_requested()) return absl::OkStatus();
        wake_event_->WaitUntil(TimePoint::max());
      }
      if (const absl::StatusOr<proto::ScanResult> reply = range.scan.result.get(); reply.ok()) {
        storage_.GetLease().AddHost(reply->spool_log().host());
        remote_spool.emplace(job_files, reply->spool_log());
      }
    }
    absl::StatusOr<proto::ScanResult> result;
    if (remote_spool.has_value()) result = remote_spool->ReadResult(stop_token);
    if (!result.ok()) {
      remote_spool.reset();
      if (!local_spool.has_value()) local_spool.emplace(lane, job_files, stop_token);
      result = local_spool->ScanRange(request);
    }
    FF_RETURN_IF_ERROR(AddContext(result.status(), lane.GetPath()));
    is_last = IsLastResult(*result);
    if (is_last && remote_spool.has_value()) {
      FF_RETURN_IF_ERROR(AddContext(lane.CheckUnchanged(), lane.GetPath()));
    }
    const uint64_t first_chunk_index = GetChunkIndex(request.start().bit_offset());
    AdvanceRequest(request, *result);
    PublishRange(ScannedRange{range.lane_index, result->spool().is_gzip(), first_chunk_index,
                              *std::move(result)});
    const absl::MutexLock lock(&mutex_);
    const auto has_space = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return finished_ranges_.size() < kLookahead;
    };
    if (!finished_ranges_changed_.WaitUntil(mutex_, TimePoint::max(), stop_token, has_space)) break;
    pool_ = new_pool_;
  }
  return absl::OkStatus();
}

}  // namespace flockfork
