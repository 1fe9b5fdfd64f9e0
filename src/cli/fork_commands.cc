#include <unistd.h>

#include <iostream>
#include <optional>

#include "base/file_io.h"
#include "base/text_file.h"
#include "cli/admin_connection.h"
#include "cli/command.h"
#include "cli/fork_json.h"
#include "cli/fork_monitor.h"
#include "cli/listing.h"
#include "cli/result_download.h"
#include "report/fork_report.h"

namespace flockfork {
namespace {

// Statuses of `wait`. The last one is that of timeout(1).
constexpr int kCloneFailedStatus = 1;
constexpr int kWaitErrorStatus = 2;
constexpr int kUnknownOutcomeStatus = 3;
constexpr int kTimeoutStatus = 124;
constexpr double kMaxTimeoutSeconds = 1e9;
constexpr size_t kForkIdLength = 22;

struct ForkArguments {
  std::string fork_id;
  std::optional<uint32_t> clone_id;
  std::optional<uint32_t> attempt;
  std::string output_path;
  double timeout_seconds = kMaxTimeoutSeconds;
  bool selects_files = false;
  bool is_json = false;
  bool is_single_frame = false;
};

// Replaces a prefix of one listed fork's ID by that ID. The daemon reports any other unknown ID.
absl::Status CompleteForkId(const AdminClient& client, std::string& fork_id) {
  if (fork_id.empty() || fork_id.size() >= kForkIdLength) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(std::vector<proto::ForkSummary> forks, client.ListForks());
  std::erase_if(forks, [&](const auto& fork) { return !fork.fork_id().starts_with(fork_id); });
  if (forks.size() > 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the IDs of %d forks start with %s, such as %s and %s; give more characters", forks.size(),
        fork_id, forks[0].fork_id(), forks[1].fork_id()));
  }
  if (!forks.empty()) fork_id = forks[0].fork_id();
  return absl::OkStatus();
}

absl::Status ListForks(const AdminClient& client, const ForkArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const std::vector<proto::ForkSummary> forks, client.ListForks());
  Json rows = Json::array();
  for (const proto::ForkSummary& fork : forks) rows.push_back(DescribeForkSummary(fork));
  PrintListing(rows, arguments.is_json);
  return absl::OkStatus();
}

absl::Status InspectFork(const AdminClient& client, const ForkArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork,
                      client.InspectFork(arguments.fork_id, /*live_usage_count=*/UINT32_MAX));
  if (arguments.is_json) {
    PrintListing(DescribeFork(fork), /*is_json=*/true);
  } else {
    PrintForkTables(DescribeFork(fork));
  }
  return absl::OkStatus();
}

absl::Status WriteReport(const AdminClient& client, const ForkArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork,
                      client.InspectFork(arguments.fork_id, /*live_usage_count=*/UINT32_MAX));
  FF_ASSIGN_OR_RETURN(const auto timelines, client.ReadTimelines(arguments.fork_id));
  const std::string html = RenderForkReport(fork, timelines, GetUnixMicroseconds());
  if (arguments.output_path.empty() && isatty(STDOUT_FILENO) != 1) {
    return WriteFully(STDOUT_FILENO, std::as_bytes(std::span(html)));
  }
  const std::string path =
      arguments.output_path.empty() ? "fork-" + arguments.fork_id + ".html" : arguments.output_path;
  FF_RETURN_IF_ERROR(WriteTextFile(path, html));
  std::cerr << "wrote " << path << '\n';
  return absl::OkStatus();
}

absl::StatusOr<proto::ForkDetails> ReadFinalState(ForkArguments arguments) {
  const auto timeout = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(arguments.timeout_seconds));
  const TimePoint deadline = Clock::now() + timeout;
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  FF_RETURN_IF_ERROR(CompleteForkId(client, arguments.fork_id));
  return client.WaitForFork(arguments.fork_id, deadline);
}

int WaitForFork(const ForkArguments& arguments) {
  const absl::StatusOr<proto::ForkDetails> fork = ReadFinalState(arguments);
  if (!fork.ok()) {
    std::cerr << "flockfork: " << fork.status().message() << '\n';
    return absl::IsDeadlineExceeded(fork.status()) ? kTimeoutStatus : kWaitErrorStatus;
  }
  if (fork->state() == proto::ForkSummary::SUCCEEDED) return EXIT_SUCCESS;
  if (fork->state() == proto::ForkSummary::UNKNOWN) {
    std::cerr << "flockfork: the fork's outcome is unknown: the host of its task queue was lost or "
                 "cut off; use the exit status of the job\n";
    return kUnknownOutcomeStatus;
  }
  if (fork->record().task_outcome() == proto::ForkRecord::TASK_CANCELLED) {
    std::cerr << "flockfork: the fork failed: one of its tasks was cancelled\n";
  }
  if (fork->record().task_outcome() == proto::ForkRecord::OWNER_FAILED) {
    std::cerr
        << "flockfork: the fork failed: its job failed or lost its daemon after the last task\n";
  }
  if (fork->record().phase() == proto::ForkRecord::ABORTED) {
    std::cerr << "flockfork: the fork was aborted: " << MakePrintable(fork->record().abort_reason())
              << '\n';
  }
  for (int clone_id = 1; clone_id < fork->members_size(); ++clone_id) {
    const proto::MemberRecord& clone = fork->members(clone_id);
    if (clone.state() != proto::MemberRecord::FAILED) continue;
    std::cerr << "flockfork: clone " << clone_id
              << " failed: " << MakePrintable(clone.failure_reason()) << '\n';
  }
  return kCloneFailedStatus;
}

