#include <exception>
#include <iostream>

#include "base/deadlock_detection.h"
#include "base/standard_descriptors.h"
#include "cli/command.h"

namespace flockfork {
namespace {

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("Forks a running process onto many hosts.", "flockfork");
  app.set_version_flag("--version", "flockfork " FLOCKFORK_VERSION);
  app.require_subcommand(1);
  AddRunCommand(app);
  AddMapCommand(app);
  AddParentCommands(app);
  AddForkCommands(app);
  AddHostCommands(app);
  AddLocalCommands(app);
  AddDeploymentCommands(app);
  AddDoctorCommand(app);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  flockfork::ReserveStandardDescriptors();
  flockfork::DisableDeadlockDetection();
  try {
    return flockfork::RunCommandLine(argument_count, arguments);
  } catch (const std::exception& error) {  // From std::filesystem and the JSON library.
    std::cerr << "flockfork: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
