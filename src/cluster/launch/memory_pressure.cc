#include "cluster/launch/memory_pressure.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/procfs.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

bool IsShortOfMemory(uint64_t available_bytes, uint64_t limit_bytes) {
  return available_bytes < limit_bytes / 8;
}

// Returns 0 for a missing file and for "max".
uint64_t ReadNumber(const fs::path& path) { return ParseNumber(ReadTextFile(path).value_or("")); }

// Returns the rest of the first line of `text` that starts with `prefix`.
std::string FindLineSuffix(const std::string& text, absl::string_view prefix) {
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    if (absl::ConsumePrefix(&line, prefix)) return std::string(line);
  }
  return "";
}

bool IsCgroupShortOfMemory(const fs::path& directory) {
  return std::ranges::any_of(std::array{"memory.high", "memory.max"}, [&](const char* limit_name) {
    const uint64_t limit_bytes = ReadNumber(directory / limit_name);
    if (limit_bytes == 0) return false;
    const std::string statistics = ReadTextFile(directory / "memory.stat").value_or("");
    const uint64_t usable_bytes = limit_bytes +
                                  ParseNumber(FindLineSuffix(statistics, "active_file ")) +
                                  ParseNumber(FindLineSuffix(statistics, "inactive_file "));
    const uint64_t used_bytes = std::min(usable_bytes, ReadNumber(directory / "memory.current"));
    return IsShortOfMemory(usable_bytes - used_bytes, limit_bytes);
  });
}

}  // namespace

bool IsUnderMemoryPressure(pid_t pid, const fs::path& root_directory) {
  constexpr uint64_t kStrictOvercommitMode = 2;
  const fs::path proc_directory = root_directory / "proc";
  if (ReadNumber(proc_directory / "sys/vm/overcommit_memory") == kStrictOvercommitMode) return true;
  const std::string totals = ReadTextFile(proc_directory / "meminfo").value_or("");
  if (IsShortOfMemory(ParseNumber(FindField(totals, "MemAvailable")) << 10,
                      ParseNumber(FindField(totals, "MemTotal")) << 10)) {
    return true;
  }
  const std::string cgroups =
      ReadTextFile(proc_directory / std::to_string(pid) / "cgroup").value_or("");
  for (fs::path cgroup = FindLineSuffix(cgroups, "0::/");; cgroup = cgroup.parent_path()) {
    if (IsCgroupShortOfMemory(root_directory / "sys/fs/cgroup" / cgroup)) return true;
    if (!cgroup.has_relative_path()) return false;
  }
}

}  // namespace flockfork
