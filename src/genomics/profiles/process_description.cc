#include "genomics/profiles/process_description.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>

#include "base/text_file.h"
#include "process/mount_table.h"
#include "protocol/map/substitute_path.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr absl::string_view kListSeparators = ",=";

void ReplaceListItems(const std::string& item, const std::string& replacement,
                      std::string& argument) {
  for (size_t start = argument.find(item); start != std::string::npos;
       start = argument.find(item, start + 1)) {
    const size_t end = start + item.size();
    if ((start == 0 || (start == 2 && argument[0] == '-' && argument[1] != '-') ||
         absl::StrContains(kListSeparators, argument[start - 1])) &&
        (end == argument.size() || absl::StrContains(kListSeparators, argument[end]))) {
      argument.replace(start, item.size(), replacement);
    }
  }
}

std::string FindEnvScriptName(const ProcessDescription& process) {
  // A shell is never forked, and its script can have the name of the program that it wraps.
  if (process.command_name.ends_with("sh")) return "";
  const auto argument = std::ranges::find_if(
      process.arguments, [](const std::string& text) { return !text.starts_with('-'); });
  if (argument == process.arguments.end()) return "";
  const std::filesystem::path path = process.LocateFile(*argument);
  if (std::error_code error; !is_regular_file(path, error)) return "";
  std::array<char, 256> line{};  // The kernel's limit.
  std::ifstream(path).getline(line.data(), line.size());
  const std::vector<absl::string_view> words = SplitWords(line.data());
  return absl::StartsWith(line.data(), "#!") && absl::StrContains(line.data(), "/env") &&
                 std::ranges::count(words, absl::string_view(process.command_name)) > 0
             ? std::filesystem::path(*argument).filename()
             : "";
}

void ReadHostPaths(ProcessDescription& process) {
  const pid_t pid = process.container_pid;
  if (pid == 0 || access(GetProcPath(pid, "root/").c_str(), X_OK) == 0 || errno != EACCES) return;
  const MountTable container_mounts(ReadProcFile(pid, "mountinfo").value_or(""));
  const MountTable host_mounts(ReadProcFile(getpid(), "mountinfo").value_or(""));
  for (const auto& [mount_point, mount] : container_mounts.GetMounts()) {
    process.host_paths_by_mount_point[mount_point] = host_mounts.FindPath(mount);
  }
}

}  // namespace

std::optional<std::filesystem::path> ProcessDescription::FindHostPath(
    const std::filesystem::path& path) const {
  const std::string absolute_path = (working_directory / path).lexically_normal();
  std::optional<std::filesystem::path> result;
  for (const auto& [mount_point, host_path] : host_paths_by_mount_point) {  // Outer mounts first.
    if (!(absolute_path + "/").starts_with(mount_point + "/")) continue;
    result = host_path;
    if (result.has_value()) *result += absolute_path.substr(mount_point.size());
  }
  return result;
}

std::filesystem::path ProcessDescription::LocateFile(const std::filesystem::path& path) const {
  if (container_pid == 0) return working_directory / path;
  if (const auto host_path = FindHostPath(path)) return *host_path;
  if (root_fd >= 0) {
    const std::string absolute_path = working_directory / path;
    const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT};
    const UniqueFd file(
        static_cast<int>(syscall(SYS_openat2, root_fd, absolute_path.c_str(), &how, sizeof how)));
    return absl::StrCat(
        "/proc/self/fd/", root_fd,
        ReadProcLink(getpid(), absl::StrCat("fd/", file.Get())).value_or(absolute_path));
  }
  return absl::StrCat(GetProcPath(container_pid, "root"),
                      ResolvePathOfProcess(container_pid, working_directory / path));
}

ProcessDescription DescribeProcess(pid_t pid, std::span<const ShimInput> inputs) {
  const std::filesystem::path directory = absl::StrCat("/proc/", pid);
  const std::string comm_text = ReadTextFile(directory / "comm").value_or("");
  std::string cmdline_text = ReadTextFile(directory / "cmdline").value_or("");
  if (cmdline_text.ends_with('\0')) cmdline_text.pop_back();
  std::error_code error;
  ProcessDescription process{
      .command_name = std::string(absl::StripSuffix(comm_text, "\n")),
      .executable_name = std::filesystem::read_symlink(directory / "exe", error).filename(),
      .working_directory = std::filesystem::read_symlink(directory / "cwd", error),
      .arguments = absl::StrSplit(cmdline_text, '\0')};
  if (!equivalent(directory / "ns/mnt", "/proc/self/ns/mnt", error) && !error)
    process.container_pid = pid;
  ReadHostPaths(process);
  process.arguments.erase(process.arguments.begin());
  for (std::string& argument : process.arguments) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      const std::string placeholder = absl::StrCat("{", index + 1, "}");
      ReplaceListItems(inputs[index].argument, placeholder, argument);
      if (inputs[index].is_matched_by_spelling) continue;
      for (const std::string& item : SplitArgumentLists(std::array{argument})) {
        const std::filesystem::path path = process.LocateFile(item);
        if (inputs[index].is_substitute ? ResolveMissingPath(path) == inputs[index].absolute_path
                                        : equivalent(path, inputs[index].absolute_path, error)) {
          ReplaceListItems(item, placeholder, argument);
        }
      }
    }
  }
  process.env_script_name = FindEnvScriptName(process);
  return process;
}

bool IsScript(const ProcessDescription& process) {
  // The script's path can follow one argument of its #! line.
  const std::span arguments(process.arguments);
  return std::ranges::any_of(arguments.first(std::min<size_t>(2, arguments.size())),
                             [&process](const std::string& argument) {
                               const std::filesystem::path path = process.LocateFile(argument);
                               if (std::error_code error; !is_regular_file(path, error))
                                 return false;
                               std::ifstream file(path);
                               return file.get() == '#' && file.get() == '!';
                             });
}

std::vector<std::string> SplitArgumentLists(std::span<const std::string> arguments) {
  std::vector<std::string> items;
  for (const std::string& argument : arguments) {
    for (const absl::string_view item :
         absl::StrSplit(argument, absl::ByAnyChar(kListSeparators))) {
      items.emplace_back(item);
    }
  }
  return items;
}

}  // namespace flockfork
