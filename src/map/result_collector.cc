#include "map/result_collector.h"

#include <algorithm>
#include <deque>
#include <future>

#include "base/page.h"

namespace flockfork {
namespace {

// One connection does not fill the link, so several ranges are read at a time. They wait in their
// encoded form, and the better that compresses, the longer they are and the more hosts they span.
// journal/map-merge.md has the measurements.
constexpr size_t kMaxRangesInFlight = 8;
constexpr uint64_t kEncodedRangeBytes = 8 * kChunkBytes;
constexpr uint64_t kMaxRangeBytes = 32 * kChunkBytes;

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

class ResultCollector {
 public:
  ResultCollector(const AdminClient& client, const std::string& fork_id, JobState& state,
                  OutputMerger& merger)
      : client_(client), fork_id_(fork_id), state_(state), merger_(merger) {}

  absl::Status MergeResults() {
    const size_t clone_count = state_.GetSliceCount();
    const auto is_committed = [this](const JobProgress& progress) {
      const SliceProgress& slice = progress.slices[next_clone_id_ - 1];
      return slice.result_bytes.has_value() && !slice.inputs.empty();
    };
    while (next_clone_id_ <= clone_count || !ranges_.empty()) {
      if (ranges_.empty()) FF_RETURN_IF_ERROR(state_.WaitForProgress(is_committed));
      const bool can_start = next_clone_id_ <= clone_count && ranges_.size() < kMaxRangesInFlight &&
                             state_.ReadProgress(is_committed);
      FF_RETURN_IF_ERROR(can_start ? StartNextRange() : MergeFirstRange());
    }
    return absl::OkStatus();
  }

 private:
  struct BufferedChunk {
    std::vector<std::byte> data;
    bool is_compressed = false;
  };
  using Chunks = std::vector<BufferedChunk>;

  struct Range {
    uint32_t clone_id = 0;
    bool starts_slice = false;
    bool ends_slice = false;
    uint64_t size_bytes = 0;
    std::future<absl::StatusOr<Chunks>> chunks;  // Invalid for a slice without records.
  };

  absl::StatusOr<Chunks> ReadRange(uint32_t clone_id, uint64_t offset, uint64_t size) const {
    Chunks chunks;
    uint64_t total_bytes = 0;
    const auto append = [&](EncodedChunk chunk) -> absl::Status {
      FF_ASSIGN_OR_RETURN(const size_t byte_count, GetDecodedSize(chunk));
      total_bytes += byte_count;
      chunks.push_back({{chunk.data.begin(), chunk.data.end()}, chunk.is_compressed});
      return absl::OkStatus();
    };
    if (size > 0) {
      FF_RETURN_IF_ERROR(client_.ReadEncodedResult(fork_id_, clone_id, append, offset, size));
    }
    if (total_bytes == size) return chunks;
    return absl::DataLossError(
        absl::StrFormat("the result of clone %d has %d bytes at offset %d, but %d were expected",
                        clone_id, total_bytes, offset, size));
  }

  absl::Status StartNextRange() {
    FF_ASSIGN_OR_RETURN(const auto result_bytes, state_.ReadProgress(std::bind_front(
                                                     &ResultCollector::GetNextResultBytes, this)));
    Range& range = ranges_.emplace_back(Range{next_clone_id_, next_offset_ == 0, true});
    if (result_bytes.has_value()) {
      range.size_bytes = std::min(*result_bytes - next_offset_, range_bytes_);
      range.ends_slice = next_offset_ + range.size_bytes == *result_bytes;
      range.chunks = std::async(std::launch::async, &ResultCollector::ReadRange, this,
                                next_clone_id_, next_offset_, range.size_bytes);
    }
    next_offset_ = range.ends_slice ? 0 : next_offset_ + range.size_bytes;
    if (range.ends_slice) ++next_clone_id_;
    return absl::OkStatus();
  }

  // Returns std::nullopt if the output of the next slice is not merged, because it has no records.
  // The first slice provides the header even if the input is empty.
  absl::StatusOr<std::optional<uint64_t>> GetNextResultBytes(const JobProgress& progress) const {
    const SliceProgress& slice = progress.slices[next_clone_id_ - 1];
    FF_RETURN_IF_ERROR(CheckSliceWasRead(slice, next_clone_id_));
    const bool is_merged = slice.inputs[0].record_count > 0 || next_clone_id_ == 1;
    return is_merged ? slice.result_bytes : std::nullopt;
  }

  absl::Status MergeFirstRange() {
    Range range = std::move(ranges_.front());
    ranges_.pop_front();
    if (range.chunks.valid()) {
      FF_ASSIGN_OR_RETURN(const Chunks chunks, range.chunks.get());
      if (range.starts_slice) merger_.BeginSlice();
      FF_RETURN_IF_ERROR(MergeChunks(chunks));
      if (range.ends_slice) FF_RETURN_IF_ERROR(merger_.EndSlice());
    }
    state_.UpdateProgress([&range](JobProgress& progress) {
      progress.slices[range.clone_id - 1].merged_bytes += range.size_bytes;
      progress.slices[range.clone_id - 1].is_merged = range.ends_slice;
    });
    return absl::OkStatus();
  }

  // Decodes one chunk at a time, so that its text is still in the cache when it is written. Sets
  // the size of later ranges from the compression of these chunks.
  absl::Status MergeChunks(const Chunks& chunks) {
    uint64_t encoded_bytes = 0;
    uint64_t decoded_bytes = 0;
    for (const BufferedChunk& chunk : chunks) {
      FF_ASSIGN_OR_RETURN(const auto bytes, decoder_.Decode({chunk.data, chunk.is_compressed}));
      FF_RETURN_IF_ERROR(
          merger_.AppendSliceOutput({reinterpret_cast<const char*>(bytes.data()), bytes.size()}));
      encoded_bytes += chunk.data.size();
      decoded_bytes += bytes.size();
    }
    if (decoded_bytes >= kChunkBytes) {
      const uint64_t size_bytes = kEncodedRangeBytes * decoded_bytes / encoded_bytes;
      range_bytes_ = std::min(RoundUp(size_bytes, kChunkBytes), kMaxRangeBytes);
    }
    return absl::OkStatus();
  }

  const AdminClient& client_;
  const std::string& fork_id_;
  JobState& state_;
  OutputMerger& merger_;
  ChunkDecoder decoder_;
  uint32_t next_clone_id_ = 1;
  uint64_t next_offset_ = 0;
  uint64_t range_bytes_ = kEncodedRangeBytes;  // A multiple of kChunkBytes.
  std::deque<Range> ranges_;
};

}  // namespace

absl::Status MergeResults(const AdminClient& client, const std::string& fork_id, JobState& state,
                          OutputMerger& merger) {
  return ResultCollector(client, fork_id, state, merger).MergeResults();
}

}  // namespace flockfork
