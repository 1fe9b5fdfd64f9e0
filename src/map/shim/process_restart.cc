#include "map/shim/process_restart.h"

#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>

namespace flockfork {

absl::Status RestartProcess(std::vector<std::string> arguments) {
  // Not /proc/self/exe, which would change the name of the process.
  const auto* const path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const auto script_path = std::ranges::find(arguments, path);
  if (std::error_code error; script_path != arguments.end() &&
                             !std::filesystem::equivalent(path, "/proc/self/exe", error)) {
    arguments.erase(arguments.begin(), script_path + 1);  // The kernel adds these again.
  }
  std::vector<char*> pointers{program_invocation_name};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  execv(path, pointers.data());
  return MakeErrnoError("cannot start %s again with changed arguments", path);
}

}  // namespace flockfork
