#include "files/operating_system.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/synchronization/mutex.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/text_file.h"
#include "files/block_cache.h"
#include "process/kernel_time.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr char kDpkgStatusPath[] = "var/lib/dpkg/status";
// These are equal only on hosts that were installed from one image.
constexpr const char* kRpmDatabasePaths[] = {"var/lib/rpm/rpmdb.sqlite", "var/lib/rpm/Packages"};
constexpr size_t kMaxDatabaseBytes = size_t{256} << 20;

std::set<std::string> ListNames(const std::filesystem::path& directory) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  return names;
}

std::vector<std::filesystem::path> ListSystemDirectories(const std::filesystem::path& root) {
  std::vector<std::filesystem::path> paths = {"usr"};
  for (const std::string& name : ListNames(root / "usr")) {
    if (name != "local") paths.push_back(paths.front() / name);
  }
  return paths;
}

std::string DescribePackages(const std::filesystem::path& root) {
  std::string description;
  const std::string status_text = ReadTextFile(root / kDpkgStatusPath).value_or("");
  for (const absl::string_view line : absl::StrSplit(status_text, '\n')) {
    for (const char* key : {"Package:", "Status:", "Architecture:", "Version:"}) {
      if (absl::StartsWith(line, key)) absl::StrAppend(&description, line, "\n");
    }
  }
  for (const char* path : kRpmDatabasePaths) {
    description += ReadTextFile(root / path, kMaxDatabaseBytes).value_or("");
  }
  return description;
}

}  // namespace

std::string ComputeOperatingSystemDigest(const std::filesystem::path& root) {
  std::string description = DescribePackages(root);
  if (description.empty()) return "";
  for (const std::filesystem::path& directory : ListSystemDirectories(root)) {
    for (const std::string& name : ListNames(root / directory)) {
      absl::StrAppend(&description, directory.native(), "/", name, "\n");
    }
  }
  return ComputeDigest(description);
}

std::string GetOperatingSystemDigest(int64_t time_ns) {
  struct CachedDigest {
    absl::Mutex mutex;
    std::vector<int64_t> change_times_ns ABSL_GUARDED_BY(mutex);
    std::string digest ABSL_GUARDED_BY(mutex);
  };
  static auto* const cached = new CachedDigest;
  std::vector<std::filesystem::path> paths = ListSystemDirectories("/");
  paths.emplace_back(kDpkgStatusPath);
  paths.insert(paths.end(), std::begin(kRpmDatabasePaths), std::end(kRpmDatabasePaths));
  std::vector<int64_t> change_times_ns;
  for (const std::filesystem::path& path : paths) {
    struct stat status {};
    stat(("/" / path).c_str(), &status);
    change_times_ns.push_back(ToNanoseconds(status.st_ctim));
  }
  if (std::ranges::max(change_times_ns) >= time_ns) return "";
  const absl::MutexLock lock(&cached->mutex);
  if (std::exchange(cached->change_times_ns, change_times_ns) != change_times_ns) {
    cached->digest = ComputeOperatingSystemDigest();
  }
  return cached->digest;
}

std::vector<std::string> ListHostSockets() {
  constexpr size_t kPathIndex = 7;
  constexpr size_t kMaxSocketCount = 64;  // Each costs every process of a clone one mount.
  std::set<std::string> paths;
  const std::string text = ReadTextFile("/proc/self/net/unix").value_or("");
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::string path(GetWord(SplitWords(line), kPathIndex));
    if (path.starts_with('/') && !path.starts_with("/run/") && paths.size() < kMaxSocketCount) {
      paths.insert(std::filesystem::path(path).lexically_normal());
    }
  }
  return {paths.begin(), paths.end()};
}

}  // namespace flockfork
