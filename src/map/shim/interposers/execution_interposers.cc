// The libc functions that execute a program, which may not load the shim.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstdio>

#include "base/next_definition.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"
#include "protocol/map/tracer_command.h"

namespace flockfork {

using Strings = char* const*;
using Spawn = int(pid_t*, const char*, const posix_spawn_file_actions_t*, const posix_spawnattr_t*,
                  Strings, Strings);

int InterposeExecve(const char* path, Strings arguments, Strings environment)
    FF_EXPORT_AS("execve");
int InterposeExecvpe(const char* file, Strings arguments, Strings environment)
    FF_EXPORT_AS("execvpe");
int InterposeExecv(const char* path, Strings arguments) FF_EXPORT_AS("execv");
int InterposeExecute(const char* file, Strings arguments) FF_EXPORT_AS("execvp");
int InterposeExecl(const char* path, char* name, ...) FF_EXPORT_AS("execl");
int InterposeExeclp(const char* file, char* name, ...) FF_EXPORT_AS("execlp");
int InterposeExecle(const char* path, char* name, ...) FF_EXPORT_AS("execle");
Spawn InterposeSpawn FF_EXPORT_AS("posix_spawn");
Spawn InterposeSpawnWithSearch FF_EXPORT_AS("posix_spawnp");
int InterposeSystem(const char* command) FF_EXPORT_AS("system");
FILE* InterposePopen(const char* command, const char* mode) FF_EXPORT_AS("popen");

namespace {

// Can redirect the parameters to flockfork-trace. They then point into the result.
std::optional<TracerCall> InterceptExecute(const char*& file, bool searches_path,
                                           Strings& arguments, Strings& environment) {
  std::optional<TracerCall> call;
  if (!IsReadableString(file) || !IsReadableStringArray(arguments) ||
      !IsReadableStringArray(environment)) {
    return call;
  }
  CallShim([&](Shim& shim) {
    call = shim.InterceptExecute(file, searches_path, arguments, environment);
  });
  if (call.has_value()) {
    file = call->arguments[0];
    arguments = call->arguments.data();
    environment = call->environment.data();
  }
  return call;
}

std::string QuoteWord(absl::string_view word) {
  return absl::StrCat("'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}), "'");
}

// The shell exits at `unset` or `export` with another name, which the dynamic linker ignores.
bool HasShellName(absl::string_view entry) {
  return std::ranges::all_of(entry.substr(0, entry.find('=')), [](char character) {
    return absl::ascii_isalnum(character) || character == '_';
  });
}

// system(3) and popen(3) start their shell without posix_spawn's symbol. If that shell lacks the
// shim, this returns a command with which it executes another under flockfork-trace.
std::optional<std::string> InterceptShellCommand(const char* command) {
  if (!IsReadableString(command)) return std::nullopt;
  const std::array<const char*, 4> words = {"sh", "-c", command, nullptr};
  const char* file = "/bin/sh";
  auto arguments = const_cast<Strings>(words.data());
  Strings environment = environ;
  const auto call = InterceptExecute(file, /*searches_path=*/false, arguments, environment);
  if (!call.has_value()) return std::nullopt;
  std::string script;
  for (Strings entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const absl::string_view text = *entry;
    if (!tracer_command::AffectsTracer(*entry) || !HasShellName(text)) continue;
    absl::StrAppend(&script, "unset ", QuoteWord(text.substr(0, text.find('='))), "; ");
  }
  for (; *environment != nullptr; ++environment) {
    const std::string_view entry = *environment;
    if ((entry.starts_with(tracer_command::kVariablePrefix) ||
         tracer_command::AffectsTracer(entry)) &&
        HasShellName(*environment)) {
      absl::StrAppend(&script, "export ", QuoteWord(*environment), "; ");
    }
  }
  script += "exec";
  for (; *arguments != nullptr; ++arguments) absl::StrAppend(&script, " ", QuoteWord(*arguments));
  return script;
}

// `list` has the arguments after `name`, a null pointer and, if `has_environment`, the environment.
// The array is on the stack, because the caller can be a child of vfork(2).
int ExecuteList(decltype(&InterposeExecve) execute, const char* file, char* name, va_list list,
                bool has_environment) {
  va_list counted_list;
  va_copy(counted_list, list);
  size_t argument_count = 0;
  for (const char* argument = name; argument != nullptr; argument = va_arg(counted_list, char*))
    ++argument_count;
  va_end(counted_list);
  auto** const arguments = static_cast<char**>(alloca((argument_count + 1) * sizeof(char*)));
  arguments[0] = name;
  for (size_t index = 1; index <= argument_count; ++index) arguments[index] = va_arg(list, char*);
  return execute(file, arguments, has_environment ? va_arg(list, char**) : environ);
}

}  // namespace

int InterposeSystem(const char* command) {
  const std::optional<std::string> script = InterceptShellCommand(command);
  return GetNextDefinition<InterposeSystem>("system")(script ? script->c_str() : command);
}

FILE* InterposePopen(const char* command, const char* mode) {
  const std::optional<std::string> script = InterceptShellCommand(command);
  return GetNextDefinition<InterposePopen>("popen")(script ? script->c_str() : command, mode);
}

int InterposeExecl(const char* path, char* name, ...) {
  va_list list;
  va_start(list, name);
  const int result = ExecuteList(InterposeExecve, path, name, list, /*has_environment=*/false);
  va_end(list);
  return result;
}

int InterposeExeclp(const char* file, char* name, ...) {
  va_list list;
  va_start(list, name);
  const int result = ExecuteList(InterposeExecvpe, file, name, list, /*has_environment=*/false);
  va_end(list);
  return result;
}

int InterposeExecle(const char* path, char* name, ...) {
  va_list list;
  va_start(list, name);
  const int result = ExecuteList(InterposeExecve, path, name, list, /*has_environment=*/true);
  va_end(list);
  return result;
}

int InterposeExecve(const char* path, Strings arguments, Strings environment) {
  const auto call = InterceptExecute(path, /*searches_path=*/false, arguments, environment);
  return GetNextDefinition<InterposeExecve>("execve")(path, arguments, environment);
}

int InterposeExecvpe(const char* file, Strings arguments, Strings environment) {
  const auto call = InterceptExecute(file, /*searches_path=*/true, arguments, environment);
  return GetNextDefinition<InterposeExecvpe>("execvpe")(file, arguments, environment);
}

int InterposeExecv(const char* path, Strings arguments) {
  return InterposeExecve(path, arguments, environ);
}

int InterposeExecute(const char* file, Strings arguments) {
  return InterposeExecvpe(file, arguments, environ);
}

int InterposeSpawn(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                   const posix_spawnattr_t* attributes, Strings arguments, Strings environment) {
  const auto call = InterceptExecute(path, /*searches_path=*/false, arguments, environment);
  return GetNextDefinition<InterposeSpawn>("posix_spawn")(pid, path, actions, attributes, arguments,
                                                          environment);
}

int InterposeSpawnWithSearch(pid_t* pid, const char* file,
                             const posix_spawn_file_actions_t* actions,
                             const posix_spawnattr_t* attributes, Strings arguments,
                             Strings environment) {
  const auto call = InterceptExecute(file, /*searches_path=*/true, arguments, environment);
  return GetNextDefinition<InterposeSpawnWithSearch>("posix_spawnp")(pid, file, actions, attributes,
                                                                     arguments, environment);
}

}  // namespace flockfork