class CommandBuilder {
 public:
  using Handler = absl::Status (*)(const AdminClient&, const ForkArguments&);

  explicit CommandBuilder(CLI::App& app) : app_(app) {}

  const std::shared_ptr<ForkArguments>& GetArguments() const { return arguments_; }

  CLI::App& AddPoolCommand(const char* name, const char* description, Handler handle) const {
    CLI::App& command = *app_.add_subcommand(name, description);
    SetHandler(command, [arguments = arguments_, handle] {
      FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
      FF_RETURN_IF_ERROR(CompleteForkId(client, arguments->fork_id));
      return handle(client, *arguments);
    });
    return command;
  }

  CLI::App& AddForkCommand(const char* name, const char* description, Handler handle) const {
    return AddForkIdArgument(AddPoolCommand(name, description, handle));
  }

  CLI::App& AddForkIdArgument(CLI::App& command) const {
    command
        .add_option("FORK_ID", arguments_->fork_id,
                    "As `flockfork forks` lists it, or a unique prefix")
        ->required();
    return command;
  }

 private:
  CLI::App& app_;
  std::shared_ptr<ForkArguments> arguments_ = std::make_shared<ForkArguments>();
};

void AddStatusCommands(CLI::App& app) {
  const CommandBuilder builder(app);
  const std::shared_ptr<ForkArguments>& values = builder.GetArguments();
  builder.AddPoolCommand("forks", "List your forks, oldest first", ListForks)
      .add_flag("--json", values->is_json, "Print JSON");
  builder.AddForkCommand("inspect", "Show a fork and its clones", InspectFork)
      .add_flag("--json", values->is_json, "Print JSON");
  builder
      .AddPoolCommand("top", "Show the running forks, live",
                      [](const AdminClient& client, const ForkArguments& arguments) {
                        return MonitorForks(
                            client, !arguments.is_single_frame && isatty(STDOUT_FILENO) == 1);
                      })
      .add_flag("--once", values->is_single_frame, "Print once, as when output is not a terminal");

  CLI::App& wait = builder.AddForkIdArgument(*app.add_subcommand(
      "wait", "Wait for every clone; exit 0 if all succeeded, 1 if one failed, 124 on timeout"));
  wait.add_option("--timeout", values->timeout_seconds, "In seconds (default: no limit)")
      ->check(CLI::Range(0.0, kMaxTimeoutSeconds));
  SetExitStatusHandler(wait, [values] { return WaitForFork(*values); });
}

void AddOutputCommands(CLI::App& app) {
  const CommandBuilder builder(app);
  const std::shared_ptr<ForkArguments>& values = builder.GetArguments();
  builder
      .AddForkCommand("results", "Write each committed result to DIR/CLONE_ID",
                      [](const AdminClient& client, const ForkArguments& arguments) {
                        return DownloadResults(client, arguments.fork_id, arguments.output_path);
                      })
      .add_option("--output-directory", values->output_path, "Created if necessary")
      ->type_name("DIR")
      ->required();
  CLI::App& logs = builder.AddForkCommand(
      "logs", "Print the clones' standard output and error",
      [](const AdminClient& client, const ForkArguments& arguments) {
        return arguments.selects_files ? PrintWrittenFiles(client, arguments.fork_id,
                                                           *arguments.clone_id, arguments.attempt)
                                       : PrintLogs(client, arguments.fork_id, arguments.clone_id);
      });
  CLI::Option* const clone_id =
      logs.add_option("CLONE_ID", values->clone_id, "Default: all clones");
  CLI::Option* const files =
      logs.add_flag("--files", values->selects_files,
                    "Write a tar archive of the files that only this clone could see")
          ->needs(clone_id);
  logs.add_option("--attempt", values->attempt, "Default: the last one")->needs(files);
  builder.AddForkCommand("report", "Write a fork's timeline as one HTML file", WriteReport)
      .add_option("--output", values->output_path,
                  "Default: standard output, or fork-FORK_ID.html if that is a terminal")
      ->type_name("FILE");
}

void AddRemovalCommands(CLI::App& app) {
  const CommandBuilder builder(app);
  builder.AddForkCommand("kill", "End a fork's clones; committed results stay",
                         [](const AdminClient& client, const ForkArguments& arguments) {
                           return client.KillFork(arguments.fork_id);
                         });
  builder.AddForkCommand("remove", "End a fork's clones and delete its record, results and logs",
                         [](const AdminClient& client, const ForkArguments& arguments) {
                           return client.RemoveFork(arguments.fork_id);
                         });
}

}  // namespace

void AddForkCommands(CLI::App& app) {
  AddStatusCommands(app);
  AddOutputCommands(app);
  AddRemovalCommands(app);
}

}  // namespace flockfork
