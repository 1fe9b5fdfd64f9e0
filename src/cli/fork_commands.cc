#include <unistd.h>

#include <iostream>
#include <optional>

#include "base/file_io.h"
#include "base/text_file.h"
#include "cli/admin_connection.h"
#include "cli/command.h"
#include "cli/fork_json.h"
#include "cli/fork_monitor.h"
#include "cli/job_commands.h"
#include "cli/listing.h"
#include "cli/log_printer.h"
#include "cli/result_download.h"
#include "protocol/job_id.h"
#include "report/fork_report.h"

namespace flockfork {
namespace {

struct ForkArguments {
  std::string fork_id;  // Or the ID of a job.
  std::optional<uint32_t> clone_id;
  std::optional<uint32_t> attempt;
  std::string output_path;
  bool selects_files = false;
  bool is_following = false;
  bool is_json = false;
  bool is_single_frame = false;
};

absl::Status ListForks(const AdminClient& client, const ForkArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const std::vector<proto::ForkSummary> forks, client.ListForks());
  Json rows = Json::array();
  for (const proto::ForkSummary& fork : forks) rows.push_back(DescribeForkSummary(fork));
  PrintListing(rows, arguments.is_json);
  return absl::OkStatus();
}

absl::Status InspectFork(const AdminClient& client, const ForkArguments& arguments) {
  if (HasJobIdPrefix(arguments.fork_id))
    return InspectJob(client, arguments.fork_id, arguments.is_json);
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork,
                      client.InspectFork(arguments.fork_id, /*live_usage_count=*/UINT32_MAX));
  if (arguments.is_json) {
    PrintListing(DescribeFork(fork), /*is_json=*/true);
  } else {
    PrintForkTables(DescribeFork(fork));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> RenderReport(const AdminClient& client, const std::string& id) {
  std::optional<proto::JobRecord> job;
  if (HasJobIdPrefix(id)) {
    FF_ASSIGN_OR_RETURN(job, ReadJobRecord(id));
  }
  const std::string& fork_id = job.has_value() ? job->summary().fork_id() : id;
  const auto fork = client.InspectFork(fork_id, /*live_usage_count=*/UINT32_MAX);
  if (job.has_value() && absl::IsNotFound(fork.status())) return RenderJobReport(*job);
  FF_RETURN_IF_ERROR(fork.status());
  FF_ASSIGN_OR_RETURN(const auto timelines, client.ReadTimelines(fork_id));
  return RenderForkReport(*fork, timelines, GetUnixMicroseconds());
}

absl::Status WriteReport(const AdminClient& client, const ForkArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const std::string html, RenderReport(client, arguments.fork_id));
  if (arguments.output_path.empty() && isatty(STDOUT_FILENO) != 1) {
    return WriteFully(STDOUT_FILENO, std::as_bytes(std::span(html)));
  }
  const std::string path =
      arguments.output_path.empty()
          ? (HasJobIdPrefix(arguments.fork_id) ? "job-" : "fork-") + arguments.fork_id + ".html"
          : arguments.output_path;
  FF_RETURN_IF_ERROR(WriteTextFile(path, html));
  std::cerr << "wrote " << path << '\n';
  return absl::OkStatus();
}

absl::Status PrintSelectedLogs(const AdminClient& client, const ForkArguments& arguments) {
  std::string fork_id = arguments.fork_id;
  if (arguments.is_following) {
    return HasJobIdPrefix(fork_id) ? FollowJobLogs(client, fork_id, arguments.clone_id)
                                   : FollowLogs(client, fork_id, arguments.clone_id);
  }
  if (HasJobIdPrefix(fork_id)) {
    FF_ASSIGN_OR_RETURN(const proto::JobRecord job, ReadJobRecord(fork_id));
    if (!arguments.clone_id.has_value()) return PrintJobLogs(client, job);
    fork_id = job.summary().fork_id();
  }
  return arguments.selects_files
             ? PrintWrittenFiles(client, fork_id, *arguments.clone_id, arguments.attempt)
             : PrintLogs(client, fork_id, arguments.clone_id);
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
    CLI::App& command = AddPoolCommand(name, description, handle);
    command
        .add_option("FORK_ID", arguments_->fork_id,
                    "As `flockfork forks` or `flockfork jobs` lists it, or a unique prefix")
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
  builder.AddForkCommand("inspect", "Show a job, or a fork and its clones", InspectFork)
      .add_flag("--json", values->is_json, "Print JSON");
  builder
      .AddPoolCommand("top", "Show the running forks, live",
                      [](const AdminClient& client, const ForkArguments& arguments) {
                        return MonitorForks(
                            client, !arguments.is_single_frame && isatty(STDOUT_FILENO) == 1);
                      })
      .add_flag("--once", values->is_single_frame, "Print once, as when output is not a terminal");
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
  CLI::App& logs = builder.AddForkCommand("logs", "Print the clones' standard output and error",
                                          PrintSelectedLogs);
  CLI::Option* const clone_id =
      logs.add_option("CLONE_ID", values->clone_id, "Default: all clones");
  CLI::Option* const files =
      logs.add_flag("--files", values->selects_files,
                    "Write a tar archive of the files that only this clone could see")
          ->needs(clone_id);
  logs.add_flag("-f,--follow", values->is_following, "Print new lines until the job or fork ends")
      ->excludes(files);
  logs.add_option("--attempt", values->attempt, "Default: the last one")->needs(files);
  builder.AddForkCommand("report", "Write a fork's timeline as one HTML file", WriteReport)
      .add_option("--output", values->output_path,
                  "Default: standard output, or fork-FORK_ID.html if that is a terminal")
      ->type_name("FILE");
}

void AddRemovalCommands(CLI::App& app) {
  const CommandBuilder builder(app);
  builder.AddForkCommand("kill", "End a job, or a fork's clones; committed results stay",
                         [](const AdminClient& client, const ForkArguments& arguments) {
                           const std::string& id = arguments.fork_id;
                           return HasJobIdPrefix(id) ? KillJob(id) : KillForkAndJob(client, id);
                         });
  builder.AddForkCommand("remove", "End a job or a fork, and delete its record, results and logs",
                         [](const AdminClient& client, const ForkArguments& arguments) {
                           const std::string& id = arguments.fork_id;
                           return HasJobIdPrefix(id) ? RemoveJob(client, id)
                                                     : RemoveForkAndKillJob(client, id);
                         });
}

}  // namespace

void AddForkCommands(CLI::App& app) {
  AddJobCommands(app);
  AddStatusCommands(app);
  AddWaitCommand(app);
  AddOutputCommands(app);
  AddRemovalCommands(app);
}

}  // namespace flockfork
