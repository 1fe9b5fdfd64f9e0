#include <algorithm>
#include <cmath>
#include <map>
#include <memory>

#include "base/descriptor_limit.h"
#include "cli/admin_connection.h"
#include "cli/clone_hosts.h"
#include "cli/command.h"
#include "cli/guest_launcher.h"
#include "cli/map_program.h"
#include "cli/pool_locator.h"
#include "map/job/direct_access.h"
#include "map/job/job_paths.h"
#include "map/job/map_job.h"
#include "map/parent/suspended_program.h"
#include "map/resident/remote_parent.h"
#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

struct MapArguments {
  MapOptions options;
  MapProgram program;
  std::optional<std::string> parent_name;
};

absl::StatusOr<std::shared_ptr<JobParent>> CreateParent(const MapArguments& arguments,
                                                        const HostLocation& host) {
  if (arguments.parent_name.has_value()) {
    return std::make_shared<RemoteParent>(host.admin_socket_path, *arguments.parent_name);
  }
  if (!arguments.options.credentials->GetCredentials().access_key_id().empty()) {
    RemoveCredentialVariables();
  }
  const MapProgram& program = arguments.program;
  FF_ASSIGN_OR_RETURN(
      ExpandedCommand command,
      ExpandCommand(program.command, arguments.options.input_values, program.profile_options));
  auto parent = std::make_shared<SuspendedProgram>(std::move(command), program.profile_options,
                                                   arguments.options.collection_path.has_value());
  FF_RETURN_IF_ERROR(
      parent->StartProgram(std::bind_front(ExecuteWithShim, program.launch_options)));
  return parent;
}

absl::StatusOr<int> RunMapCommand(MapArguments arguments) {
  if (arguments.options.input_values.size() > kMaxInputCount) {
    return absl::InvalidArgumentError("--input can be given once, or twice for mate files");
  }
  if (!arguments.parent_name.has_value() && arguments.program.command.empty()) {
    return absl::InvalidArgumentError("PROGRAM is required, after --, unless --parent is given");
  }
  const std::string& clone_hosts = arguments.program.launch_options.clone_hosts;
  arguments.options.clone_hosts = ResolveCloneHosts(clone_hosts);
  FF_ASSIGN_OR_RETURN(const HostLocation host,
                      LocateHost(arguments.program.launch_options.host_name));
  FF_RETURN_IF_ERROR(EnterHostFiles(host));
  setenv(guest_protocol::kSocketPathVariable, host.guest_socket_path.c_str(), /*replace=*/1);
  FF_ASSIGN_OR_RETURN(AdminClient client, ConnectToPool());
  FF_RETURN_IF_ERROR(CheckCloneHosts(clone_hosts, arguments.parent_name ? nullptr : &host,
                                     arguments.options.fork_options.clone_count));
  UseHostNetworkForUrls(host);
  FF_ASSIGN_OR_RETURN(arguments.options.credentials, LoadJobCredentials(arguments.options));
  FF_RETURN_IF_ERROR(CheckDirectAccess(arguments.options, client, host.guest_socket_path));
  return RunMapJob(arguments.options, std::move(client), [&] {
    auto parent = CreateParent(arguments, host);
    RaiseDescriptorLimit();  // Every lane stays open. The program keeps the caller's limit.
    return parent;
  });
}

void AddDataPathOption(CLI::App& command, DataPath& data_path) {
  const std::map<std::string, DataPath> values = {{"auto", DataPath::kAuto},
                                                  {"direct", DataPath::kDirect},
                                                  {"submitter", DataPath::kSubmitter}};
  command
      .add_option_function<std::string>(
          "--data-path",
          [&data_path, values](const std::string& name) { data_path = values.at(name); },
          "Whether the clones' hosts or the submitting host read the input and write the output")
      ->default_str("auto")
      ->check(CLI::IsMember(values));
}

