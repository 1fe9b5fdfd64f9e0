// What `flockfork map` knows about particular programs. A profile is plain data. It selects the
// fork point, saves the split check and explains refusals.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/map/shim_config.h"

namespace flockfork {

struct RefusedOption {
  std::string pattern;
  std::string reason;
};

struct ConditionalRule {
  std::string glob;
  std::string exempting_option;  // The rule does not apply to a command that matches this pattern.
  std::string reason;
};

// Patterns of options and operands have the syntax of map/profiles/argument_pattern.h.
struct ProgramProfile {
  std::string process_pattern;  // Matches the name of the executable or of the script.
  ProcessPolicy policy;
  // The profile vouches that cutting the input leaves the output valid if the arguments, without
  // those that match one of `options`, match one of `split_safe_commands`.
  std::vector<std::string> options;
  std::vector<std::string> split_safe_commands;
  std::vector<std::string> required_options;  // It vouches only if each of these is present.
  // If set, only this many leading operands can be references. A later sequence file holds reads.
  std::optional<size_t> reference_operand_count;
  std::vector<RefusedOption> refused_options;
  std::vector<ConditionalRule> refused_files;  // The globs match paths that are open at the fork.
  // The program selects a mode by whether the name of its first read matches the glob.
  std::vector<ConditionalRule> first_name_rules;
  // The globs match a record's header line without its first character.
  std::vector<ConditionalRule> refused_headers;
  // What can fail the split check although the results are independent. These have no glob.
  std::vector<ConditionalRule> split_check_causes;
  // Options that limit the number of reads. The limit can exceed every sample of the split check.
  std::vector<std::string> read_limit_options;
  // Other options whose dependence on the cuts a sample can miss.
  std::vector<std::string> dependent_options;
  // Its values are files with a line "NAME VALUE..." for each further option --NAME.
  std::string parameter_file_option;
  std::vector<std::string> child_process_names;  // The programs that a wrapper starts.
  // Options that make the program decompress its input. They are removed from the command.
  std::vector<std::string> decompression_options;
  bool ignores_gzip_suffix = false;  // The program accepts plain text from a path that ends in .gz.
};

const std::vector<ProgramProfile>& GetBuiltInProfiles();

}  // namespace flockfork
