// Refuses the command lines that CLI11 accepts with another meaning than their author's.
#pragma once

#include <CLI/CLI.hpp>
#include <span>
#include <string>

namespace flockfork {

// `words` are those after the name of `command`, which has the argument PROGRAM. Throws
// CLI::ValidationError, and leaves an unknown option to the parser.
void CheckProgramCommandLine(const CLI::App& command, std::span<const std::string> words);

// Returns whether the type name of `option` says that its values are paths or URLs.
bool IsPathOption(const CLI::Option& option);

}  // namespace flockfork
