#include "cli/log_printer.h"

#include <unistd.h>

#include <iostream>
#include <map>
#include <thread>

#include "base/file_io.h"
#include "cli/job_commands.h"
#include "output/output_file.h"

namespace flockfork {
namespace {

constexpr auto kPollInterval = std::chrono::seconds(1);

absl::Status CheckCloneId(const proto::ForkDetails& fork, uint32_t clone_id) {
  const uint32_t clone_count = fork.record().clone_hosts_size();
  if (clone_id != 0 && clone_id <= clone_count) return absl::OkStatus();
  return absl::OutOfRangeError(absl::StrFormat("fork %s has clones 1 to %d and no clone %d",
                                               fork.record().fork_id(), clone_count, clone_id));
}

// Writes each byte of one fork's logs to standard output once. A title precedes every change from
// one log to another, unless only the first attempt of one clone is selected.
class LogPrinter {
 public:
  LogPrinter(const AdminClient& client, std::optional<uint32_t> clone_id)
      : client_(client), clone_id_(clone_id) {}
  ~LogPrinter() { EndLog(); }

  // With `is_last_call`, the log of a running attempt is treated as complete. Fails only if
  // standard output cannot be written.
  absl::Status PrintNewBytes(const proto::ForkDetails& fork, bool is_last_call) {
    for (int clone_id = 1; clone_id <= fork.record().clone_hosts_size(); ++clone_id) {
      if (clone_id_.has_value() && !std::cmp_equal(*clone_id_, clone_id)) continue;
      const proto::MemberRecord& clone = fork.members(clone_id);
      needs_titles_ |= !clone_id_.has_value() || clone.attempt() > 1;
      for (uint32_t attempt = 1; attempt <= clone.attempt(); ++attempt) {
        const LogKey key(clone_id, attempt);
        LogState& log = logs_[key];
        if (log.is_complete || (log.is_deferred && !is_last_call)) continue;
        const absl::Status status = PrintLog(fork.record().fork_id(), key);
        FF_RETURN_IF_ERROR(write_status_);
        const bool is_last_attempt = attempt == clone.attempt();
        const bool has_ended = !is_last_attempt || clone.state() != proto::MemberRecord::RUNNING;
        log.is_complete = is_last_call || (status.ok() && has_ended);
        log.is_deferred = !status.ok() && !is_last_attempt;
        if (status.ok() || !log.is_complete) continue;
        std::cerr << "flockfork: " << FormatLogName(key) << ": " << status.message() << '\n';
        if (is_last_attempt) ++missing_count_;
      }
    }
    return absl::OkStatus();
  }

  // Fails if the log of a clone's last attempt could not be read.
  absl::Status CheckCompleteness() const {
    if (missing_count_ == 0) return absl::OkStatus();
    return absl::UnavailableError(
        absl::StrCat("the logs of ", missing_count_, " clones are missing"));
  }

 private:
  using LogKey = std::pair<uint32_t, uint32_t>;  // The clone's ID and the attempt.

  struct LogState {
    uint64_t printed_bytes = 0;
    bool is_complete = false;
    // Only the last call reads it again, since each read from a lost host delays the other logs.
    bool is_deferred = false;
  };

  static std::string FormatLogName(LogKey key) {
    return absl::StrFormat("clone %d, attempt %d", key.first, key.second);
  }

  absl::Status PrintLog(const std::string& fork_id, LogKey key) {
    const auto write_bytes = [&](std::span<const std::byte> bytes) {
      if (current_key_ != key && needs_titles_) {
        EndLog();
        std::cout << "==> " << FormatLogName(key) << " <==" << std::endl;
      }
      current_key_ = key;
      is_line_open_ = bytes.back() != std::byte{'\n'};
      logs_[key].printed_bytes += bytes.size();
      return write_status_ = WriteFully(STDOUT_FILENO, bytes);
    };
    return client_.ReadLog(fork_id, key.first, key.second, write_bytes, /*selects_files=*/false,
                           logs_[key].printed_bytes);
  }

  void EndLog() {
    if (std::exchange(is_line_open_, false) && needs_titles_) std::cout << std::endl;
  }

