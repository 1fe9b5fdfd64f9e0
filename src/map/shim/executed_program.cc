#include "map/shim/executed_program.h"

#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <link.h>

#include <cstring>
#include <set>

#include "base/unique_fd.h"
#include "map/executable_file.h"
#include "map/shim/loaded_file_log.h"
#include "map/tracer/tracer_command.h"

namespace flockfork {
namespace {

// For other files, the caller of execve(2) needs the error.
bool HasExecutableFormat(const std::string& path) {
  const UniqueFd fd(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
  std::string magic(SELFMAG, '\0');
  return pread(fd.Get(), magic.data(), magic.size(), 0) == SELFMAG &&
         (magic == ELFMAG || magic.starts_with("#!"));
}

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

}  // namespace

std::string GetShimDirectory() {
  dl_find_object object{};
  if (_dl_find_object(reinterpret_cast<void*>(GetShimDirectory), &object) != 0) return "";
  const std::string shim_path = object.dlfo_link_map->l_name;
  return shim_path.substr(0, shim_path.rfind('/') + 1);
}

ExecutedProgram DescribeExecutedProgram(const char* file, bool searches_path,
                                        char* const* arguments, char* const* environment) {
  ExecutedProgram program{FindExecutable(file, searches_path)};
  if (program.path.empty() || arguments == nullptr || *arguments == nullptr ||
      (HasVariable(environment, "LD_PRELOAD=*libflockfork_map.so*") &&
       HasVariable(environment, "FLOCKFORK_MAP_CONFIG_*") && !BypassesShim(program.path))) {
    return program;
  }
  if (OpensNoArgument(program.path, arguments)) return program;
  program.lacks_shim = true;
  while (*++arguments != nullptr) program.unobserved_arguments.emplace_back(*arguments);
  return program;
}

std::set<std::string> SplitIntoPaths(const std::string& argument) {
  // It can be a list, an option with its value, or a shell script.
  std::set<std::string> paths =
      absl::StrSplit(argument, absl::ByAnyChar(",= \t\n;|&<>()'\""), absl::SkipEmpty());
  paths.insert(argument);
  return paths;
}

absl::Status LogArgumentFiles(const ExecutedProgram& program) {
  for (const std::string& argument : program.unobserved_arguments) {
    for (const std::string& path : SplitIntoPaths(argument)) {
      if (access(path.c_str(), F_OK) != 0) continue;
      FF_RETURN_IF_ERROR(LogFileOpen(AT_FDCWD, path.c_str(), O_RDWR));
    }
  }
  return absl::OkStatus();
}

std::optional<TracerCall> CreateTracerCall(const ExecutedProgram& program,
                                           const std::string& socket_path, char* const* arguments,
                                           char* const* environment) {
  const std::string tracer_path = GetShimDirectory() + tracer_command::kRelativePath;
  if (!HasExecutableFormat(program.path) || access(tracer_path.c_str(), X_OK) != 0)
    return std::nullopt;
  TracerCall call;
  const auto store_string = [&call](std::string text) {
    return call.strings.emplace_front(std::move(text)).data();
  };
  call.arguments = {store_string(tracer_path), store_string(socket_path),
                    store_string(program.path)};
  for (; *arguments != nullptr; ++arguments) call.arguments.push_back(*arguments);
  call.arguments.push_back(nullptr);
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    call.environment.push_back(
        tracer_command::AffectsTracer(*environment)
            ? store_string(std::string(tracer_command::kVariablePrefix) + *environment)
            : *environment);
  }
  if (const char* const log_path = GetResidentLogPath()) {
    call.environment.push_back(store_string(absl::StrCat(kFileLogVariable, "=", log_path)));
  }
  call.environment.push_back(nullptr);
  return call;
}

}  // namespace flockfork
