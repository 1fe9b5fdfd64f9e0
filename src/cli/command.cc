#include "cli/command.h"

#include <iostream>

namespace flockfork {

void SetHandler(CLI::App& command, std::function<absl::Status()> handler) {
  SetExitStatusHandler(command, [handler = std::move(handler)]() -> absl::StatusOr<int> {
    FF_RETURN_IF_ERROR(handler());
    return EXIT_SUCCESS;
  });
}

void SetExitStatusHandler(CLI::App& command, std::function<absl::StatusOr<int>()> handler) {
  command.callback([handler = std::move(handler)] {
    const absl::StatusOr<int> exit_status = handler();
    if (!exit_status.ok()) std::cerr << "flockfork: " << exit_status.status().message() << '\n';
    // CLI11 carries an exit status out of a callback in this exception, and prints nothing for it.
    throw CLI::RuntimeError(exit_status.value_or(EXIT_FAILURE));
  });
}

}  // namespace flockfork
