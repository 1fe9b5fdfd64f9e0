// Patterns for consecutive arguments of a command, in which the inputs are spelled {1} and {2}.
//
// A pattern is a list of words with spaces between them. `PATH` matches one argument that is not an
// option and contains no input. `...` matches all arguments up to the next option. `FLAGS` matches
// all up to the next long option, if each is a short option or a number. Any other word is a glob
// for one argument.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/glob.h"

namespace flockfork {

inline bool IsOption(std::string_view argument) { return argument.starts_with('-'); }

inline bool ContainsInput(const std::string& argument) { return MatchesGlob("*{[12]}*", argument); }

// Returns how many leading `arguments` match `pattern`, or 0 if it does not match.
size_t MatchLeadingArguments(const std::string& pattern, std::span<const std::string> arguments);

// Returns `arguments` without the runs that match one of `patterns`.
std::vector<std::string> RemoveMatchingArguments(std::span<const std::string> patterns,
                                                 std::span<const std::string> arguments);

}  // namespace flockfork
