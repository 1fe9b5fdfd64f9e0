#include "map/result_collector.h"

#include <absl/strings/ascii.h>

namespace flockfork {
namespace {

// Returns the last lines of the clone's standard error, or nothing if its host does not answer.
std::string ReadLogTail(const AdminClient& client, const std::string& fork_id, uint32_t clone_id,
                        uint32_t attempt) {
  constexpr size_t kTailBytes = 1000;
  std::string tail;
  client
      .ReadLog(fork_id, clone_id, attempt,
               [&tail](std::span<const std::byte> bytes) {
                 tail.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
                 if (tail.size() > kTailBytes) {
                   tail.erase(0, tail.size() - kTailBytes);
                   tail.erase(0, tail.find('\n') + 1);
                 }
                 return absl::OkStatus();
               })
      .IgnoreError();
  return std::string(absl::StripTrailingAsciiWhitespace(tail));
}

absl::Status CheckMembers(const AdminClient& client, const proto::ForkDetails& fork) {
  const std::string& fork_id = fork.record().fork_id();
  if (fork.record().is_killed()) return absl::CancelledError("the fork was killed");
  for (int member_id = 0; member_id < fork.members_size(); ++member_id) {
    const proto::MemberRecord& member = fork.members(member_id);
    if (member.state() != proto::MemberRecord::FAILED) continue;
    if (member_id == 0) return MakeParentLostError();
    const std::string log_tail = ReadLogTail(client, fork_id, member_id, member.attempt());
    return absl::AbortedError(absl::StrFormat(
        "clone %d failed in attempt %d: %s%s%s", member_id, member.attempt(),
        member.failure_reason(), log_tail.empty() ? "" : "; its log ends with:\n", log_tail));
  }
  return absl::OkStatus();
}

void RecordCommits(const proto::ForkDetails& fork, JobProgress& progress) {
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    const proto::MemberRecord& member = fork.members(clone_id);
    std::optional<uint64_t>& result_bytes = progress.slices.at(clone_id - 1).result_bytes;
    if (member.state() != proto::MemberRecord::SUCCEEDED || result_bytes.has_value()) continue;
    result_bytes = member.result().size_bytes();
    progress.timeline.last_commit = Clock::now();
    if (!progress.timeline.first_commit) progress.timeline.first_commit = Clock::now();
  }
}

// Returns the slice's record count. A program that exits with status 0 without having been given
// all its records, for example because it called exec, has produced incomplete output.
absl::StatusOr<uint64_t> CheckSliceWasRead(const SliceProgress& slice, uint32_t clone_id) {
  for (size_t input_index = 0; input_index < slice.inputs.size(); ++input_index) {
    if (slice.fed_record_counts.at(input_index) != slice.inputs[input_index].record_count) {
      return absl::DataLossError(absl::StrFormat(
          "clone %d exited before it had read all %d records of its slice of input %d, so its "
          "output is incomplete",
          clone_id, slice.inputs[input_index].record_count, input_index + 1));
    }
  }
  return slice.inputs[0].record_count;
}

absl::Status MergeResult(const AdminClient& client, const std::string& fork_id, uint32_t clone_id,
                         JobState& state, OutputMerger& merger) {
  merger.BeginSlice();
  FF_RETURN_IF_ERROR(client.ReadResult(fork_id, clone_id, [&](std::span<const std::byte> bytes) {
    state.UpdateProgress(
        [&](JobProgress& progress) { progress.slices[clone_id - 1].merged_bytes += bytes.size(); });
    return merger.AppendSliceOutput({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }));
  return merger.EndSlice();
}

}  // namespace

absl::Status WatchClones(const AdminClient& client, const std::string& fork_id, JobState& state) {
  const auto observe = [&](const proto::ForkDetails& fork) {
    state.UpdateProgress([&fork](JobProgress& progress) { RecordCommits(fork, progress); });
    return CheckMembers(client, fork);
  };
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork,
                      client.WaitForFork(fork_id, TimePoint::max(), observe));
  return observe(fork);
}

absl::Status MergeResults(const AdminClient& client, const std::string& fork_id, JobState& state,
                          OutputMerger& merger) {
  const size_t slice_count =
      state.ReadProgress([](const JobProgress& progress) { return progress.slices.size(); });
  for (uint32_t clone_id = 1; clone_id <= slice_count; ++clone_id) {
    FF_RETURN_IF_ERROR(state.WaitForProgress([clone_id](const JobProgress& progress) {
      const SliceProgress& slice = progress.slices[clone_id - 1];
      return slice.result_bytes.has_value() && !slice.inputs.empty();
    }));
    FF_ASSIGN_OR_RETURN(const uint64_t record_count,
                        state.ReadProgress([clone_id](const JobProgress& progress) {
                          return CheckSliceWasRead(progress.slices[clone_id - 1], clone_id);
                        }));
    // The first slice provides the header even if the input is empty.
    if (record_count > 0 || clone_id == 1) {
      FF_RETURN_IF_ERROR(MergeResult(client, fork_id, clone_id, state, merger));
    }
    state.UpdateProgress(
        [clone_id](JobProgress& progress) { progress.slices[clone_id - 1].is_merged = true; });
  }
  return absl::OkStatus();
}

absl::Status MakeParentLostError() {
  return absl::UnavailableError(
      "the parent process, which serves the input, or its host was lost; run the command again");
}

}  // namespace flockfork
