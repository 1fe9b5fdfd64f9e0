#include <algorithm>
#include <map>
#include <memory>

#include "base/guest_protocol.h"
#include "cli/admin_connection.h"
#include "cli/command.h"
#include "cli/guest_launcher.h"
#include "map/map_job.h"
#include "map/slice.h"

namespace flockfork {
namespace {

struct MapArguments {
  MapOptions options;
  GuestLaunchOptions launch_options;
};

// The fork would fail too, but only after the program has spent minutes on loading its index.
absl::Status CheckHostCount(const AdminClient& client, uint32_t clone_count) {
  FF_ASSIGN_OR_RETURN(const std::vector<proto::HostStatus> hosts, client.ListHosts());
  const int64_t ready_count = std::ranges::count_if(hosts, &proto::HostStatus::is_up);
  if (ready_count > clone_count) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "--clones %d needs %d hosts, the parent's included, but %d are ready; add hosts or lower "
      "--clones",
      clone_count, clone_count + 1, ready_count));
}

absl::StatusOr<int> RunMapCommand(const MapArguments& arguments) {
  if (arguments.options.input_paths.size() > kMaxInputCount) {
    return absl::InvalidArgumentError("--input can be given once, or twice for mate files");
  }
  FF_ASSIGN_OR_RETURN(AdminClient client, ConnectToPool());
  FF_RETURN_IF_ERROR(CheckHostCount(client, arguments.options.shim_options.clone_count));
  return RunMapJob(arguments.options, std::move(client),
                   [&arguments](const std::vector<std::string>& command) {
                     FF_RETURN_IF_ERROR(PreloadLibrary("libflockfork_map.so"));
                     return ExecuteGuest(arguments.launch_options, command);
                   });
}

void AddProfileOptions(CLI::App& command, ProfileOptions& options) {
  const std::map<std::string, ForkPoint> fork_points = {{"open", ForkPoint::kOpen},
                                                        {"read", ForkPoint::kRead}};
  command
      .add_option_function<std::string>(
          "--fork-at",
          [&options, fork_points](const std::string& name) {
            options.fork_point = fork_points.at(name);
          },
          "Fork at the first open or the first read of the input (default: chosen by program)")
      ->check(CLI::IsMember(fork_points));
  command
      .add_option("--fork-in", options.process_pattern,
                  "Fork only a process with this name; others read the whole input file")
      ->type_name("PATTERN");
  command
      .add_option("--log-file", options.log_file_patterns,
                  "Send what clones write to files with this base name to the clones' logs")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
}

void AddShimOptions(CLI::App& command, ShimOptions& options) {
  command.add_option("--clones", options.clone_count, "Number of clones, and of slices")
      ->required()
      ->check(CLI::Range(1U, guest_protocol::kMaxCloneCount));
  command.add_flag("--stream-input", options.always_stream_input,
                   "Stream the input from the parent's host, also to hosts that see the file");
  command
      .add_option("--max-streams", options.max_stream_count,
                  "Stream input to this many clones at a time, the first slices first")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  command.add_option("--max-attempts", options.max_attempts, "Attempts per slice")
      ->capture_default_str()
      ->check(CLI::Range(1U, guest_protocol::kMaxAttempts));
  command
      .add_option("--fork-timeout-ms", options.fork_timeout_ms,
                  "Time allowed for starting the clones")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
}

}  // namespace

void AddMapCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MapArguments>();
  MapOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "map",
      "Fork an unmodified aligner and give each clone a slice of the reads. In the program's "
      "arguments, {} stands for the input, or {1} and {2} for mate files");
  command
      .add_option("--input", options.input_paths,
                  "FASTQ or FASTA file, plain or gzip; give it twice for mate files")
      ->type_name("FILE")
      ->required()
      ->allow_extra_args(false);
  command.add_option("--output", options.output_path, "Merged output, or - for standard output")
      ->type_name("FILE")
      ->required();
  AddShimOptions(command, options.shim_options);
  AddProfileOptions(command, options.profile_options);
  command.add_flag("--allow-split-dependence", options.allow_split_dependence,
                   "Run a program whose output changes with the points at which its input is cut");
  command.add_option_function<uint32_t>(
      "--header-lines", [&options](uint32_t line_count) { options.header_line_count = line_count; },
      "Number of header lines in the program's output (default: the SAM header, if any)");
  command.add_option("--report", options.report_path, "Write the slices and timings as JSON")
      ->type_name("FILE");
  AddGuestLaunchOptions(command, arguments->launch_options);
  AddProgramArgument(command, options.command);
  SetExitStatusHandler(command, [arguments] { return RunMapCommand(*arguments); });
}

}  // namespace flockfork
