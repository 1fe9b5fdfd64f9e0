#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace flockfork {

struct ShellCommand {
  std::vector<std::vector<std::string>> programs;  // The words of each, without their quotes.
  std::vector<size_t> name_end_offsets;            // For each program, in the text.
  // The programs form one pipeline, and the words are their arguments: the command has no
  // expansion, no other operator, and no redirection but that of standard error.
  bool is_plain_pipeline = true;
};

ShellCommand ParseShellCommand(std::string_view text);

}  // namespace flockfork
