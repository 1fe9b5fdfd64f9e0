#include "map/parent/input_bypass.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "system/process_list.h"
#include "system/procfs.h"

namespace flockfork {

std::string DescribeInputBypass() {
  return "a wrapper must keep LD_PRELOAD and FLOCKFORK_*, and map sees only opens through glibc, "
         "which Go and statically linked programs bypass; let a "
         "shell open the input for such a program:\n"
         "  flockfork map --fork-in sh ... -- sh -c 'exec PROGRAM /dev/stdin < \"$0\"' {}";
}

absl::Status InputBypassDetector::CheckProcesses(pid_t group_id) {
  const auto previous_offsets = std::exchange(offsets_, {});
  const auto is_member = [group_id](pid_t pid) { return getpgid(pid) == group_id; };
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
      if (!MayLeadToFork(process, options_)) continue;
      return absl::FailedPreconditionError(absl::StrCat(
          process.command_name, " reads ", path, " without a fork: ", DescribeInputBypass()));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
