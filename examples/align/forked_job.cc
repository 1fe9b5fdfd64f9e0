#include "forked_job.h"

#include <unistd.h>

#include <cstring>
#include <iostream>
#include <map>

#include "base/time.h"

namespace flockfork::align {
namespace {

using TaskBytes = std::unique_ptr<void, void (*)(void*)>;

absl::StatusOr<int64_t> CheckCall(int64_t result) {
  if (result >= 0) return result;
  return absl::ErrnoToStatus(static_cast<int>(-result), ff_get_last_error());
}

// A task's input is a Slice, and its output is AlignmentTotals followed by SAM records. Flockfork
// repeats the tasks of a clone that fails or is slow, so nothing here has to recover.
absl::Status RunClone(const SliceAligner& aligner, ff_cluster* cluster) {
  while (true) {
    ff_task task;
    FF_ASSIGN_OR_RETURN(const bool has_task,
                        CheckCall(ff_claim_task(cluster, &task, /*timeout_ms=*/-1)));
    if (!has_task) return absl::OkStatus();
    const TaskBytes input(task.data, std::free);
    Alignments alignments = aligner.AlignSlice(*static_cast<const Slice*>(input.get()));
    std::string& output = alignments.sam_records;
    output.insert(0, reinterpret_cast<const char*>(&alignments.totals), sizeof alignments.totals);
    FF_RETURN_IF_ERROR(
        CheckCall(ff_complete_task(cluster, task.id, output.data(), output.size())).status());
  }
}

// Outputs arrive in order of completion. Returns the totals in slice order.
absl::StatusOr<std::vector<AlignmentTotals>> GatherOutputs(ff_cluster* cluster, size_t slice_count,
                                                           uint64_t total_read_count,
                                                           std::ostream& sam_output) {
  const bool is_terminal = isatty(STDERR_FILENO) == 1;
  std::vector<AlignmentTotals> slice_totals(slice_count);
  std::map<uint64_t, std::string> unwritten_records;
  uint64_t read_count = 0;
  TimePoint next_report_time = Clock::now();
  for (uint64_t written_count = 0; written_count < slice_count;) {
    ff_task task;
    FF_RETURN_IF_ERROR(
        CheckCall(ff_receive_task_output(cluster, &task, /*timeout_ms=*/-1)).status());
    const TaskBytes output(task.data, std::free);
    const std::string_view bytes(static_cast<const char*>(output.get()), task.size);
    std::memcpy(&slice_totals[task.id], bytes.data(), sizeof(AlignmentTotals));
    unwritten_records[task.id] = bytes.substr(sizeof(AlignmentTotals));
    for (; unwritten_records.contains(written_count); ++written_count) {
      sam_output << unwritten_records.extract(written_count).mapped();
    }

    read_count += slice_totals[task.id].read_count;
    const bool is_last = written_count == slice_count;
    if (Clock::now() >= next_report_time || is_last) {
      next_report_time = Clock::now() + (is_terminal ? 100ms : 5s);
      std::cerr << "aligned " << read_count << " of " << total_read_count << " reads"
                << (is_terminal && !is_last ? '\r' : '\n');
    }
  }
  return slice_totals;
}

// Slices grow with their index, so a small input also spreads over all clones.
std::vector<Slice> DivideReads(uint64_t read_count) {
  constexpr uint64_t kMinSliceReadCount = 100;
  constexpr uint64_t kMaxSliceReadCount = 25'000;  // About a second of one host.
  std::vector<Slice> slices;
  for (uint64_t begin = 0; begin < read_count; begin = slices.back().end) {
    const uint64_t size = std::clamp(begin / 256, kMinSliceReadCount, kMaxSliceReadCount);
    slices.push_back({begin, std::min(begin + size, read_count)});
  }
  return slices;
}

}  // namespace

absl::StatusOr<JobOutcome> AlignOnClones(const SliceAligner& aligner,
                                         const ff_fork_options& options, std::ostream& sam_output) {
  const TimePoint call_time = Clock::now();
  ff_cluster* cluster = nullptr;
  FF_ASSIGN_OR_RETURN(const int64_t member_id, CheckCall(ff_fork(&options, &cluster)));
  const std::unique_ptr<ff_cluster, void (*)(ff_cluster*)> closer(cluster, ff_close_cluster);

  if (member_id > 0) {
    const absl::Status status = RunClone(aligner, cluster);
    if (!status.ok()) std::cerr << status.message() << '\n';
    // Destructors would fetch and write pages of the index only to free them.
    _exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  JobOutcome outcome{
      .fork_id = ff_get_fork_id(cluster),
      .start_seconds = std::chrono::duration<double>(Clock::now() - call_time).count(),
      .slices = DivideReads(aligner.reads.read_count)};
  std::cerr << absl::StreamFormat("fork %s: %d clones are executing after %.3f s\n",
                                  outcome.fork_id, ff_get_clone_ids(cluster, nullptr, 0),
                                  outcome.start_seconds);
  for (const Slice& slice : outcome.slices) {
    FF_RETURN_IF_ERROR(
        CheckCall(ff_submit_task(cluster, &slice, sizeof slice, /*timeout_ms=*/-1)).status());
  }
  FF_RETURN_IF_ERROR(CheckCall(ff_close_tasks(cluster)).status());
  FF_ASSIGN_OR_RETURN(outcome.slice_totals, GatherOutputs(cluster, outcome.slices.size(),
                                                          aligner.reads.read_count, sam_output));
  // A slow clone can still be running a redundant copy of a task.
  if (ff_join_clones(cluster, /*timeout_ms=*/1000) == -ETIMEDOUT) ff_kill_clones(cluster);
  return outcome;
}

}  // namespace flockfork::align
