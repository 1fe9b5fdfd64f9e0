#include "forked_job.h"

#include <unistd.h>

#include <iostream>
#include <numeric>

#include "base/time.h"

namespace flockfork::align {
namespace {

constexpr uint64_t kReadsPerProgressMessage = 50'000;
constexpr int kPollIntervalMs = 100;

absl::Status CheckCall(int64_t result) {
  return result < 0 ? absl::ErrnoToStatus(static_cast<int>(-result), ff_get_last_error())
                    : absl::OkStatus();
}

// A clone's result is its AlignmentTotals followed by its SAM records. If the clone fails,
// Flockfork restarts it from ff_fork, so nothing here has to recover.
absl::Status RunClone(const SliceAligner& aligner, ff_cluster* cluster, Slice slice) {
  FF_RETURN_IF_ERROR(CheckCall(ff_wait_barrier(cluster, /*timeout_ms=*/-1)));  // Times the start.
  Alignments alignments;
  for (uint64_t begin = slice.begin; begin < slice.end; begin += kReadsPerProgressMessage) {
    alignments +=
        aligner.AlignSlice({begin, std::min(begin + kReadsPerProgressMessage, slice.end)});
    const uint64_t read_count = alignments.totals.read_count;
    ff_send_message(cluster, /*destination_id=*/0, &read_count, sizeof read_count);
  }
  std::string& result = alignments.sam_records;
  result.insert(0, reinterpret_cast<const char*>(&alignments.totals), sizeof alignments.totals);
  return CheckCall(ff_commit_result(cluster, result.data(), result.size()));
}

// Returns when every clone is final.
absl::Status ShowProgress(ff_cluster* cluster, int clone_count, uint64_t total_read_count) {
  const bool is_terminal = isatty(STDERR_FILENO) == 1;
  std::vector<uint64_t> read_counts(clone_count + 1);
  TimePoint next_report_time = Clock::now();
  int join_result = 0;
  do {
    join_result = ff_join_clones(cluster, kPollIntervalMs);
    uint32_t clone_id = 0;
    uint64_t read_count = 0;
    while (ff_receive_message(cluster, &clone_id, &read_count, sizeof read_count, 0) > 0) {
      read_counts[clone_id] = read_count;
    }
    if (Clock::now() >= next_report_time || join_result >= 0) {
      next_report_time = Clock::now() + (is_terminal ? 0s : 5s);
      std::cerr << "aligned " << std::reduce(read_counts.begin(), read_counts.end()) << " of "
                << total_read_count << " reads" << (is_terminal && join_result < 0 ? '\r' : '\n');
    }
  } while (join_result == -ETIMEDOUT);
  return CheckCall(join_result);
}

absl::StatusOr<AlignmentTotals> GatherResult(ff_cluster* cluster, int clone_id,
                                             std::ostream& sam_output) {
  ff_member member;
  FF_RETURN_IF_ERROR(CheckCall(ff_get_member(cluster, clone_id, &member)));
  if (member.state != FF_MEMBER_SUCCEEDED) {
    return absl::AbortedError(absl::StrCat("clone ", clone_id, " failed: ", member.failure_reason));
  }
  AlignmentTotals totals;
  FF_RETURN_IF_ERROR(CheckCall(ff_read_result(cluster, clone_id, 0, &totals, sizeof totals)));
  std::vector<char> buffer(size_t{4} << 20);
  for (uint64_t offset = sizeof totals;;) {
    const ssize_t size = ff_read_result(cluster, clone_id, offset, buffer.data(), buffer.size());
    FF_RETURN_IF_ERROR(CheckCall(size));
    if (size == 0) return totals;
    sam_output.write(buffer.data(), size);
    offset += size;
  }
}

}  // namespace

absl::StatusOr<JobOutcome> AlignOnClones(const SliceAligner& aligner,
                                         const ff_fork_options& options, std::ostream& sam_output) {
  const TimePoint call_time = Clock::now();
  ff_cluster* cluster = nullptr;
  const int member_id = ff_fork(&options, &cluster);
  FF_RETURN_IF_ERROR(CheckCall(member_id));
  const std::unique_ptr<ff_cluster, void (*)(ff_cluster*)> closer(cluster, ff_close_cluster);
  const int clone_count = ff_get_clone_ids(cluster, nullptr, 0);

  if (member_id > 0) {
    const Slice slice = Slice{0, aligner.reads.read_count}.GetPart(member_id - 1, clone_count);
    const absl::Status status = RunClone(aligner, cluster, slice);
    if (!status.ok()) std::cerr << status.message() << '\n';
    // Destructors would fetch and write pages of the index only to free them.
    _exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  JobOutcome outcome{.fork_id = ff_get_fork_id(cluster)};
  FF_RETURN_IF_ERROR(CheckCall(ff_wait_barrier(cluster, /*timeout_ms=*/-1)));
  outcome.start_seconds = std::chrono::duration<double>(Clock::now() - call_time).count();
  std::cerr << absl::StreamFormat("fork %s: %d clones are executing after %.3f s\n",
                                  outcome.fork_id, clone_count, outcome.start_seconds);
  FF_RETURN_IF_ERROR(ShowProgress(cluster, clone_count, aligner.reads.read_count));
  for (int clone_id = 1; clone_id <= clone_count; ++clone_id) {
    FF_ASSIGN_OR_RETURN(const AlignmentTotals totals, GatherResult(cluster, clone_id, sam_output));
    outcome.slice_totals.push_back(totals);
  }
  return outcome;
}

}  // namespace flockfork::align
