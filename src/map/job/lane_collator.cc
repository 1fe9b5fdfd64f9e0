#include "map/job/lane_collator.h"

#include <algorithm>
#include <cmath>

#include "genomics/lanes/checked_file_reader.h"

namespace flockfork {
namespace {

constexpr size_t kTasksPerClone = 32;

// More tasks add parallelism, but each range reads from each run.
uint64_t SelectTaskBytes(uint64_t lane_bytes) {
  constexpr uint64_t kMinBytes = 64 << 10;
  constexpr uint64_t kMaxBytes = 8 << 20;
  return std::clamp(static_cast<uint64_t>(std::sqrt(lane_bytes * kMinBytes)), kMinBytes, kMaxBytes);
}

}  // namespace

LaneCollator::LaneCollator(proto::DecodeRequest decode_request,
                           proto::CollateRequest collate_request, Context context)
    : decode_request_(std::move(decode_request)),
      collate_request_(std::move(collate_request)),
      context_(std::move(context)),
      task_bytes_(SelectTaskBytes(decode_request_.location().size_bytes())) {
  while (decode_tasks_.size() * task_bytes_ < decode_request_.location().size_bytes()) {
    missing_task_indexes_.insert(decode_tasks_.size());
    decode_tasks_.emplace_back();
  }
  StartTasks();
}

std::optional<size_t> LaneCollator::GetRangeCount() const {
  return shuffle_.has_value() ? std::optional(ranges_.size()) : std::nullopt;
}

const proto::CollatedRange* LaneCollator::RequestRange(size_t range_index) {
  if (ranges_[range_index].state == Producer::kAvailable) return &range_contents_[range_index];
  if (ranges_[range_index].state == Producer::kMissing &&
      requested_range_indexes_.insert(range_index).second) {
    StartTasks();
  }
  return nullptr;
}

void LaneCollator::ApplyLoss(const Loss& loss) {
  if (shuffle_.has_value()) shuffle_->ApplyLoss(loss);
  for (size_t index = 0; index < decode_tasks_.size(); ++index) {
    if (!loss.Affects(decode_tasks_[index])) continue;
    decode_tasks_[index].state = Producer::kMissing;
    missing_task_indexes_.insert(index);
  }
  for (Producer& range : ranges_) {
    if (loss.Affects(range)) range.state = Producer::kMissing;
  }
  StartTasks();
}

uint64_t LaneCollator::GetEndOffset(size_t task_index) const {
  return std::min((task_index + 1) * task_bytes_, decode_request_.location().size_bytes());
}

void LaneCollator::StartTasks() {
  if (!shuffle_.has_value()) VerifyGuesses();
  if (!error_.ok() || (shuffle_.has_value() && requested_range_indexes_.empty())) return;
  const size_t max_running_count = kTasksPerClone * context_.clone_count;
  while (!missing_task_indexes_.empty() && running_count_ < max_running_count) {
    StartDecodeTask(missing_task_indexes_.extract(missing_task_indexes_.begin()).value());
  }
  if (!shuffle_.has_value() || !shuffle_->PrepareTables()) return;
  while (!requested_range_indexes_.empty() && running_count_ < max_running_count) {
    StartCollateTask(requested_range_indexes_.extract(requested_range_indexes_.begin()).value());
  }
}

// A guess counts only if the previous task ends exactly there.
void LaneCollator::VerifyGuesses() {
  while (start_positions_.size() <= decode_tasks_.size()) {
    const size_t index = start_positions_.size() - 1;
    Producer& task = decode_tasks_[index];
    if (task.state != Producer::kAvailable) return;
    const uint64_t position = start_positions_.back();
    proto::RecordBounds bounds;
    bounds.ParseFromString(task.summary->collation_result());
    if (!task.summary->has_file() && position >> kVirtualOffsetShift >= GetEndOffset(index)) {
      start_positions_.push_back(position);  // No record starts in the range.
    } else if (index == 0 || bounds.start_position() == position) {
      start_positions_.push_back(bounds.end_position());
      uncollated_checksum_ += task.summary->runs().checksum();
    } else {
      task = {};
      missing_task_indexes_.insert(index);
      return;
    }
  }
  const RunGetter get_runs = &proto::TaskSummary::runs;
  shuffle_.emplace(decode_tasks_, get_runs,
                   SplitRuns(decode_tasks_, get_runs, /*can_split_key=*/false),
                   ShuffleContext{context_.io, context_.losses, context_.on_failure,
                                  std::bind_front(&LaneCollator::StartTasks, this)});
  ranges_.resize(shuffle_->GetRangeCount());
  range_contents_.resize(ranges_.size());
}

void LaneCollator::StartDecodeTask(size_t index) {
  proto::TaskInput input;
  proto::DecodeRequest& request = *input.mutable_decode() = decode_request_;
  request.set_begin_offset(index * task_bytes_);
  request.set_end_offset(GetEndOffset(index));
  if (index < start_positions_.size()) request.set_start_position(start_positions_[index]);
  decode_tasks_[index].state = Producer::kRunning;
  ++running_count_;
  context_.run_task(input, [this, index](SharedSummary summary) {
    --running_count_;
    if (summary->has_failure()) return StartDecodeTask(index);
    if (index + 1 < start_positions_.size() &&
        summary->runs().checksum() != decode_tasks_[index].summary->runs().checksum()) {
      return ReportModifiedInput();
    }
    context_.losses.RecordResult(decode_tasks_[index], std::move(summary));
    StartTasks();
  });
}

void LaneCollator::StartCollateTask(size_t index) {
  proto::TaskInput input;
  *input.mutable_collate() = collate_request_;
  *input.mutable_collate()->mutable_range() = shuffle_->DescribeRange(index);
  ranges_[index].state = Producer::kRunning;
  ++running_count_;
  context_.run_task(input,
                    [this, index, start_time = context_.losses.GetTime()](SharedSummary summary) {
                      --running_count_;
                      if (summary->has_failure()) {
                        ranges_[index].state = Producer::kMissing;
                        requested_range_indexes_.insert(index);
                        context_.on_failure(*summary, start_time);
                      } else {
                        HandleRange(index, std::move(summary));
                      }
                      StartTasks();
                    });
}

void LaneCollator::HandleRange(size_t index, SharedSummary summary) {
  proto::CollatedRange content;
  content.ParseFromString(summary->collation_result());
  if (ranges_[index].summary == nullptr) {
    uncollated_checksum_ -= summary->range_checksum();
    ++collated_range_count_;
  } else if (content.digest() != range_contents_[index].digest()) {
    return ReportModifiedInput();
  }
  if (collated_range_count_ == ranges_.size() && uncollated_checksum_ != 0) {
    return error_.Update(absl::DataLossError(absl::StrFormat(
        "the collated reads of %s do not have the checksum of the decoded ones; check the disks "
        "and the memory of the clones' hosts",
        decode_request_.location().name())));
  }
  range_contents_[index] = std::move(content);
  context_.losses.RecordResult(ranges_[index], std::move(summary));
}

void LaneCollator::ReportModifiedInput() {
  error_.Update(AddContext(MakeModifiedFileError(), decode_request_.location().name()));
}

}  // namespace flockfork
