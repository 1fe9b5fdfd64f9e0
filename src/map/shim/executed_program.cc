#include "map/shim/executed_program.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <link.h>
#include <sys/auxv.h>

#include <atomic>
#include <cstring>
#include <set>

#include "base/unique_fd.h"
#include "map/executable_file.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/runtime/private_heap.h"
#include "map/shim/runtime/shim_directory.h"
#include "map/shim/shim.h"
#include "protocol/map/tracer_command.h"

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

// ptrace(2) can be refused. A launcher's program has the shim, so only a script among its `words`
// can name further readers.
absl::Status LogArgumentFiles(const std::vector<std::string>& words, bool is_launcher) {
  for (const std::string& word : words) {
    if (is_launcher && word.find(' ') == std::string::npos) continue;
    for (const std::string& path : SplitIntoPaths(word)) {
      if (access(path.c_str(), F_OK) != 0) continue;
      FF_RETURN_IF_ERROR(LogFileOpen(AT_FDCWD, path.c_str(), O_RDWR));
    }
  }
  return absl::OkStatus();
}

// For other files, the caller of execve(2) needs the error.
bool HasExecutableFormat(const std::string& path) {
  const UniqueFd fd(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
  std::string magic(SELFMAG, '\0');
  return pread(fd.Get(), magic.data(), magic.size(), 0) == SELFMAG &&
         (magic == ELFMAG || magic.starts_with("#!"));
}

std::optional<TracerCall> CreateTracerCall(const std::string& program_path,
                                           const ShimConfig& config, char* const* arguments,
                                           char* const* environment) {
  const std::string tracer_path = GetShimDirectory() + tracer_command::kRelativePath;
  if (!HasExecutableFormat(program_path) || access(tracer_path.c_str(), X_OK) != 0) {
    return std::nullopt;
  }
  TracerCall call;
  const auto store_string = [&call](std::string text) {
    return call.strings.emplace_front(std::move(text)).data();
  };
  std::vector<int64_t> sizes;
  for (const ShimInput& input : config.inputs) sizes.push_back(input.size_bytes);
  call.arguments = {store_string(tracer_path), store_string(config.socket_path),
                    store_string(absl::StrJoin(sizes, ",")), store_string(program_path)};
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

std::atomic<size_t> known_module_count = 0;

// In the order in which they were loaded.
std::vector<std::string> ListModulePaths() {
  std::vector<std::string> paths = {reinterpret_cast<const char*>(getauxval(AT_EXECFN))};
  const auto add_path = [](dl_phdr_info* module, size_t /*size*/, void* list) {
    if (std::strchr(module->dlpi_name, '/') != nullptr) {
      static_cast<std::vector<std::string>*>(list)->emplace_back(module->dlpi_name);
    }
    return 0;
  };
  dl_iterate_phdr(add_path, &paths);
  return paths;
}

// An interposer of dlopen(3) would change the search path, which depends on the caller.
[[gnu::destructor]] void LogModulesOfTask() {
  if (!HasTaskLog()) return;
  CallShim([](Shim& shim) {
    const std::vector<std::string> paths = ListModulePaths();
    for (size_t index = known_module_count; index < paths.size(); ++index) {
      shim.InterceptAccess(FileAccess::kRead, AT_FDCWD, paths[index].c_str());
    }
  });
}

}  // namespace

absl::Status LogLoadedModules(bool is_at_start) {
  const PrivateHeapScope private_heap;
  const std::vector<std::string> paths = ListModulePaths();
  known_module_count = paths.size();
  if (!HasFileLog()) return absl::OkStatus();
  for (const std::string& path : paths) {
    // The working directory can have changed since.
    if (!is_at_start && !path.starts_with('/')) continue;
    FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, AT_FDCWD, path.c_str()));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<TracerCall>> LogExecutedProgram(const char* file, bool searches_path,
                                                             char* const* arguments,
                                                             char* const* environment,
                                                             const ShimConfig& config) {
  const std::string program_path = FindExecutable(file, searches_path);
  if (program_path.empty()) return std::nullopt;
  FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kRead, AT_FDCWD, program_path.c_str()));
  const bool has_shim = HasVariable(environment, "LD_PRELOAD=*libflockfork_map.so*") &&
                        HasVariable(environment, "FLOCKFORK_MAP_CONFIG_*") &&
                        !BypassesShim(program_path);
  if (has_shim || arguments == nullptr || *arguments == nullptr ||
      OpensNoArgument(program_path, arguments)) {
    return std::nullopt;
  }
  if (HasResidentLog()) {
    std::vector<std::string> words;
    for (char* const* word = arguments + 1; *word != nullptr; ++word) words.emplace_back(*word);
    const bool is_launcher = std::ranges::count(words, config.inputs[0].argument) > 0;
    FF_RETURN_IF_ERROR(LogArgumentFiles(words, is_launcher));
  }
  return CreateTracerCall(program_path, config, arguments, environment);
}

}  // namespace flockfork
