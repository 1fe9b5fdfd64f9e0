#include "map/shim/executed_program.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fnmatch.h>

#include <cstring>
#include <set>

#include "map/executable_file.h"
#include "map/shim/loaded_file_log.h"

namespace flockfork {
namespace {

// Returns whether the program is a standard tool that treats its arguments only as text.
bool OpensNoArgument(const std::string& path, char* const* arguments) {
  const char* name = basename(path.c_str());
  if (std::string_view(name) == "busybox" && arguments[1] != nullptr) name = arguments[1];
  return fnmatch("@(basename|dirname|echo|expr|printf)", name, FNM_EXTMATCH) == 0;
}

bool HasVariable(char* const* environment, const char* pattern) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (fnmatch(pattern, *environment, /*flags=*/0) == 0) return true;
  }
  return false;
}

std::set<std::string> SplitIntoPaths(const std::string& argument) {
  // It can be a list, an option with its value, or a shell script.
  std::set<std::string> paths =
      absl::StrSplit(argument, absl::ByAnyChar(",= \t\n;|&<>()'\""), absl::SkipEmpty());
  paths.insert(argument);
  return paths;
}

}  // namespace

absl::Status LogExecutedProgram(const char* file, bool searches_path, char* const* arguments,
                                char* const* environment, const std::string& input_path) {
  const std::string program_path = FindExecutable(file, searches_path);
  if (program_path.empty()) return absl::OkStatus();
  FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, AT_FDCWD, program_path.c_str()));
  const bool has_shim = HasVariable(environment, "LD_PRELOAD=*libflockfork_map.so*") &&
                        HasVariable(environment, "FLOCKFORK_MAP_CONFIG_*") &&
                        !BypassesShim(program_path);
  if (has_shim || arguments == nullptr || *arguments == nullptr ||
      OpensNoArgument(program_path, arguments)) {
    return absl::OkStatus();
  }
  std::vector<std::string> words;
  while (*++arguments != nullptr) words.emplace_back(*arguments);
  // A launcher's program has the shim. Only a script can then name further readers.
  const bool is_launcher = std::ranges::count(words, input_path) > 0;
  for (const std::string& word : words) {
    if (is_launcher && word.find(' ') == std::string::npos) continue;
    for (const std::string& path : SplitIntoPaths(word)) {
      if (access(path.c_str(), F_OK) != 0) continue;
      FF_RETURN_IF_ERROR(LogFileOpen(AT_FDCWD, path.c_str(), O_RDWR));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
