#include "cli/job_commands.h"

#include <absl/strings/str_replace.h>

#include <array>
#include <iostream>

#include "cli/command.h"
#include "cli/fork_json.h"
#include "cli/listing.h"
#include "cli/pool_locator.h"
#include "protocol/job_id.h"
#include "store/fork_state.h"

namespace flockfork {
namespace {

using proto::JobSummary;

constexpr size_t kMaxReasonWidth = 100;

struct ListingArguments {
  uint32_t state_mask = kAllJobStates;
  bool is_json = false;
};

absl::StatusOr<JobClient> ConnectToJobs() {
  FF_ASSIGN_OR_RETURN(const std::vector<HostLocation> hosts, LocateLiveHosts());
  std::vector<std::string> socket_paths;
  std::ranges::transform(hosts, std::back_inserter(socket_paths), &HostLocation::admin_socket_path);
  return JobClient(std::move(socket_paths));
}

JobSummary ParseSummary(const std::string& bytes) {
  JobSummary summary;
  summary.ParseFromString(bytes);
  return summary;
}

// Calls `operation` with a client and the ID that starts with `id_prefix`.
template <typename Operation>
absl::StatusOr<proto::JobRecord> CallForJob(const std::string& id_prefix, Operation operation) {
  FF_ASSIGN_OR_RETURN(const JobClient client, ConnectToJobs());
  // A prefix that ends within the owner's user ID has the form of another user's complete ID.
  absl::Status error;
  if (ParseJobOwner(id_prefix).has_value()) {
    absl::StatusOr<proto::JobRecord> job = std::invoke(operation, client, id_prefix);
    error = job.status();
    if (!absl::IsNotFound(error) && !absl::IsPermissionDenied(error)) return job;
  }
  absl::StatusOr<std::vector<std::string>> jobs = client.ListJobs(kAllJobStates);
  if (!jobs.ok()) return error.ok() ? jobs.status() : error;
  std::vector<std::string> job_ids = *std::move(jobs);
  for (std::string& entry : job_ids) entry = ParseSummary(entry).job_id();
  std::erase_if(job_ids, [&](const std::string& id) { return !id.starts_with(id_prefix); });
  if (!error.ok() && (job_ids.empty() || job_ids[0] == id_prefix)) return error;
  if (job_ids.size() > 1) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the IDs of %d jobs start with %s, such as %s and %s; give more characters",
                        job_ids.size(), id_prefix, job_ids[0], job_ids[1]));
  }
  return std::invoke(operation, client, job_ids.empty() ? id_prefix : job_ids[0]);
}

absl::Status CheckFence(const proto::JobRecord& job, const char* outcome) {
  if (job.fence_error().empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "job %s %s, but %s%s", job.summary().job_id(), outcome, job.fence_error(),
      job.summary().is_detached() ? ""
                                  : "; its `flockfork map` ends if it reaches the pool again"));
}

absl::Status RemoveLastFork(const AdminClient& client, const JobSummary& job) {
  const auto fork = client.InspectFork(job.fork_id());
  if (absl::IsNotFound(fork.status())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(fork.status());
  // The job's owner has chosen the ID, and root could remove any fork.
  return fork->record().owner_uid() == GetJobOwner(job.job_id()) ? client.RemoveFork(job.fork_id())
                                                                 : absl::OkStatus();
}

Json DescribeJob(const JobSummary& job) {
  constexpr std::array kPriorityNames = {"low", "normal", "high"};
  Json row;
  row["job_id"] = job.job_id();
  row["uid"] = GetJobOwner(job.job_id());
  row["state"] = GetJobStateName(job.state());
  row["priority"] = kPriorityNames.at(job.priority() + 1);
  row["is_detached"] = job.is_detached();
  row["job_key"] = job.job_key();
  row["command"] = job.command();
  row["working_directory"] = job.working_directory();
  row["inputs"] = job.inputs();
  row["output"] = job.output();
  row["fork_id"] = job.fork_id();
  row["read_count"] = job.read_count();
  row["cpu_seconds"] = std::round(static_cast<double>(job.cpu_us()) / 1e3) / 1e3;
  // The pool has found the output of a `map` that could not report its last state.
  if (job.state() == JobSummary::SUCCEEDED && job.read_count() == 0 && job.cpu_us() == 0) {
    row["read_count"] = row["cpu_seconds"] = nullptr;
  }
  if (job.state() != JobSummary::SUCCEEDED && job.read_count() > 0 && job.cpu_us() == 0) {
    row["cpu_seconds"] = nullptr;  // Only its ended controller knew it.
  }
  row["submitted_at"] = FormatTime(job.submitted_unix_us());
  row["started_at"] = FormatTime(job.started_unix_us());
  row["finished_at"] = FormatTime(job.finished_unix_us());
  row["failure_reason"] = job.failure_reason();
  return row;
}

Json MakeTableRow(const JobSummary& job) {
  const Json fields = DescribeJob(job);
  Json row;
  for (const char* key :
       {"job_id", "uid", "state", "priority", "submitted_at", "read_count", "output"}) {
    row[key] = fields[key];
  }
  const std::string& reason = job.failure_reason();
  row["failure_reason"] = reason.substr(0, std::min(reason.find('\n'), kMaxReasonWidth));
  return row;
}

absl::Status ListJobs(const ListingArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const JobClient client, ConnectToJobs());
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> jobs, client.ListJobs(arguments.state_mask));
  if (!arguments.is_json) {
    Json rows = Json::array();
    for (const std::string& job : jobs) rows.push_back(MakeTableRow(ParseSummary(job)));
    PrintListing(rows, /*is_json=*/false);
    return absl::OkStatus();
  }
  // One row at a time, since the whole history would take a gigabyte as a tree.
  std::cout << '[';
  for (const char* separator = "\n  "; const std::string& job : jobs) {
    std::cout << std::exchange(separator, ",\n  ") << FormatJson(DescribeJob(ParseSummary(job)));
  }
  std::cout << (jobs.empty() ? "]\n" : "\n]\n");
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::JobRecord> ReadJobRecord(const std::string& job_id) {
  return CallForJob(job_id, &JobClient::InspectJob);
}