  const AdminClient& client_;
  const std::optional<uint32_t> clone_id_;
  std::map<LogKey, LogState> logs_;
  LogKey current_key_;
  bool needs_titles_ = false;
  bool is_line_open_ = false;
  int missing_count_ = 0;
  absl::Status write_status_;
};

void PrintJobLogTail(const proto::JobRecord& job) {
  std::cout << "==> job " << job.summary().job_id() << " <==\n" << job.log_tail();
}

// Follows the current fork of `job`, and updates `job` until it has ended or has another fork.
absl::Status FollowCurrentFork(const AdminClient& client, std::optional<uint32_t> clone_id,
                               proto::JobRecord& job) {
  const std::string fork_id = job.summary().fork_id();
  LogPrinter printer(client, clone_id);
  while (true) {
    const bool is_last_call =
        IsFinalJobState(job.summary().state()) || job.summary().fork_id() != fork_id;
    // The job's record outlives the fork, and the hosts that have the clones' logs.
    if (const auto fork = client.InspectFork(fork_id); fork.ok()) {
      FF_RETURN_IF_ERROR(printer.PrintNewBytes(*fork, is_last_call));
    }
    if (is_last_call) return absl::OkStatus();
    std::this_thread::sleep_for(kPollInterval);
    absl::StatusOr<proto::JobRecord> latest_job = ReadJobRecord(job.summary().job_id());
    if (absl::IsUnavailable(latest_job.status())) continue;
    FF_ASSIGN_OR_RETURN(job, std::move(latest_job));
  }
}

}  // namespace

absl::Status PrintLogs(const AdminClient& client, const std::string& fork_id,
                       std::optional<uint32_t> clone_id) {
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork, client.InspectFork(fork_id));
  if (clone_id) FF_RETURN_IF_ERROR(CheckCloneId(fork, *clone_id));
  LogPrinter printer(client, clone_id);
  FF_RETURN_IF_ERROR(printer.PrintNewBytes(fork, /*is_last_call=*/true));
  return printer.CheckCompleteness();
}

absl::Status PrintWrittenFiles(const AdminClient& client, const std::string& fork_id,
                               uint32_t clone_id, std::optional<uint32_t> attempt) {
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork, client.InspectFork(fork_id));
  FF_RETURN_IF_ERROR(CheckCloneId(fork, clone_id));
  if (isatty(STDOUT_FILENO) != 0) {
    return absl::InvalidArgumentError(
        "--files writes a tar archive; append `| tar -x` or `> FILE`");
  }
  const uint32_t last_attempt = fork.members(static_cast<int>(clone_id)).attempt();
  if (attempt == 0 || attempt > last_attempt) {
    return absl::NotFoundError(absl::StrFormat("clone %d has no attempt %d", clone_id, *attempt));
  }
  FF_ASSIGN_OR_RETURN(OutputFile output, OutputFile::CreateUnchecked("-"));
  FF_RETURN_IF_ERROR(client.ReadLog(fork_id, clone_id, attempt.value_or(last_attempt),
                                    std::bind_front(WriteFully, STDOUT_FILENO),
                                    /*selects_files=*/true));
  return output.Commit();
}

absl::Status PrintJobLogs(const AdminClient& client, const proto::JobRecord& job) {
  // The record outlives the fork, and the hosts that have the clones' logs.
  if (!job.summary().fork_id().empty()) {
    PrintLogs(client, job.summary().fork_id(), /*clone_id=*/std::nullopt).IgnoreError();
  }
  PrintJobLogTail(job);
  return absl::OkStatus();
}

absl::Status FollowLogs(const AdminClient& client, const std::string& fork_id,
                        std::optional<uint32_t> clone_id) {
  LogPrinter printer(client, clone_id);
  const auto print_new_bytes = [&](const proto::ForkDetails& fork) {
    return printer.PrintNewBytes(fork, fork.state() != proto::ForkSummary::RUNNING);
  };
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork,
                      client.WaitForFork(fork_id, TimePoint::max(), print_new_bytes));
  // An elastic fork can add the clone until its end.
  if (clone_id) FF_RETURN_IF_ERROR(CheckCloneId(fork, *clone_id));
  return printer.CheckCompleteness();
}

absl::Status FollowJobLogs(const AdminClient& client, const std::string& job_id,
                           std::optional<uint32_t> clone_id) {
  FF_ASSIGN_OR_RETURN(proto::JobRecord job, ReadJobRecord(job_id));
  std::string fork_id;
  do {
    fork_id = job.summary().fork_id();
    FF_RETURN_IF_ERROR(FollowCurrentFork(client, clone_id, job));
  } while (job.summary().fork_id() != fork_id);
  if (!clone_id.has_value()) PrintJobLogTail(job);
  return absl::OkStatus();
}

}  // namespace flockfork
