#include <absl/strings/str_split.h>

#include <iostream>
#include <thread>

#include "cli/admin_connection.h"
#include "cli/command.h"
#include "cli/job_commands.h"
#include "cli/listing.h"
#include "protocol/job_id.h"

namespace flockfork {
namespace {

// Exit statuses, from the best to the worst. The last one is that of timeout(1).
constexpr int kFailureStatus = 1;
constexpr int kWaitErrorStatus = 2;
constexpr int kUnknownOutcomeStatus = 3;
constexpr int kTimeoutStatus = 124;

constexpr double kMaxTimeoutSeconds = 1e9;
constexpr auto kRetryDelay = std::chrono::milliseconds(500);

struct WaitArguments {
  std::vector<std::string> ids;
  double timeout_seconds = kMaxTimeoutSeconds;
};

struct Outcome {
  int exit_status = EXIT_SUCCESS;
  std::vector<std::string> messages;
};

Outcome DescribeJobOutcome(const proto::JobSummary& job) {
  if (job.state() == proto::JobSummary::SUCCEEDED) return {};
  std::string message = absl::StrCat("the job's state is ", GetJobStateName(job.state()), ": ");
  for (const absl::string_view line : absl::StrSplit(job.failure_reason(), '\n')) {
    absl::StrAppend(&message, MakePrintable(std::string(line)), "\n");
  }
  message.pop_back();
  return {job.state() == proto::JobSummary::UNKNOWN ? kUnknownOutcomeStatus : kFailureStatus,
          {message}};
}

Outcome DescribeForkOutcome(const proto::ForkDetails& fork) {
  if (fork.state() == proto::ForkSummary::SUCCEEDED) return {};
  if (fork.state() == proto::ForkSummary::UNKNOWN) {
    return {kUnknownOutcomeStatus,
            {"the fork's outcome is unknown: the host of its task queue was lost or cut off; use "
             "the exit status of the job"}};
  }
  std::vector<std::string> messages;
  if (fork.record().task_outcome() == proto::ForkRecord::TASK_CANCELLED) {
    messages.emplace_back("the fork failed: one of its tasks was cancelled");
  }
  if (fork.record().task_outcome() == proto::ForkRecord::OWNER_FAILED) {
    messages.emplace_back("the fork failed: its job failed or lost its daemon after the last task");
  }
  if (fork.record().phase() == proto::ForkRecord::ABORTED) {
    messages.push_back("the fork was aborted: " + MakePrintable(fork.record().abort_reason()));
  }
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    const proto::MemberRecord& clone = fork.members(clone_id);
    if (clone.state() != proto::MemberRecord::FAILED) continue;
    messages.push_back(
        absl::StrCat("clone ", clone_id, " failed: ", MakePrintable(clone.failure_reason())));
  }
  if (messages.empty()) messages.emplace_back("the fork failed");
  return {kFailureStatus, messages};
}

// Reads the record at least once, even if `deadline` has passed.
absl::StatusOr<Outcome> WaitForOutcome(std::string id, TimePoint deadline) {
  if (HasJobIdPrefix(id)) {
    FF_ASSIGN_OR_RETURN(const proto::JobRecord job, WaitForJob(id, deadline));
    return DescribeJobOutcome(job.summary());
  }
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  FF_RETURN_IF_ERROR(CompleteForkId(client, id));
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork, client.WaitForFork(id, deadline));
  return DescribeForkOutcome(fork);
}

// Like WaitForOutcome, but an outage of the pool at the first read is no error either.
absl::StatusOr<Outcome> WaitThroughOutages(const std::string& id, TimePoint deadline) {
  while (true) {
    absl::StatusOr<Outcome> outcome = WaitForOutcome(id, deadline);
    if (!absl::IsUnavailable(outcome.status())) return outcome;
    if (Clock::now() >= deadline) return absl::DeadlineExceededError(outcome.status().message());
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kRetryDelay));
  }
}

// Returns the exit status of `outcome`.
int PrintOutcome(const absl::StatusOr<Outcome>& outcome, const std::string& prefix) {
  const Outcome result = outcome.value_or(
      Outcome{absl::IsDeadlineExceeded(outcome.status()) ? kTimeoutStatus : kWaitErrorStatus,
              {std::string(outcome.status().message())}});
  for (const std::string& message : result.messages) std::cerr << prefix << message << '\n';
  return result.exit_status;
}

int WaitForAll(const WaitArguments& arguments) {
  const TimePoint deadline =
      Clock::now() + std::chrono::duration_cast<Duration>(
                         std::chrono::duration<double>(arguments.timeout_seconds));
  int worst_status = EXIT_SUCCESS;
  const auto report_outcome = [&](const std::string& id, const absl::StatusOr<Outcome>& outcome) {
    const std::string subject = arguments.ids.size() > 1 ? MakePrintable(id) + ": " : "";
    worst_status = std::max(worst_status, PrintOutcome(outcome, "flockfork: " + subject));
  };
  // The first pass does not wait, so a mistyped ID or an earlier failure is named at once.
  std::vector<std::string> pending_ids;
  bool has_pool_answered = false;
  for (const std::string& id : arguments.ids) {
    const absl::StatusOr<Outcome> outcome = WaitForOutcome(id, Clock::now());
    const bool is_outage = absl::IsUnavailable(outcome.status());
    if (absl::IsDeadlineExceeded(outcome.status()) || (is_outage && has_pool_answered)) {
      pending_ids.push_back(id);
    } else {
      report_outcome(id, outcome);
    }
    has_pool_answered |= !is_outage;
  }
  for (const std::string& id : pending_ids) report_outcome(id, WaitThroughOutages(id, deadline));
  return worst_status;
}

}  // namespace

void AddWaitCommand(CLI::App& app) {
  const auto arguments = std::make_shared<WaitArguments>();
  CLI::App& command = *app.add_subcommand(
      "wait", "Wait for jobs or forks; exit 0 if all succeeded, 1 if one failed, 124 on timeout");
  command
      .add_option("ID", arguments->ids,
                  "As `flockfork forks` or `flockfork jobs` lists it, or a unique prefix")
      ->required();
  command
      .add_option("--timeout", arguments->timeout_seconds,
                  "In seconds, for all IDs together (default: no limit)")
      ->check(CLI::Range(0.0, kMaxTimeoutSeconds));
  SetExitStatusHandler(command, [arguments] { return WaitForAll(*arguments); });
}

}  // namespace flockfork
