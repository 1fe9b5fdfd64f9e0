#include "cli/map_program.h"

#include <map>

namespace flockfork {
namespace {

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

}  // namespace

void AddMapProgramOptions(CLI::App& command, MapProgram& program) {
  AddProfileOptions(command, program.profile_options);
  AddGuestLaunchOptions(command, program.launch_options);
  AddProgramArgument(command, program.command);
}

absl::Status ExecuteWithShim(const GuestLaunchOptions& options,
                             const std::vector<std::string>& command) {
  FF_RETURN_IF_ERROR(PreloadLibrary("libflockfork_map.so"));
  return ExecuteGuest(options, command);
}

}  // namespace flockfork
