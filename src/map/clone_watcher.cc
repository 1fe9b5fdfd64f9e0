#include "map/clone_watcher.h"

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

void RecordCommits(const proto::ForkDetails& fork, JobProgress& progress) {
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    const proto::MemberRecord& member = fork.members(clone_id);
    SliceProgress& slice = progress.slices.at(clone_id - 1);
    if (member.state() != proto::MemberRecord::SUCCEEDED || slice.result_bytes) continue;
    slice.result_bytes = member.result().size_bytes();
    slice.commit_time = Clock::now();
    progress.log_file_paths.insert(member.log_file_paths().begin(), member.log_file_paths().end());
  }
}

}  // namespace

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

absl::Status WatchClones(const AdminClient& client, const std::string& fork_id, JobState& state) {
  const auto observe = [&](const proto::ForkDetails& fork) {
    state.UpdateProgress([&fork](JobProgress& progress) { RecordCommits(fork, progress); });
    return CheckMembers(client, fork);
  };
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork,
                      client.WaitForFork(fork_id, TimePoint::max(), observe));
  return observe(fork);
}

absl::Status MakeParentLostError() {
  return absl::UnavailableError(
      "the parent process, which serves the input, or its host was lost; run the command again");
}

}  // namespace flockfork
