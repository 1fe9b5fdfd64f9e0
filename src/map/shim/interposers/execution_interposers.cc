// The libc functions that execute a program, which may not load the shim.
#include <dlfcn.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <cstdarg>
#include <cstring>
#include <string_view>

#include "base/next_definition.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"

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

namespace {

// Calls `execute` with `environment`, plus the shim if a wrapper has assigned LD_PRELOAD without
// it. The copy is on the stack, because the caller can be a child of vfork(2).
template <typename Execute>
int ExecuteWithShim(Strings environment, Execute execute) {
  size_t variable_count = 0;
  char* preload = nullptr;
  bool has_config = false;
  for (; environment != nullptr && environment[variable_count] != nullptr; ++variable_count) {
    const std::string_view variable = environment[variable_count];
    if (variable.starts_with("LD_PRELOAD=")) preload = environment[variable_count];
    has_config |= variable.starts_with("FLOCKFORK_MAP_CONFIG_");
  }
  Dl_info shim_module{};
  if (!has_config || preload == nullptr || std::strstr(preload, "libflockfork_map.so") != nullptr ||
      dladdr(reinterpret_cast<void*>(&ExecuteWithShim<Execute>), &shim_module) == 0) {
    return execute(environment);
  }
  auto* const new_preload =
      static_cast<char*>(alloca(std::strlen(preload) + std::strlen(shim_module.dli_fname) + 2));
  stpcpy(stpcpy(stpcpy(new_preload, preload), ":"), shim_module.dli_fname);
  auto** const variables = static_cast<char**>(alloca((variable_count + 1) * sizeof(char*)));
  std::replace_copy(environment, environment + variable_count + 1, variables, preload, new_preload);
  return execute(variables);
}

template <typename Execute>
int InterceptExecute(const char* file, bool searches_path, Strings arguments, Strings environment,
                     Execute execute) {
  if (!IsReadableString(file) || !IsReadableStringArray(arguments) ||
      !IsReadableStringArray(environment)) {
    return execute(environment);
  }
  return ExecuteWithShim(environment, [&](Strings variables) {
    CallShim([=](Shim& shim) { shim.InterceptExecute(file, searches_path, arguments, variables); });
    return execute(variables);
  });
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
  return InterceptExecute(
      path, /*searches_path=*/false, arguments, environment, [&](Strings variables) {
        return GetNextDefinition<InterposeExecve>("execve")(path, arguments, variables);
      });
}

int InterposeExecvpe(const char* file, Strings arguments, Strings environment) {
  return InterceptExecute(
      file, /*searches_path=*/true, arguments, environment, [&](Strings variables) {
        return GetNextDefinition<InterposeExecvpe>("execvpe")(file, arguments, variables);
      });
}

int InterposeExecv(const char* path, Strings arguments) {
  return InterposeExecve(path, arguments, environ);
}

int InterposeExecute(const char* file, Strings arguments) {
  return InterposeExecvpe(file, arguments, environ);
}

int InterposeSpawn(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                   const posix_spawnattr_t* attributes, Strings arguments, Strings environment) {
  return InterceptExecute(path, /*searches_path=*/false, arguments, environment,
                          [&](Strings variables) {
                            return GetNextDefinition<InterposeSpawn>("posix_spawn")(
                                pid, path, actions, attributes, arguments, variables);
                          });
}

int InterposeSpawnWithSearch(pid_t* pid, const char* file,
                             const posix_spawn_file_actions_t* actions,
                             const posix_spawnattr_t* attributes, Strings arguments,
                             Strings environment) {
  return InterceptExecute(file, /*searches_path=*/true, arguments, environment,
                          [&](Strings variables) {
                            return GetNextDefinition<InterposeSpawnWithSearch>("posix_spawnp")(
                                pid, file, actions, attributes, arguments, variables);
                          });
}

}  // namespace flockfork
