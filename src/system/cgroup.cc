#include "system/cgroup.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/text_file.h"
#include "system/procfs.h"

namespace flockfork {

std::vector<Cgroup> Cgroup::ListChildren() const {
  std::vector<Cgroup> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; entry != end;
       entry.increment(error)) {
    if (entry->is_directory(error)) children.emplace_back(entry->path());
  }
  return children;
}

absl::Status Cgroup::Create(std::initializer_list<Setting> settings) const {
  if (mkdir(path_.c_str(), 0755) != 0 && errno != EEXIST) {
    return MakeErrnoError("creating the cgroup %s failed", path_.string());
  }
  for (const auto& [file_name, value] : settings) FF_RETURN_IF_ERROR(WriteFile(file_name, value));
  return absl::OkStatus();
}

void Cgroup::RemoveTree() const {
  std::vector<Cgroup> cgroups = {*this};
  for (size_t index = 0; index < cgroups.size(); ++index) {
    for (Cgroup& child : cgroups[index].ListChildren()) cgroups.push_back(std::move(child));
  }
  for (; !cgroups.empty(); cgroups.pop_back()) rmdir(cgroups.back().path_.c_str());
}

std::string Cgroup::ReadFile(const char* file_name) const {
  return ReadTextFile(path_ / file_name).value_or("");
}

absl::Status Cgroup::WriteFile(const char* file_name, const std::string& value) const {
  return WriteTextFile(path_ / file_name, value);
}

std::optional<uint64_t> Cgroup::ReadNumber(const char* file_name) const {
  uint64_t number = 0;
  if (!absl::SimpleAtoi(ReadFile(file_name), &number)) return std::nullopt;
  return number;
}

uint64_t Cgroup::ReadCounters(const char* file_name,
                              std::initializer_list<absl::string_view> keys) const {
  const std::string text = ReadFile(file_name);
  const std::vector<absl::string_view> words = SplitWords(text);
  uint64_t sum = 0;
  for (size_t index = 0; index + 1 < words.size(); index += 2) {
    if (std::ranges::count(keys, words[index]) > 0) sum += ParseNumber(words[index + 1]);
  }
  return sum;
}

uint64_t Cgroup::ReadUnreclaimableBytes() const {
  const uint64_t used_bytes = ReadNumber("memory.current").value_or(0);
  const uint64_t cache_bytes =
      ReadCounters("memory.stat", {"active_file", "inactive_file", "slab_reclaimable"});
  return used_bytes - std::min(used_bytes, cache_bytes);
}

void Cgroup::SetMemoryLimit(const char* file_name, uint64_t size_bytes) const {
  size_bytes = size_bytes >> 20 << 20;
  if (ReadNumber(file_name) == size_bytes) return;
  WriteFile(file_name, absl::StrCat(size_bytes)).IgnoreError();
}

std::vector<Cgroup> ListProcessCgroups(pid_t pid, const std::filesystem::path& root_directory) {
  const std::string text =
      ReadTextFile(root_directory / "proc" / std::to_string(pid) / "cgroup").value_or("");
  std::vector<Cgroup> cgroups;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    if (!absl::ConsumePrefix(&line, "0::")) continue;
    cgroups.emplace_back(root_directory / "sys/fs/cgroup");
    for (const absl::string_view name : absl::StrSplit(line, '/', absl::SkipEmpty())) {
      cgroups.push_back(cgroups.back().GetChild(std::string(name)));
    }
  }
  return cgroups;
}

}  // namespace flockfork
