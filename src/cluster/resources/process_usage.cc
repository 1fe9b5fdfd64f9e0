#include "cluster/resources/process_usage.h"

#include <unistd.h>

#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr size_t kUtimeField = 14;  // Followed by stime, cutime and cstime.
constexpr size_t kCstimeField = 17;

ProcessUsage MeasureProcess(pid_t pid) {
  ProcessUsage usage;
  const std::string stat_text = ReadProcFile(pid, "stat").value_or("");
  for (size_t field_number = kUtimeField; field_number <= kCstimeField; ++field_number) {
    usage.cpu_us += ParseStatField(stat_text, field_number) * 1'000'000 / sysconf(_SC_CLK_TCK);
  }
  const std::string status_text = ReadProcFile(pid, "status").value_or("");
  for (const char* const key : {"RssAnon", "VmSwap", "VmPTE"}) {
    usage.private_bytes += ParseNumber(FindField(status_text, key)) << 10;
  }
  return usage;
}

void AppendChildPids(pid_t pid, std::vector<pid_t>& pids) {
  for (const int tid : ListProcDirectory(pid, "task").value_or(std::vector<int>())) {
    const std::string text =
        ReadProcFile(pid, absl::StrCat("task/", tid, "/children")).value_or("");
    for (const absl::string_view word : SplitWords(text)) {
      pids.push_back(static_cast<pid_t>(ParseNumber(word)));
    }
  }
}

}  // namespace

// A parent is read before its children, so the time of a child that it reaps never counts twice.
ProcessUsage MeasureProcessTree(pid_t root_pid) {
  ProcessUsage usage;
  for (const pid_t pid : ListProcessTree(root_pid)) usage += MeasureProcess(pid);
  return usage;
}

std::vector<pid_t> ListProcessTree(pid_t root_pid) {
  std::vector<pid_t> pids = {root_pid};
  for (size_t index = 0; index < pids.size(); ++index) AppendChildPids(pids[index], pids);
  return pids;
}

}  // namespace flockfork
