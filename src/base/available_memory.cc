#include "base/available_memory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <optional>
#include <string>

#include "base/machine.h"
#include "base/procfs.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

std::optional<MemoryLimit> ReadCgroupLimit(const std::filesystem::path& directory) {
  const auto read_file = [&](const char* name) {
    return ReadTextFile(directory / name).value_or("");
  };
  uint64_t limit_bytes = 0;
  uint64_t used_bytes = 0;
  if (!absl::SimpleAtoi(read_file("memory.max"), &limit_bytes) ||
      !absl::SimpleAtoi(read_file("memory.current"), &used_bytes)) {
    return std::nullopt;
  }
  const std::vector<std::string> words =
      absl::StrSplit(read_file("memory.stat"), absl::ByAnyChar(" \n"));
  for (size_t index = 0; index + 1 < words.size(); index += 2) {
    if (words[index] == "active_file" || words[index] == "inactive_file") {
      used_bytes -= std::min(used_bytes, ParseNumber(words[index + 1]));
    }
  }
  return MemoryLimit{limit_bytes, limit_bytes - std::min(limit_bytes, used_bytes)};
}

}  // namespace

std::vector<MemoryLimit> ReadMemoryLimits(pid_t pid, const std::filesystem::path& root_directory) {
  const std::string text = ReadTextFile(root_directory / "proc/meminfo").value_or("");
  const auto parse_bytes = [&](const char* key) {
    const absl::string_view size_kib = FindField(text, key);
    return size_kib.empty() ? GetPhysicalMemoryBytes() : ParseNumber(size_kib) << 10;
  };
  std::vector<MemoryLimit> limits = {{parse_bytes("MemTotal"), parse_bytes("MemAvailable")}};
  const std::string cgroups =
      ReadTextFile(root_directory / "proc" / std::to_string(pid) / "cgroup").value_or("");
  for (absl::string_view line : absl::StrSplit(cgroups, '\n')) {
    if (!absl::ConsumePrefix(&line, "0::")) continue;
    std::filesystem::path directory = root_directory / "sys/fs/cgroup";
    for (const absl::string_view component : absl::StrSplit(line, '/')) {
      directory /= std::string(component);
      if (const auto limit = ReadCgroupLimit(directory)) limits.push_back(*limit);
    }
  }
  return limits;
}

uint64_t ReadAvailableMemoryBytes() {
  return std::ranges::min(ReadMemoryLimits(getpid(), "/"), {}, &MemoryLimit::available_bytes)
      .available_bytes;
}

}  // namespace flockfork
