#include "map/resident/captured_files.h"

#include <absl/strings/str_split.h>

#include <deque>
#include <set>

#include "process/directory_entries.h"
#include "process/directory_identity.h"
#include "process/kernel_time.h"
#include "process/mounts.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxEntryCount = 4096;  // Each costs a call to a file server.
constexpr size_t kMaxSearchedNameCount = 1 << 16;
constexpr size_t kMaxWrittenPathBytes = size_t{4} << 10;  // They are part of one admin request.

std::vector<std::string> ListNames(const fs::path& path, size_t max_count) {
  const UniqueFd directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  return ListDirectory(directory.Get(), max_count).value_or(std::vector<std::string>());
}

// Either can lead to a file server that does not respond.
bool IsLinkOrMount(const fs::path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT,
               STATX_TYPE, &status) != 0 ||
         S_ISLNK(status.stx_mode) ||
         (status.stx_attributes & (STATX_ATTR_MOUNT_ROOT | STATX_ATTR_AUTOMOUNT)) != 0;
}

void AddCapturedLinks(const std::vector<fs::path>& paths, proto::ProgramDescription& program) {
  std::set<fs::path> seen_paths;
  for (fs::path path : paths) {
    for (; path.has_relative_path() && seen_paths.insert(path).second; path = path.parent_path()) {
      std::error_code error;
      const fs::path canonical_path = canonical(path, error);
      if (error || canonical_path == path) continue;
      proto::ProgramDescription::CapturedLink& link = *program.add_captured_links();
      link.set_path(path);
      link.set_canonical_path(canonical_path);
    }
  }
}

}  // namespace

std::set<std::string> ListCommandWords(const std::vector<std::string>& command) {
  std::set<std::string> words(command.begin(), command.end());
  for (const std::string& argument : command) {
    words.merge(std::set<std::string>(
        absl::StrSplit(argument, absl::ByAnyChar(",= \t\n;|&<>()'\""), absl::SkipEmpty())));
  }
  std::erase_if(words, [](const std::string& word) {
    return word.find_first_not_of("/.") == std::string::npos;
  });
  return words;
}

std::vector<fs::path> ListDataPaths(const std::vector<std::string>& command,
                                    const fs::path& working_directory) {
  std::vector<fs::path> paths;
  std::set<fs::path> directories;
  for (const std::string& argument : command) {
    for (const std::string& word : ListCommandWords({argument})) {
      const fs::path path = SimplifyPath(working_directory / word);
      std::error_code error;
      if (IsSystemPath(path.native()) || path.native().starts_with("/usr/bin/") ||
          (word.find('/') == std::string::npos && !exists(path, error))) {
        continue;
      }
      const size_t earlier_count = paths.size();
      if (exists(path, error)) paths.push_back(path);
      const std::string prefix = path.filename().native() + ".";
      for (const std::string& name : ListNames(path.parent_path(), kMaxSearchedNameCount)) {
        if (name.starts_with(prefix)) paths.push_back(path.parent_path() / name);
      }
      if (paths.size() > earlier_count) directories.insert(path.parent_path());
    }
  }
  paths.insert(paths.end(), directories.begin(), directories.end());
  paths.push_back(working_directory);
  return paths;
}

std::vector<std::string> ListWrittenDirectories(const std::set<std::string>& written_paths,
                                                std::time_t start_time) {
  std::vector<std::string> paths;
  size_t total_bytes = 0;
  const auto add_path = [&](const fs::path& path) {
    total_bytes += path.native().size();
    if (total_bytes <= kMaxWrittenPathBytes) paths.push_back(path);
  };
  size_t subdirectory_count = 0;
  std::set<fs::path> seen_paths;
  for (const std::string& written_path : written_paths) {
    const fs::path parent_path = fs::path(written_path).parent_path();
    if (total_bytes > kMaxWrittenPathBytes || !seen_paths.insert(parent_path).second) continue;
    std::error_code error;
    const fs::path path = canonical(parent_path, error);
    const UniqueFd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory.IsValid()) continue;
    add_path(path);
    size_t name_count = 0;
    VisitDirectoryEntries(directory.Get(), [&](const DirectoryEntry& entry) {
      const fs::path entry_path = path / entry.name;
      if (entry.type == DT_DIR && !entry.IsDotEntry() && ++subdirectory_count <= kMaxEntryCount &&
          !IsLinkOrMount(entry_path) &&
          ReadDirectoryIdentity(AT_FDCWD, entry_path.c_str()).birth_time_ns >=
              start_time * kNanosecondsPerSecond) {
        add_path(entry_path);
      }
      return ++name_count < kMaxSearchedNameCount;
    });
  }
  return paths;
}

void AddCapturedFiles(const std::vector<fs::path>& paths, proto::ProgramDescription& program) {
  AddCapturedLinks(paths, program);
  std::set<fs::path> seen_paths(paths.begin(), paths.end());
  // A large directory leaves room for the others.
  const size_t max_name_count = kMaxEntryCount / 2;
  for (std::deque<fs::path> queue(paths.begin(), paths.end()); !queue.empty(); queue.pop_front()) {
    const fs::path& path = queue.front();
    struct statx status {};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0)
      continue;
    if (S_ISREG(status.stx_mode)) {
      proto::ProgramDescription::CapturedFile& file = *program.add_captured_files();
      file.set_path(path);
      file.set_size_bytes(status.stx_size);
      file.set_modification_time_ns(ToNanoseconds(status.stx_mtime));
      file.set_change_time_ns(ToNanoseconds(status.stx_ctime));
    }
    if (!S_ISDIR(status.stx_mode) || seen_paths.size() >= kMaxEntryCount) continue;
    for (const std::string& name : ListNames(path, max_name_count)) {
      if (seen_paths.size() < kMaxEntryCount && seen_paths.insert(path / name).second &&
          !IsLinkOrMount(path / name)) {
        queue.push_back(path / name);
      }
    }
  }
}

}  // namespace flockfork
