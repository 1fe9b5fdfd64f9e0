#include "cli/argument_check.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <absl/strings/str_format.h>

#include <array>
#include <optional>

namespace flockfork {
namespace {

constexpr char kSeparator[] = "--";
constexpr char kIndexDelimiter[] = "##idx##";  // HTS_IDX_DELIM of htslib.

template <typename... Arguments>
[[noreturn]] void ThrowError(const absl::FormatSpec<Arguments...>& format,
                             const Arguments&... arguments) {
  throw CLI::ValidationError(absl::StrFormat(format, arguments...));
}

const CLI::Option* FindOption(const CLI::App& command, const std::string& word) {
  return word.starts_with('-') ? command.get_option_no_throw(word.substr(0, word.find('=')))
                               : nullptr;
}

// Consumes the value of `option` from `words`, unless its name `word` includes that.
void TakeOptionValue(const CLI::App& command, const CLI::Option& option, const std::string& word,
                     std::span<const std::string>& words) {
  std::string value = word.substr(std::min(word.find('='), word.size() - 1) + 1);
  if (value.empty() && !words.empty()) {
    value = words.front();
    words = words.subspan(1);
    // This is what an empty variable or a pattern without a match leaves.
    if (value == kSeparator || FindOption(command, value) != nullptr) {
      ThrowError("%s lacks its value, since %s follows it", option.get_name(), value);
    }
  }
  if (IsPathOption(option) && absl::StrContains(value, kIndexDelimiter)) {
    ThrowError(
        "%s does not support htslib's notation NAME%sINDEX; give only NAME. An input needs no "
        "index, and --sort writes the index beside the output",
        option.get_name(), kIndexDelimiter);
  }
}

// A word that the parser would take for the program.
struct ProgramWord {
  std::string text;
  const CLI::Option* previous_option = nullptr;  // If its value precedes the word.
};

[[noreturn]] void ThrowStrayWordError(const ProgramWord& word) {
  const std::string name = word.previous_option != nullptr ? word.previous_option->get_name() : "";
  ThrowError("unexpected argument '%s': %sthe program and all its arguments must follow --%s",
             word.text, name.empty() ? "" : name + " takes one value, and ",
             name == "--input" ? "\nJoin the lanes of an input with commas, and give --input once "
                                 "for each mate."
                               : "");
}

}  // namespace

void CheckProgramCommandLine(const CLI::App& command, std::span<const std::string> words) {
  std::vector<const CLI::Option*> missing_positionals =
      command.get_options([](const CLI::Option* option) { return option->get_positional(); });
  missing_positionals.pop_back();  // PROGRAM.
  std::optional<ProgramWord> program_word;
  const CLI::Option* previous_option = nullptr;
  while (!words.empty()) {
    const std::string& word = words.front();
    words = words.subspan(1);
    const CLI::Option* const option = FindOption(command, word);
    if (option != nullptr && option == command.get_help_ptr()) return;
    if (program_word.has_value() && (option != nullptr || word == kSeparator)) {
      ThrowStrayWordError(*program_word);
    }
    if (word == kSeparator) {
      if (missing_positionals.empty()) return;
      ThrowError("%s is required before --", missing_positionals.front()->get_name());
    }
    if (option != nullptr) {
      if (option->get_expected_min() > 0) TakeOptionValue(command, *option, word, words);
    } else if (!program_word.has_value() && word.size() > 1 && word.starts_with('-')) {
      return;
    } else if (!missing_positionals.empty()) {
      missing_positionals.erase(missing_positionals.begin());
    } else if (!program_word.has_value()) {
      program_word = {word, previous_option};
    }
    previous_option = option != nullptr && option->get_expected_min() > 0 ? option : nullptr;
  }
  // Without --, the second match of a pattern looks like a program.
  if (program_word.has_value() && program_word->previous_option != nullptr &&
      IsPathOption(*program_word->previous_option) &&
      program_word->previous_option->get_name() != "--output") {
    ThrowStrayWordError(*program_word);
  }
}

bool IsPathOption(const CLI::Option& option) {
  constexpr std::array kPathTypeNames = {"DIR", "FASTA", "FILE", "PREFIX"};
  // A list or a validator extends the name.
  const std::string type_name = option.get_type_name();
  return absl::c_linear_search(kPathTypeNames, type_name.substr(0, type_name.find_first_of(":[")));
}

}  // namespace flockfork
