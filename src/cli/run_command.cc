#include <memory>

#include "cli/clone_hosts.h"
#include "cli/command.h"
#include "cli/guest_launcher.h"

namespace flockfork {

void AddGuestLaunchOptions(CLI::App& command, GuestLaunchOptions& options) {
  command.add_option("--host", options.host_name, "Host of a local pool (default: host0)");
  command
      .add_option("--clone-hosts", options.clone_hosts,
                  "Run clones only on these hosts, such as a,n[01-04] or all (default: the nodes "
                  "of the Slurm job, or else all)")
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
  SetHandler(run, [arguments]() -> absl::Status {
    const GuestLaunchOptions& options = arguments->launch;
    FF_ASSIGN_OR_RETURN(const HostLocation host, LocateHost(options.host_name));
    FF_RETURN_IF_ERROR(CheckCloneHosts(options.clone_hosts, &host, /*clone_count=*/std::nullopt));
    return ExecuteGuest(options, arguments->command);
  });
}

}  // namespace flockfork
