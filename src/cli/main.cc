#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <exception>
#include <iostream>
#include <span>
#include <sstream>

#include "base/deadlock_detection.h"
#include "base/standard_descriptors.h"
#include "base/url_redaction.h"
#include "cli/argument_check.h"
#include "cli/command.h"

namespace flockfork {
namespace {

// CLI11 reads a leading zero as an octal prefix.
void ParseIntegersAsDecimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (!type_name.starts_with("INT") && !type_name.starts_with("UINT")) continue;
    option->transform([](std::string text) {
      while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
      return text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{}))
    ParseIntegersAsDecimal(*subcommand);
}

// `reversed_words` must outlive parsing.
void AddArgumentChecks(CLI::App& command, const std::vector<std::string>& reversed_words) {
  if (command.get_option_no_throw("PROGRAM") != nullptr) {
    command.preparse_callback([&command, &reversed_words](size_t remaining_count) {
      const auto words = std::span(reversed_words).first(remaining_count);
      CheckProgramCommandLine(command, std::vector(words.rbegin(), words.rend()));
    });
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    AddArgumentChecks(*subcommand, reversed_words);
  }
}

// Returns the arguments in the order that CLI11 expects, and removes the secrets of the URLs of
// `map` from /proc/PID/cmdline, which every user can read.
std::vector<std::string> TakeArguments(std::span<char*> arguments) {
  std::vector<std::string> reversed_arguments(arguments.rbegin(), arguments.rend());
  if (arguments.empty() || reversed_arguments.back() != "map") return reversed_arguments;
  for (char* const argument : arguments) {
    const std::string text = argument;
    if (text == "--") break;
    const std::string redacted_text = RedactUrl(text);
    const auto secret_start = std::ranges::mismatch(text, redacted_text).in1 - text.begin();
    std::fill(argument + secret_start, argument + text.size(), '*');
  }
  return reversed_arguments;
}

// CLI11 quotes the argument or the value that it refuses.
std::string RedactParseError(std::string message, const std::vector<std::string>& arguments) {
  for (const std::string& argument : arguments) {
    const std::string value =
        argument.substr(argument.starts_with("--") ? argument.find('=') + 1 : 0);
    if (!value.empty()) absl::StrReplaceAll({{value, RedactUrl(value)}}, &message);
  }
  return message;
}

// glibc takes the default from RLIMIT_STACK, which users raise for their own programs. A few
// threads would then exhaust RLIMIT_AS.
void LimitThreadStackSize() {
  constexpr size_t kMaxStackBytes = size_t{8} << 20;
  pthread_attr_t attributes;
  if (pthread_getattr_default_np(&attributes) != 0) return;
  size_t stack_bytes = 0;
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  pthread_attr_setstacksize(&attributes, std::min(stack_bytes, kMaxStackBytes));
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("Forks a running process onto many hosts.", "flockfork");
  app.set_version_flag("--version", "flockfork " FLOCKFORK_VERSION);
  app.require_subcommand(1);
  AddRunCommand(app);
  AddMapCommand(app);
  AddParentCommands(app);
  AddForkCommands(app);
  AddHostCommands(app);
  AddLocalCommands(app);
  AddDeploymentCommands(app);
  AddDoctorCommand(app);
  ParseIntegersAsDecimal(app);

  const std::vector<std::string> words = TakeArguments({arguments + 1, arguments + argument_count});
  AddArgumentChecks(app, words);
  try {
    app.parse(std::vector(words));
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;
    const int exit_status = app.exit(error, std::cout, message);
    std::cerr << RedactParseError(message.str(), words);
    if (!app.got_subcommand("map") && !app.got_subcommand("run-job")) return exit_status;
    // A job's threads can still use libraries, such as OpenSSL, whose exit handlers free their
    // state.
    std::cout.flush();
    _exit(exit_status);
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  flockfork::ReserveStandardDescriptors();
  flockfork::DisableDeadlockDetection();
  flockfork::LimitThreadStackSize();
  try {
    return flockfork::RunCommandLine(argument_count, arguments);
  } catch (const std::exception& error) {  // From std::filesystem and the JSON library.
    std::cerr << "flockfork: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
