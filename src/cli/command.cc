#include "cli/command.h"

#include <iostream>

#include "base/subprocess.h"

namespace flockfork {

void SetHandler(CLI::App& command, std::function<absl::Status()> handler) {
  SetExitStatusHandler(command, [handler = std::move(handler)]() -> absl::StatusOr<int> {
    FF_RETURN_IF_ERROR(handler());
    return EXIT_SUCCESS;
  });
}

void SetExitStatusHandler(CLI::App& command, std::function<absl::StatusOr<int>()> handler) {
  command.callback([handler = std::move(handler)] {
    absl::StatusOr<int> exit_status = handler();
    if (!std::cout.flush() && exit_status.value_or(EXIT_FAILURE) == EXIT_SUCCESS) {
      exit_status = absl::DataLossError("cannot write to standard output");
    }
    if (!exit_status.ok()) std::cerr << "flockfork: " << exit_status.status().message() << '\n';
    // CLI11 carries an exit status out of a callback in this exception, and prints nothing for it.
    throw CLI::RuntimeError(exit_status.value_or(GetExitStatus(exit_status.status())));
  });
}

void AddProgramArgument(CLI::App& command, std::vector<std::string>& program) {
  // An ordinary vector option would split an argument such as "[1,2]" into two. One that expects an
  // unreachable number of values takes every remaining argument as it is.
  const auto store_arguments = [&program](const CLI::results_t& arguments) {
    program = arguments;
    return true;
  };
  command.add_option("PROGRAM", store_arguments, "The program and its arguments, after --")
      ->required()
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all();
}

}  // namespace flockfork
