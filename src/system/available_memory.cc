#include "system/available_memory.h"

#include <algorithm>
#include <optional>
#include <string>

#include "base/machine.h"
#include "base/text_file.h"
#include "system/cgroup.h"
#include "system/procfs.h"

namespace flockfork {

std::vector<MemoryLimit> ReadMemoryLimits(pid_t pid, const std::filesystem::path& root_directory) {
  const std::string text = ReadTextFile(root_directory / "proc/meminfo").value_or("");
  const auto parse_bytes = [&](const char* key) {
    const absl::string_view size_kib = FindField(text, key);
    return size_kib.empty() ? GetPhysicalMemoryBytes() : ParseNumber(size_kib) << 10;
  };
  std::vector<MemoryLimit> limits = {{parse_bytes("MemTotal"), parse_bytes("MemAvailable")}};
  for (const Cgroup& cgroup : ListProcessCgroups(pid, root_directory)) {
    const std::optional<uint64_t> limit_bytes = cgroup.ReadNumber("memory.max");
    if (!limit_bytes.has_value()) continue;
    const uint64_t used_bytes = std::min(*limit_bytes, cgroup.ReadUnreclaimableBytes());
    limits.push_back({*limit_bytes, *limit_bytes - used_bytes});
  }
  return limits;
}

uint64_t ReadAvailableMemoryBytes() {
  return std::ranges::min(ReadMemoryLimits(getpid(), "/"), {}, &MemoryLimit::available_bytes)
      .available_bytes;
}

}  // namespace flockfork