void AddForkOptions(CLI::App& command, ff_fork_options& options) {
  command.add_option("--clones", options.clone_count, "Number of hosts that work on the job")
      ->required()
      ->check(CLI::Range(1U, guest_protocol::kMaxCloneCount));
  command
      .add_option("--max-attempts", options.max_attempts, "Crashes of one task that fail the job")
      ->capture_default_str()
      ->check(CLI::Range(1U, guest_protocol::kMaxAttempts));
  command
      .add_option("--fork-timeout-ms", options.timeout_ms, "Time allowed for starting the clones")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
}

void AddResourceOptions(CLI::App& command, ff_fork_attributes& attributes) {
  command.add_option("--cores", attributes.core_count, "Cores that the job needs on each host")
      ->check(CLI::Range(1U, guest_protocol::kMaxCoreCount));
  command
      .add_option_function<uint32_t>(
          "--memory-mib",
          [&attributes](uint32_t size_mib) { attributes.memory_bytes = uint64_t{size_mib} << 20; },
          "Memory that the job needs on each host, besides the program's shared image")
      ->check(CLI::Range(uint64_t{1}, guest_protocol::kMaxMemoryBytes >> 20));
  command
      .add_option_function<double>(
          "--queue-timeout-seconds",
          [&attributes](double seconds) {
            attributes.queue_timeout_ms = std::max(std::llround(seconds * 1000), 1LL);
          },
          "How long to wait for hosts (default: no limit)")
      ->check(CLI::Range(0.0, 1e9));
}

}  // namespace

void AddMapCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MapArguments>();
  MapOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "map",
      "Fork an unmodified aligner and spread the reads over its clones. In the program's "
      "arguments, {} stands for the input, or {1} and {2} for mate files");
  command
      .add_option("--input", options.input_values,
                  "FASTQ or FASTA lanes, plain or compressed: paths, s3:// or HTTP URLs, or - for "
                  "standard input; give it twice for mates")
      ->type_name("FILE[,FILE...]")
      ->required()
      ->allow_extra_args(false);
  command
      .add_option("--output", options.output_path,
                  "Merged output: a path, an s3:// URL, or - for standard output; NAME.bam is BAM, "
                  "and NAME.gz is BGZF")
      ->type_name("FILE")
      ->required();
  command
      .add_option(
          "--read-group", options.read_group_values,
          "An @RG line for the SAM header and the records; give it once, or once for each lane")
      ->type_name("LINE")
      ->allow_extra_args(false);
  command.add_flag("--sort", options.is_sorted, "Sort the BAM output by coordinate, and index it");
  command
      .add_option("--collect-directory", options.collection_path,
                  "Keep the files that each task writes, as DIR/TASK_INDEX/BASE_NAME")
      ->type_name("DIR");
  command
      .add_option(
          "--file-prefix", options.file_prefix,
          "Write each merged file, such as STAR's SJ.out.tab, to PREFIX followed by its base name")
      ->type_name("PREFIX");
  AddDataPathOption(command, options.data_path);
  AddForkOptions(command, options.fork_options);
  AddResourceOptions(command, options.fork_attributes);
  command
      .add_flag("--assume-independent", options.assumes_independence,
                "Run a command without a profile, which treats each read or pair by itself")
      ->envname("FLOCKFORK_ASSUME_INDEPENDENT");
  command.add_flag("--allow-split-dependence", options.allow_split_dependence,
                   "Run a program whose output changes with the points at which its input is cut");
  command.add_option_function<uint32_t>(
      "--header-lines", [&options](uint32_t line_count) { options.header_line_count = line_count; },
      "Number of header lines in the program's output (default: the SAM header, if any)");
  command.add_option("--report", options.report_path, "Write the tasks and timings as JSON")
      ->type_name("FILE");
  CLI::Option* const parent_option =
      command
          .add_option("--parent", arguments->parent_name,
                      "Fork this resident parent instead of a program; --host then submits the job")
          ->type_name("NAME");
  const size_t job_option_count = command.get_options().size();
  AddMapProgramOptions(command, arguments->program);
  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(job_option_count)) {
    if (option->get_name() == "--host" || option->get_name() == "--clone-hosts") continue;
    option->required(false)->excludes(parent_option);
  }
  SetExitStatusHandler(command, [arguments] { return RunMapCommand(*arguments); });
}

}  // namespace flockfork
