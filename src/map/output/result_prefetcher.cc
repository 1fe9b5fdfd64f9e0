#include "map/output/result_prefetcher.h"

#include <algorithm>

#include "base/page.h"

namespace flockfork {
namespace {

// One connection does not fill the link, so several ranges are read at a time. They wait in their
// encoded form, and the better that compresses, the longer they are and the more hosts they span.
// journal/map-merge.md has the measurements.
constexpr size_t kMaxPendingRanges = 16;
constexpr uint64_t kEncodedRangeBytes = 8 * kChunkBytes;
constexpr uint64_t kMaxRangeBytes = 32 * kChunkBytes;

bool IsCommitted(const SliceProgress& slice) {
  return slice.result_bytes.has_value() && !slice.inputs.empty();
}

// A program that exits with status 0 without having been given all its records, for example because
// it called exec, has produced incomplete output.
absl::Status CheckSliceWasRead(const SliceProgress& slice, uint32_t clone_id) {
  for (size_t input_index = 0; input_index < slice.inputs.size(); ++input_index) {
    if (slice.feeds.at(input_index).record_count != slice.inputs[input_index].record_count) {
      return absl::DataLossError(absl::StrFormat(
          "clone %d exited before it had read all %d records of its slice of input %d, so its "
          "output is incomplete",
          clone_id, slice.inputs[input_index].record_count, input_index + 1));
    }
  }
  return absl::OkStatus();
}

}  // namespace

ResultPrefetcher::ResultPrefetcher(const AdminClient& client, std::string fork_id,
                                   const JobState& state)
    : client_(client),
      fork_id_(std::move(fork_id)),
      state_(state),
      range_bytes_(kEncodedRangeBytes) {}

absl::StatusOr<std::optional<OutputChunk>> ResultPrefetcher::ReadChunk() {
  FF_RETURN_IF_ERROR(StartRanges());
  while (ready_chunks_.empty() && pending_ranges_.empty()) {
    if (next_clone_id_ > state_.GetSliceCount()) return std::nullopt;
    FF_RETURN_IF_ERROR(state_.WaitForProgress([this](const JobProgress& progress) {
      return IsCommitted(progress.slices[next_clone_id_ - 1]);
    }));
    FF_RETURN_IF_ERROR(StartRanges());
  }
  if (ready_chunks_.empty()) {
    auto range = std::move(pending_ranges_.front());
    pending_ranges_.pop_front();
    FF_ASSIGN_OR_RETURN(ready_chunks_, range.get());
    AdaptRangeSize();
  }
  OutputChunk chunk = std::move(ready_chunks_.front());
  ready_chunks_.pop_front();
  return chunk;
}

absl::Status ResultPrefetcher::StartRanges() {
  while (pending_ranges_.size() < kMaxPendingRanges) {
    FF_ASSIGN_OR_RETURN(
        const std::optional<Range> range,
        state_.ReadProgress(std::bind_front(&ResultPrefetcher::SelectNextRange, this)));
    if (!range.has_value()) break;
    pending_ranges_.push_back(
        std::async(std::launch::async, &ResultPrefetcher::ReadRange, this, *range));
  }
  return absl::OkStatus();
}

// Returns std::nullopt at a slice that is not yet committed, and after the last one.
absl::StatusOr<std::optional<ResultPrefetcher::Range>> ResultPrefetcher::SelectNextRange(
    const JobProgress& progress) {
  for (; next_clone_id_ <= progress.slices.size(); ++next_clone_id_) {
    const SliceProgress& slice = progress.slices[next_clone_id_ - 1];
    if (!IsCommitted(slice)) break;
    FF_RETURN_IF_ERROR(CheckSliceWasRead(slice, next_clone_id_));
    if (slice.inputs[0].record_count == 0 && next_clone_id_ > 1) continue;
    const uint64_t unread_bytes = slice.result_bytes.value_or(0) - next_offset_;
    const Range range{next_clone_id_, next_offset_, std::min(unread_bytes, range_bytes_),
                      /*ends_slice=*/unread_bytes <= range_bytes_};
    next_offset_ = range.ends_slice ? 0 : next_offset_ + range.size_bytes;
    if (range.ends_slice) ++next_clone_id_;
    return range;
  }
  return std::nullopt;
}

// Runs on its own thread, and returns at least one chunk.
absl::StatusOr<ResultPrefetcher::Chunks> ResultPrefetcher::ReadRange(Range range) const {
  Chunks chunks;
  uint64_t total_bytes = 0;
  const auto append = [&](EncodedChunk chunk) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const size_t byte_count, GetDecodedSize(chunk));
    total_bytes += byte_count;
    chunks.push_back({.clone_id = range.clone_id,
                      .is_compressed = chunk.is_compressed,
                      .data = {chunk.data.begin(), chunk.data.end()}});
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(range.size_bytes == 0
                         ? append({})
                         : client_.ReadEncodedResult(fork_id_, range.clone_id, append, range.offset,
                                                     range.size_bytes));
  if (total_bytes != range.size_bytes) {
    return absl::DataLossError(
        absl::StrFormat("the result of clone %d has %d bytes at offset %d, but %d were expected",
                        range.clone_id, total_bytes, range.offset, range.size_bytes));
  }
  chunks.front().starts_slice = range.offset == 0;
  chunks.back().ends_slice = range.ends_slice;
  return chunks;
}

// Sets the size of later ranges from the compression of ready_chunks_.
void ResultPrefetcher::AdaptRangeSize() {
  // Only the last chunk can be short.
  const size_t full_chunk_count = ready_chunks_.size() - 1;
  if (full_chunk_count == 0) return;
  uint64_t encoded_bytes = 0;
  for (size_t index = 0; index < full_chunk_count; ++index) {
    encoded_bytes += ready_chunks_[index].data.size();
  }
  const uint64_t size_bytes = kEncodedRangeBytes * full_chunk_count * kChunkBytes / encoded_bytes;
  range_bytes_ = std::min(RoundUp(size_bytes, kChunkBytes), kMaxRangeBytes);
}

}  // namespace flockfork
