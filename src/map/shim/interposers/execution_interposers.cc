// The libc functions that execute a program, which may not load the shim.
#include <spawn.h>
#include <unistd.h>

#include <cstdarg>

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
