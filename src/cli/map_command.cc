#include <algorithm>
#include <cmath>
#include <map>
#include <memory>

#include "cli/map_runner.h"
#include "cli/pool_locator.h"
#include "map/detached/pool_controller.h"
#include "map/job/file_options.h"
#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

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

void AddAlignmentOptions(CLI::App& command, MapOptions& options) {
  CLI::Option* const sort_flag = command.add_flag(
      "--sort", options.is_sorted, "Sort the output by coordinate, and index a BAM or CRAM file");
  const std::map<std::string, FileFormat> formats = {
      {"sam", FileFormat::kText}, {"bam", FileFormat::kBam}, {"cram", FileFormat::kCram}};
  command
      .add_option_function<std::string>(
          "--output-format",
          [&options, formats](const std::string& name) {
            options.output_format = formats.at(name);
          },
          "The format of an output whose name does not say, such as -")
      ->check(CLI::IsMember(formats));
  command.add_option("--reference", options.reference_path, "The reference of a CRAM output")
      ->type_name("FASTA");
  CLI::Option* const duplicates_flag =
      command
          .add_flag("--mark-duplicates", options.marks_duplicates,
                    "Set the flags that Picard's MarkDuplicates sets, and add MC and MQ")
          ->needs(sort_flag);
  command
      .add_option("--optical-distance", options.optical_distance,
                  "The maximum distance of optical duplicates, in pixels")
      ->capture_default_str()
      ->check(CLI::Range(0, INT32_MAX))
      ->needs(duplicates_flag);
  command
      .add_option("--duplicate-metrics", options.duplicate_metrics_path,
                  "Write Picard's duplication metrics")
      ->type_name("FILE")
      ->needs(duplicates_flag);
  command
      .add_option("--flagstat", options.flagstat_path,
                  "Write what `samtools flagstat` prints for the output")
      ->type_name("FILE");
}

// The options that a detached job's controller parses too.
void AddJobOptions(CLI::App& command, MapOptions& options) {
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
                  "NAME.cram is CRAM, and NAME.gz is BGZF")
      ->type_name("FILE")
      ->required();
  command
      .add_option(
          "--read-group", options.read_group_values,
          "An @RG line for the SAM header and the records; give it once, or once for each lane")
      ->type_name("LINE")
      ->allow_extra_args(false);
  command
      .add_option("--tag-conflict", options.tag_conflict,
                  "Whose tag stays if the program writes one that the read has in a BAM input "
                  "(default: the job fails)")
      ->check(CLI::IsMember({"input", "program"}));
  AddAlignmentOptions(command, options);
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
}

// Returns the given ones of `options` as --NAME=VALUE, except those that name the job's files.
std::vector<std::string> ListJobArguments(const std::vector<CLI::Option*>& options) {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : options) {
    const std::string name = option->get_name();
    if (name == "--input" || name == "--output" ||
        std::ranges::count(kSideOutputOptions, name, &FileOption::name) > 0 ||
        std::ranges::count(kReferenceOptions, name, &FileOption::name) > 0) {
      continue;
    }
    for (const std::string& value : option->results()) {
      arguments.push_back(value.empty() ? name : absl::StrCat(name, "=", value));
      if (value.empty()) arguments.emplace_back();
    }
  }
  return arguments;
}

absl::StatusOr<MapOptions> ParseJobArguments(std::vector<std::string> arguments) {
  CLI::App command;
  MapOptions options;
  AddJobOptions(command, options);
  std::ranges::reverse(arguments);
  try {
    command.parse(arguments);
  } catch (const CLI::ParseError& error) {
    return absl::InvalidArgumentError(error.what());
  }
  return options;
}

void AddSubmissionOptions(CLI::App& command, MapArguments& arguments) {
  constexpr size_t kMaxJobKeyBytes = 256;
  CLI::Option* const detach_flag = command.add_flag("--detach", arguments.is_detached,
                                                    "Leave the job to the pool, and print its ID");
  command
      .add_option("--job-key", arguments.job_key,
                  "Start nothing if you have a job with this key that has not failed")
      ->type_name("KEY")
      ->needs(detach_flag)
      ->check([](const std::string& key) -> std::string {
        if (!key.empty() && key.size() <= kMaxJobKeyBytes) return "";
        return absl::StrCat("a key has 1 to ", kMaxJobKeyBytes, " bytes");
      });
  const std::map<std::string, int> priorities = {{"low", -1}, {"normal", 0}, {"high", 1}};
  command
      .add_option_function<std::string>(
          "--priority",
          [&arguments, priorities](const std::string& name) {
            arguments.priority = priorities.at(name);
          },
          "The order among your jobs. A higher one takes hosts from your running jobs")
      ->default_str("normal")
      ->check(CLI::IsMember(priorities));
}

void AddControllerCommand(CLI::App& app) {
  SetExitStatusHandler(*app.add_subcommand("run-job")->group(""), []() -> absl::StatusOr<int> {
    FF_ASSIGN_OR_RETURN(const HostLocation host, LocateHost(""));
    return RunPoolController(host.admin_socket_path, ParseJobArguments);
  });
}

}  // namespace

void AddMapCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MapArguments>();
  CLI::App& command = *app.add_subcommand(
      "map",
      "Fork an unmodified aligner and spread the reads over its clones. In the program's "
      "arguments, {} stands for the input, or {1} and {2} for mate files");
  AddJobOptions(command, arguments->options);
  const std::vector<CLI::Option*> job_options = command.get_options();
  AddSubmissionOptions(command, *arguments);
  CLI::Option* const parent_option =
      command
          .add_option("--parent", arguments->parent_name,
                      "Fork this resident parent instead of a program; --host then submits the job")
          ->type_name("NAME");
  arguments->parser_options = command.get_options();
  AddMapProgramOptions(command, arguments->program);
  for (CLI::Option* option : arguments->program.parser_options) {
    if (option->get_name() == "--host" || option->get_name() == "--clone-hosts") continue;
    option->required(false)->excludes(parent_option);
  }
  SetExitStatusHandler(command, [arguments, job_options] {
    arguments->job_arguments = ListJobArguments(job_options);
    return RunMapCommand(*arguments);
  });
  AddControllerCommand(app);
}

}  // namespace flockfork
