// The glue between CLI11 and the commands of `flockfork`.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/status.h"
#include "cli/guest_launcher.h"

namespace flockfork {

// Makes `handler` run when `command` is selected. An error is printed to standard error, and
// `flockfork` exits with its GetExitStatus. Option values must outlive parsing: keep them in a
// shared_ptr that `handler` captures.
void SetHandler(CLI::App& command, std::function<absl::Status()> handler);

// Like SetHandler, for a command that chooses its exit status.
void SetExitStatusHandler(CLI::App& command, std::function<absl::StatusOr<int>()> handler);

// Adds the final argument of `command`: a program and its arguments, which are stored verbatim.
void AddProgramArgument(CLI::App& command, std::vector<std::string>& program);

// Adds the options that `run` and `map` share. `options` must outlive parsing.
void AddGuestLaunchOptions(CLI::App& command, GuestLaunchOptions& options);

// Each function adds its subcommands to `app`, and is defined in the file of the same name.
void AddDeploymentCommands(CLI::App& app);
void AddDoctorCommand(CLI::App& app);
void AddForkCommands(CLI::App& app);
void AddHostCommands(CLI::App& app);
void AddJobCommands(CLI::App& app);
void AddLocalCommands(CLI::App& app);
void AddMapCommand(CLI::App& app);
void AddParentCommands(CLI::App& app);
void AddRunCommand(CLI::App& app);
void AddWaitCommand(CLI::App& app);

}  // namespace flockfork
