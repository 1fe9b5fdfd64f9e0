#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/map/shim_config.h"

namespace flockfork {

// One process of the user's command, after wrapper scripts have built its arguments.
struct ProcessDescription {
  std::string command_name;  // As in /proc/PID/comm. For a script it is not the interpreter's name.
  std::string executable_name;
  std::filesystem::path working_directory;
  std::vector<std::string> arguments;  // Without argv[0]. {1} and {2} replace inputs' paths.
  pid_t container_pid = 0;  // The process's ID, if it has another mount namespace than the command.
  std::string
      env_script_name;  // Of a script whose #! line has started the interpreter through env.
  int root_fd = -1;     // If not negative, the container's root, also after the process has ended.
  // Empty unless the command cannot search the container's root, as under `apptainer --compat`. A
  // mount that only the container has maps to std::nullopt.
  std::map<std::string, std::optional<std::string>> host_paths_by_mount_point;

  // Returns the path outside the container that host_paths_by_mount_point gives for `path`.
  std::optional<std::filesystem::path> FindHostPath(const std::filesystem::path& path) const;
  // Returns the path by which the command reaches the file that the process names `path`.
  std::filesystem::path LocateFile(const std::filesystem::path& path) const;
};

// Leaves empty what procfs does not reveal. No profile vouches for such a process.
ProcessDescription DescribeProcess(pid_t pid, std::span<const ShimInput> inputs);

// Returns whether `process` is the interpreter of a script with a #! line.
bool IsScript(const ProcessDescription& process);

// Splits `arguments` at the separators of --option=VALUE and of lists such as a.fq,b.fq.
std::vector<std::string> SplitArgumentLists(std::span<const std::string> arguments);

}  // namespace flockfork
