#include "job_output/part_scheduler.h"

#include <algorithm>

#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

constexpr size_t kMaxLocalWriteCount = 4;
// Until one has succeeded, this many tasks at a time try whether hosts reach the destination.
constexpr size_t kProbeTaskCount = 4;
constexpr size_t kMaxFailedProbeCount = 12;
// After those failures, which can all be of one host, one in this many parts still tries.
constexpr uint32_t kProbeInterval = 64;
constexpr int kMaxTasksPerPart = 3;

}  // namespace

void PartScheduler::AppendOutput(size_t index, const std::string& literal) {
  planner_.AppendPiece({.output_index = index,
                        .literal = std::make_shared<proto::StoredBytes>(
                            EncodeBytes(literal, /*should_compress=*/false)),
                        .size_bytes = literal.size()});
  planner_.AppendPiece(
      {.output_index = index, .size_bytes = outputs_[index].summary->output().size_bytes()});
  while (std::optional<Part> part = planner_.TakePart()) {
    const bool is_inline = std::ranges::none_of(
        part->pieces, [this](const Piece& piece) { return GetBytes(piece).has_file(); });
    const uint32_t part_index = part->index;
    waiting_indexes_.insert(part_index);
    receipts_.emplace_back();
    parts_.emplace(part_index, UnwrittenPart{.part = *std::move(part), .is_local = is_inline});
  }
}

std::optional<PartScheduler::Write> PartScheduler::StartWrite() {
  const bool uses_tasks = has_successful_task_ || failed_task_count_ < kMaxFailedProbeCount;
  const bool can_start_task =
      task_count_ < (has_successful_task_ ? max_task_count_ : kProbeTaskCount);
  const bool can_write_locally = local_write_count_ < kMaxLocalWriteCount;
  if (!can_start_task && !can_write_locally) return std::nullopt;
  for (const uint32_t part_index : waiting_indexes_) {
    UnwrittenPart& entry = parts_.at(part_index);
    entry.is_local |= !uses_tasks && part_index % kProbeInterval != 0;
    if (!(entry.is_local ? can_write_locally : can_start_task)) continue;
    if (!AreAvailable(entry.part.pieces)) continue;
    ++(entry.is_local ? local_write_count_ : task_count_);
    waiting_indexes_.erase(part_index);
    return Write{DescribePart(entry.part), entry.is_local};
  }
  return std::nullopt;
}

absl::Status PartScheduler::FinishWrite(uint32_t part_index, const proto::TaskSummary& summary,
                                        bool prefers_local) {
  UnwrittenPart& entry = parts_.at(part_index);
  --(entry.is_local ? local_write_count_ : task_count_);
  if (!summary.has_failure()) {
    has_successful_task_ |= !entry.is_local;
    receipts_[part_index] = summary.receipt();
    parts_.erase(part_index);
    return absl::OkStatus();
  }
  const proto::TaskSummary::Failure& failure = summary.failure();
  if (!prefers_local && failure.unreachable_hosts().empty() && failure.lost_file_ids().empty()) {
    if (entry.is_local) return absl::FailedPreconditionError(failure.message());
    ++failed_task_count_;
    ++entry.failure_count;
  }
  entry.is_local |= prefers_local || entry.failure_count >= kMaxTasksPerPart;
  waiting_indexes_.insert(part_index);
  return absl::OkStatus();
}

size_t PartScheduler::FindOutputOfUnwrittenPart() const {
  return parts_.empty() ? SIZE_MAX : parts_.begin()->second.part.pieces.front().output_index;
}

size_t PartScheduler::FindOutputOfTail() const {
  return planner_.GetTail().empty() ? SIZE_MAX : planner_.GetTail().front().output_index;
}

std::optional<proto::WriteRequest> PartScheduler::DescribeTail() const {
  if (!parts_.empty()) return std::nullopt;
  const Part tail{.pieces = {planner_.GetTail().begin(), planner_.GetTail().end()}};
  return AreAvailable(tail.pieces) ? std::optional(DescribePart(tail)) : std::nullopt;
}

bool PartScheduler::AreAvailable(const std::vector<Piece>& pieces) const {
  return std::ranges::all_of(pieces, [this](const Piece& piece) {
    return piece.literal != nullptr || outputs_[piece.output_index].state == Producer::kAvailable;
  });
}

const proto::StoredBytes& PartScheduler::GetBytes(const Piece& piece) const {
  return piece.literal != nullptr ? *piece.literal : outputs_[piece.output_index].summary->output();
}

proto::WriteRequest PartScheduler::DescribePart(const Part& part) const {
  proto::WriteRequest request;
  request.set_part_index(part.index);
  request.set_offset(part.offset);
  for (const Piece& piece : part.pieces) {
    *request.add_pieces() = SliceBytes(GetBytes(piece), piece.offset, piece.size_bytes);
  }
  return request;
}

}  // namespace flockfork
