#include "cli/map_program.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <span>

#include "cli/option_settings.h"
#include "genomics/profiles/profile_file.h"
#include "map/executable_file.h"
#include "map/resident/program_identity.h"
#include "protocol/map/shim_config.h"

namespace flockfork {
namespace {

void PrependProfiles(ProfileOptions& options, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    const absl::StatusOr<std::vector<ProgramProfile>> profiles = ReadProfileFile(path);
    if (!profiles.ok()) {
      throw CLI::ValidationError("--profile", std::string(profiles.status().message()));
    }
    options.profiles.insert(options.profiles.begin(), profiles->begin(), profiles->end());
  }
}

void AddProfileOptions(CLI::App& command, ProfileOptions& options) {
  command
      .add_option_function<std::vector<std::string>>(
          "--profile", std::bind_front(PrependProfiles, std::ref(options)),
          "Read program profiles from this TOML file; they override the built-in ones")
      ->type_name("FILE")
      ->allow_extra_args(false);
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

}  // namespace

void AddMapProgramOptions(CLI::App& command, MapProgram& program) {
  const size_t earlier_option_count = command.get_options().size();
  AddProfileOptions(command, program.profile_options);
  AddGuestLaunchOptions(command, program.launch_options);
  AddProgramArgument(command, program.command);
  const std::vector<CLI::Option*> options = command.get_options();
  std::ranges::copy(std::span(options).subspan(earlier_option_count),
                    std::back_inserter(program.parser_options));
}

proto::ProgramIdentity DescribeMapProgram(const MapProgram& program) {
  return DescribeCommand(program.command, ListOptionSettings(program.parser_options));
}

absl::Status ExecuteWithShim(const GuestLaunchOptions& options,
                             const std::vector<std::string>& command) {
  FF_RETURN_IF_ERROR(PreloadLibrary("libflockfork_map.so"));
  constexpr char kEnvPath[] = "/usr/bin/env";
  std::vector<std::string> arguments = command;
  const ShimConfig config = ImportShimConfig().value_or(ShimConfig());
  // Only a process with the shim can start the tracer of a launcher that bypasses it.
  if (std::ranges::any_of(config.inputs, &ShimInput::is_substitute) &&
      command[0].find('=') == std::string::npos && access(kEnvPath, X_OK) == 0 &&
      BypassesShim(FindExecutable(command[0].c_str(), /*searches_path=*/true))) {
    arguments.insert(arguments.begin(), kEnvPath);
  }
  return ExecuteGuest(options, arguments);
}

}  // namespace flockfork
