#include "map/parent/input_bypass.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "system/process_list.h"
#include "system/procfs.h"

namespace flockfork {

// A script's helper, such as `seqkit stats`, can read the whole input before the program starts.
bool InputBypassDetector::IsJobProgram(pid_t pid, pid_t command_pid,
                                       const ProcessDescription& process) const {
  if (!MayLeadToFork(process, options_)) return false;
  std::error_code error;
  return pid == command_pid ||
         (HasSplitSafeCommands(process, options_) &&
          std::filesystem::equivalent(GetProcPath(pid, "fd/1"), GetProcPath(command_pid, "fd/1"),
                                      error) &&
          ReadProcLink(pid, "fd/1").value_or("").starts_with("/memfd:"));
}

absl::Status InputBypassDetector::CheckProcesses(pid_t command_pid) {
  const auto previous_offsets = std::exchange(offsets_, {});
  const auto is_member = [command_pid](pid_t pid) { return getpgid(pid) == command_pid; };
  for (const pid_t pid : FindProcesses(is_member)) {
    for (const int fd : ListProcDirectory(pid, "fd").value_or(std::vector<int>())) {
      const std::string path = ReadProcLink(pid, absl::StrCat("fd/", fd)).value_or("");
      const auto is_input = [&path](const ShimInput& input) {
        return !input.is_substitute && !input.is_matched_by_spelling &&
               path == input.canonical_path;
      };
      if (std::ranges::none_of(command_.inputs, is_input)) continue;
      const std::string information = ReadProcFile(pid, absl::StrCat("fdinfo/", fd)).value_or("");
      const uint64_t offset = offsets_[{pid, fd}] = ParseNumber(FindField(information, "pos"));
      const auto previous = previous_offsets.find({pid, fd});
      if (previous == previous_offsets.end() || offset <= previous->second) continue;
      const ProcessDescription process = DescribeProcess(pid, command_.inputs);
      if (!IsJobProgram(pid, command_pid, process)) continue;
      return absl::FailedPreconditionError(absl::StrCat(process.command_name, " reads ", path,
                                                        " without a fork: ", kInputBypassCause));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
