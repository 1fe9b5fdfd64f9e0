#include "paging/store/available_memory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "base/machine.h"
#include "base/procfs.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

uint64_t ReadCgroupAvailableBytes(const std::filesystem::path& directory) {
  const auto read_file = [&](const char* name) {
    return ReadTextFile(directory / name).value_or("");
  };
  uint64_t limit_bytes = 0;
  uint64_t used_bytes = 0;
  if (!absl::SimpleAtoi(read_file("memory.max"), &limit_bytes) ||
      !absl::SimpleAtoi(read_file("memory.current"), &used_bytes)) {
    return UINT64_MAX;
  }
  const std::vector<std::string> words =
      absl::StrSplit(read_file("memory.stat"), absl::ByAnyChar(" \n"));
  for (size_t index = 0; index + 1 < words.size(); index += 2) {
    if (words[index] == "active_file" || words[index] == "inactive_file") {
      used_bytes -= std::min(used_bytes, ParseNumber(words[index + 1]));
    }
  }
  return limit_bytes - std::min(limit_bytes, used_bytes);
}

}  // namespace

uint64_t ReadAvailableMemoryBytes() {
  const std::string text = ReadTextFile("/proc/meminfo").value_or("");
  const absl::string_view available_kib = FindField(text, "MemAvailable");
  uint64_t available_bytes =
      available_kib.empty() ? GetPhysicalMemoryBytes() : ParseNumber(available_kib) << 10;
  const std::string cgroups = ReadTextFile("/proc/self/cgroup").value_or("");
  for (absl::string_view line : absl::StrSplit(cgroups, '\n')) {
    if (!absl::ConsumePrefix(&line, "0::")) continue;
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const absl::string_view component : absl::StrSplit(line, '/')) {
      directory /= std::string(component);
      available_bytes = std::min(available_bytes, ReadCgroupAvailableBytes(directory));
    }
  }
  return available_bytes;
}

}  // namespace flockfork
