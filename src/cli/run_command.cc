#include <memory>

#include "cli/command.h"
#include "cli/guest_launcher.h"

namespace flockfork {

void AddGuestLaunchOptions(CLI::App& command, GuestLaunchOptions& options) {
  command.add_option("--host", options.host_name, "Host of a local pool (default: host0)");
  command.add_option("--clone-hosts", options.clone_hosts, "Run clones only on these hosts")
      ->type_name("HOST[,HOST...]");
  command.add_flag("!--no-huge-pages", options.use_huge_pages,
                   "Do not move the program's memory onto transparent huge pages");
  command.add_flag("--common-cpu-features", options.use_common_cpu_features,
                   "Restrict the program to the CPU features that every host has");
}

void AddRunCommand(CLI::App& app) {
  struct Arguments {
    GuestLaunchOptions launch;
    std::vector<std::string> command;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App& run = *app.add_subcommand("run", "Run a program that calls ff_fork");
  AddGuestLaunchOptions(run, arguments->launch);
  AddProgramArgument(run, arguments->command);
  SetHandler(run, [arguments] { return ExecuteGuest(arguments->launch, arguments->command); });
}

}  // namespace flockfork
