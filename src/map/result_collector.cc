#include "map/result_collector.h"

#include <algorithm>
#include <deque>
#include <future>

namespace flockfork {
namespace {

// One stream is limited by one core's compression, and idles during its setup. Several ranges in
// flight fill the link. journal/map-slicing.md has the measurements.
constexpr uint64_t kRangeBytes = uint64_t{8} << 20;
constexpr size_t kMaxRangesInFlight = 8;

// A program that exits with status 0 without having been given all its records, for example because
// it called exec, has produced incomplete output.
absl::Status CheckSliceWasRead(const SliceProgress& slice, uint32_t clone_id) {
  for (size_t input_index = 0; input_index < slice.inputs.size(); ++input_index) {
    if (slice.fed_record_counts.at(input_index) != slice.inputs[input_index].record_count) {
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
    const size_t clone_count =
        state_.ReadProgress([](const JobProgress& progress) { return progress.slices.size(); });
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
  struct Range {
    uint32_t clone_id = 0;
    bool starts_slice = false;
    bool ends_slice = false;
    std::future<absl::StatusOr<std::string>> text;  // Invalid for a slice without records.
  };

  absl::StatusOr<std::string> ReadRange(uint32_t clone_id, uint64_t offset, uint64_t size) const {
    std::string text;
    text.reserve(size);
    const auto append = [&text](std::span<const std::byte> bytes) {
      text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      return absl::OkStatus();
    };
    if (size > 0) FF_RETURN_IF_ERROR(client_.ReadResult(fork_id_, clone_id, append, offset, size));
    if (text.size() == size) return text;
    return absl::DataLossError(
        absl::StrFormat("the result of clone %d has %d bytes at offset %d, but %d were expected",
                        clone_id, text.size(), offset, size));
  }

  absl::Status StartNextRange() {
    const SliceProgress slice = state_.ReadProgress(
        [this](const JobProgress& progress) { return progress.slices[next_clone_id_ - 1]; });
    FF_RETURN_IF_ERROR(CheckSliceWasRead(slice, next_clone_id_));
    Range& range = ranges_.emplace_back(Range{next_clone_id_, next_offset_ == 0, true});
    // The first slice provides the header even if the input is empty.
    if (slice.inputs[0].record_count > 0 || next_clone_id_ == 1) {
      const uint64_t unread_bytes = slice.result_bytes.value_or(0) - next_offset_;
      range.ends_slice = unread_bytes <= kRangeBytes;
      range.text = std::async(std::launch::async, &ResultCollector::ReadRange, this, next_clone_id_,
                              next_offset_, std::min(unread_bytes, kRangeBytes));
    }
    next_offset_ = range.ends_slice ? 0 : next_offset_ + kRangeBytes;
    if (range.ends_slice) ++next_clone_id_;
    return absl::OkStatus();
  }

  absl::Status MergeFirstRange() {
    Range range = std::move(ranges_.front());
    ranges_.pop_front();
    std::string text;
    if (range.text.valid()) {
      FF_ASSIGN_OR_RETURN(text, range.text.get());
      if (range.starts_slice) merger_.BeginSlice();
      FF_RETURN_IF_ERROR(merger_.AppendSliceOutput(text));
      if (range.ends_slice) FF_RETURN_IF_ERROR(merger_.EndSlice());
    }
    state_.UpdateProgress([&](JobProgress& progress) {
      progress.slices[range.clone_id - 1].merged_bytes += text.size();
      progress.slices[range.clone_id - 1].is_merged = range.ends_slice;
    });
    return absl::OkStatus();
  }

  const AdminClient& client_;
  const std::string& fork_id_;
  JobState& state_;
  OutputMerger& merger_;
  uint32_t next_clone_id_ = 1;
  uint64_t next_offset_ = 0;
  std::deque<Range> ranges_;
};

}  // namespace

absl::Status MergeResults(const AdminClient& client, const std::string& fork_id, JobState& state,
                          OutputMerger& merger) {
  return ResultCollector(client, fork_id, state, merger).MergeResults();
}

}  // namespace flockfork
