#include "map/job/collation_driver.h"

#include <algorithm>

#include "genomics/reads/range_decoder.h"

namespace flockfork {

CollationDriver::CollationDriver(const BamInputs& inputs, size_t input_count, JobQueue& queue,
                                 OutputDriver& output_driver)
    : inputs_(inputs),
      splits_mates_(input_count > 1),
      queue_(queue),
      output_driver_(output_driver),
      context_(output_driver.AttachInputStage(*this)) {}

absl::StatusOr<std::optional<ScannedRange>> CollationDriver::TakeRange(
    size_t input_index, size_t lane_index, const proto::ScanRequest& globs,
    const std::stop_token& stop_token) {
  const auto entry = inputs_.collated_lanes.find(lane_index);
  if (entry == inputs_.collated_lanes.end()) return std::nullopt;
  const LaneFile& lane = *entry->second;
  proto::DecodeRequest decode_request;
  *decode_request.mutable_location() = lane.GetLocation();
  decode_request.set_reference_path(inputs_.reference_path);
  proto::CollateRequest collate_request;
  collate_request.set_splits_mates(splits_mates_);
  *collate_request.mutable_scan() = globs;
  collate_request.mutable_scan()->mutable_location()->set_name(lane.GetPath());
  std::optional<ScannedRange> range;
  FF_RETURN_IF_ERROR(output_driver_.WaitForInputStage(stop_token, [&] {
    collators_.try_emplace(lane_index, decode_request, collate_request, context_);
    return AdvanceCursor(input_index, lane_index, range);
  }));
  if (!range.has_value()) FF_RETURN_IF_ERROR(AddContext(lane.CheckUnchanged(), lane.GetPath()));
  return range;
}

bool CollationDriver::AdvanceCursor(size_t input_index, size_t lane_index,
                                    std::optional<ScannedRange>& range) {
  LaneCollator& collator = collators_.at(lane_index);
  const std::optional<size_t> range_count = collator.GetRangeCount();
  if (!range_count.has_value()) return false;
  Cursor& cursor = cursors_[{input_index, lane_index}];
  while (cursor.pass_index < (splits_mates_ ? 1 : 2)) {
    const proto::CollatedRange* const content = collator.RequestRange(cursor.range_index);
    const size_t end_index = std::min(*range_count, cursor.range_index + 2 * context_.clone_count);
    for (size_t index = cursor.range_index + 1; index < end_index; ++index) {
      collator.RequestRange(index);
    }
    if (content == nullptr) return false;
    const int text_index = splits_mates_ ? static_cast<int>(input_index) : cursor.pass_index;
    const auto& scans = content->texts(text_index).scans();
    if (const int index = cursor.scan_index++; index < scans.size()) {
      range = ScannedRange{
          .lane_index = lane_index,
          .first_chunk_index = index == 0 ? 0 : GetChunkIndex(scans[index - 1].end().bit_offset()),
          .result = scans[index]};
      range->result.set_ends_collated_text(range->result.ends_lane());
      range->result.clear_ends_lane();
      proto::CollatedTextId& text_id = *range->result.mutable_collated_text();
      text_id.set_lane_index(lane_index);
      text_id.set_range_index(cursor.range_index);
      text_id.set_text_index(text_index);
      return true;
    }
    cursor.scan_index = 0;
    if (++cursor.range_index == *range_count) cursor = {.pass_index = cursor.pass_index + 1};
  }
  return true;
}

absl::StatusOr<std::string> CollationDriver::ReadText(proto::TaskReads reads) {
  absl::StatusOr<std::string> text;
  while (!text.ok()) {
    FF_RETURN_IF_ERROR(output_driver_.WaitForInputStage({}, [&] { return ResolveReads(reads); }));
    FF_RETURN_IF_ERROR(output_driver_.ReadOrReportLoss([&](const JobFileReadOptions& options) {
      StorageAccess access = queue_.GetStorage().GetAccess();
      access.losses = options.losses;
      text = ReadTaskText(reads, access, OpenSequentialLane);
      return text.ok() || HasLostCollatedText(reads, *options.losses)
                 ? text.status()
                 : absl::FailedPreconditionError(text.status().message());
    }));
  }
  return text;
}

bool CollationDriver::ResolveReads(proto::TaskReads& reads) {
  bool is_resolved = true;
  for (proto::ReadSegment& segment : *reads.mutable_segments()) {
    if (!segment.has_collated_text()) continue;
    const proto::CollatedTextId& text_id = segment.collated_text();
    LaneCollator& collator = collators_.at(text_id.lane_index());
    const proto::CollatedRange* const content = collator.RequestRange(text_id.range_index());
    is_resolved &= content != nullptr;
    if (content == nullptr) continue;
    auto offset = content->texts(text_id.text_index()).chunk_offsets().begin() +
                  static_cast<int>(GetChunkIndex(segment.start().bit_offset()));
    segment.clear_spooled_chunks();
    for (; segment.spooled_chunks_size() < segment.chunk_checksums_size(); ++offset) {
      proto::JobFileExtent& extent = *segment.add_spooled_chunks();
      *extent.mutable_file() = collator.GetRangeFile(text_id.range_index());
      extent.set_offset(offset[0]);
      extent.set_size_bytes(offset[1] - offset[0]);
    }
  }
  return is_resolved;
}

void CollationDriver::ApplyLoss(const Loss& loss) {
  for (auto& [lane_index, collator] : collators_) collator.ApplyLoss(loss);
}

void CollationDriver::ResolvePayload(const TaskPayload& payload, PayloadCallback submit) {
  waiting_tasks_.push_back({.payload = payload, .submit = std::move(submit)});
  FF_CHECK(ParseTaskPayload(payload.JoinParts(), waiting_tasks_.back().input).ok());
  HandleChange();
}

void CollationDriver::HandleChange() {
  for (const auto& [lane_index, collator] : collators_) {
    if (!collator.GetError().ok()) queue_.FailJob(collator.GetError());
  }
  waiting_tasks_.remove_if([this](WaitingTask& task) {
    bool is_resolved = true;
    for (proto::TaskReads& reads : *task.input.mutable_reads()) is_resolved &= ResolveReads(reads);
    if (!is_resolved) return false;
    // The owners of the original parts keep the spools of other lanes.
    std::ranges::fill(task.payload.parts, "");
    task.payload.AppendPart(ShareString(task.input.SerializeAsString()));
    task.submit(std::move(task.payload));
    return true;
  });
}

}  // namespace flockfork