absl::StatusOr<proto::JobRecord> WaitForJob(const std::string& job_id, TimePoint deadline) {
  return CallForJob(job_id, [deadline](const JobClient& client, const std::string& complete_id) {
    return client.WaitForJob(complete_id, deadline);
  });
}

absl::Status InspectJob(const AdminClient& client, const std::string& job_id, bool is_json) {
  FF_ASSIGN_OR_RETURN(const proto::JobRecord job, ReadJobRecord(job_id));
  Json description = DescribeJob(job.summary());
  description["controller_host"] = job.controller_host_name();
  description["wait_reason"] = job.wait_reason();
  if (const std::string& fork_id = job.summary().fork_id();
      !IsFinalJobState(job.summary().state()) && !fork_id.empty()) {
    const auto fork = client.InspectFork(fork_id);
    if (fork.ok() && !fork->wait_reason().empty()) description["wait_reason"] = fork->wait_reason();
    description["read_count"] =
        client.ReadProgress(fork_id).value_or(proto::ReadProgress()).read_count();
  }
  is_json ? PrintListing(description, /*is_json=*/true) : PrintFields(description);
  return absl::OkStatus();
}

std::string RenderJobReport(const proto::JobRecord& job) {
  const std::string text = absl::StrReplaceAll(
      absl::StrCat(FormatJson(DescribeJob(job.summary()), /*indent=*/2), "\n\n", job.log_tail()),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
  return absl::StrFormat(
      "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>Job %1$s</title>"
      "</head>\n<body><h1>Job %1$s</h1><p>The pool has no fork of this job.</p>\n<pre>%2$s</pre>"
      "</body></html>\n",
      job.summary().job_id(), text);
}

absl::Status KillJob(const std::string& job_id) {
  FF_ASSIGN_OR_RETURN(const proto::JobRecord job, CallForJob(job_id, &JobClient::KillJob));
  return CheckFence(job, "has been told to end");
}

namespace {

// A controller that is paused or cut off misses the end of its fork, so only this fences the
// output.
absl::Status KillJobOfFork(const proto::ForkRecord& fork, bool has_requested_end) {
  if (!fork.has_task_queue_host()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const JobClient job_client, ConnectToJobs());
  FF_ASSIGN_OR_RETURN(
      const std::vector<std::string> jobs,
      job_client.ListJobs(GetJobStateBit(JobSummary::QUEUED) | GetJobStateBit(JobSummary::RUNNING) |
                          GetJobStateBit(JobSummary::UNKNOWN)));
  for (const std::string& entry : jobs) {
    const JobSummary job = ParseSummary(entry);
    if (job.fork_id() == fork.fork_id() && GetJobOwner(job.job_id()) == fork.owner_uid()) {
      // Standard output has no commit to fence, and its `map` finds the request when it forks
      // again.
      return has_requested_end && job.output() == "-" ? absl::OkStatus() : KillJob(job.job_id());
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status KillForkAndJob(const AdminClient& client, const std::string& fork_id) {
  FF_RETURN_IF_ERROR(client.KillFork(fork_id));
  const auto fork = client.InspectFork(fork_id);
  if (absl::IsNotFound(fork.status())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(fork.status());
  return KillJobOfFork(fork->record(), IsKilledByRequest(fork->record()));
}

absl::Status RemoveForkAndKillJob(const AdminClient& client, const std::string& fork_id) {
  const auto fork = client.InspectFork(fork_id);  // It fails for a corrupt record.
  FF_RETURN_IF_ERROR(client.RemoveFork(fork_id));
  // A job that waits to fork again does not depend on its ended fork.
  const bool was_active = fork.ok() && fork->state() == proto::ForkSummary::RUNNING;
  return was_active ? KillJobOfFork(fork->record(), /*has_requested_end=*/true) : absl::OkStatus();
}

absl::Status RemoveJob(const AdminClient& client, const std::string& job_id) {
  FF_ASSIGN_OR_RETURN(const proto::JobRecord job, CallForJob(job_id, &JobClient::RemoveJob));
  FF_RETURN_IF_ERROR(RemoveLastFork(client, job.summary()));
  return CheckFence(job, "has been removed");
}

void AddJobCommands(CLI::App& app) {
  const auto arguments = std::make_shared<ListingArguments>();
  std::map<std::string, uint32_t> state_bits;
  for (int number = JobSummary::State_MIN; number <= JobSummary::State_MAX; ++number) {
    const auto state = static_cast<JobSummary::State>(number);
    state_bits[GetJobStateName(state)] = GetJobStateBit(state);
  }
  CLI::App& command = *app.add_subcommand("jobs", "List your runs of `map`, oldest first");
  command.add_flag("--json", arguments->is_json, "Print JSON");
  command
      .add_option_function<std::string>(
          "--state",
          [arguments, state_bits](const std::string& name) {
            arguments->state_mask = state_bits.at(name);
          },
          "List only the jobs in this state")
      ->check(CLI::IsMember(state_bits));
  SetHandler(command, [arguments] { return ListJobs(*arguments); });
}

}  // namespace flockfork
