#include "map/resident/database_accesses.h"

#include <fstream>
#include <set>

namespace flockfork {
namespace {

constexpr std::string_view kLogSuffix = "-wal";
constexpr std::string_view kIndexSuffix = "-shm";
constexpr std::string_view kJournalSuffix = "-journal";

// Returns the suffix by which SQLite has derived `path` from that of a database, or nothing.
std::string_view FindSuffix(std::string_view path) {
  for (const std::string_view suffix : {kLogSuffix, kIndexSuffix, kJournalSuffix}) {
    if (path.ends_with(suffix)) return suffix;
  }
  return {};
}

bool IsDatabase(const std::string& path) {
  constexpr std::string_view kMagic = "SQLite format 3";
  if (!ReadFileVersion(AT_FDCWD, path.c_str()).has_value()) return false;
  std::string magic(kMagic.size(), '\0');
  std::ifstream(path).read(magic.data(), kMagic.size());
  return magic == kMagic;
}

}  // namespace

std::map<std::string, WriteAheadLog> ResolveDatabaseAccesses(
    FileLogEntries& entries,
    const std::function<std::string(const std::string&, bool)>& locate_file) {
  const uint64_t own_mount_id = ReadMountId("/");
  const auto locate_database = [&](const FileLogEntry& entry, const std::string& path) {
    return locate_file(path.substr(0, path.size() - FindSuffix(path).size()),
                       entry.root_mount_id != own_mount_id);
  };
  std::set<std::string> databases;
  std::set<std::string> written_databases;
  std::set<std::string> committed_databases;  // Otherwise a write is a reader's checkpoint.
  std::set<std::string> changed_paths;        // Also by a helper without the shim.
  for (const auto& [entry, path] : entries) {
    if (entry.access == FileAccess::kChange && FindSuffix(path).empty()) changed_paths.insert(path);
    const bool is_write = entry.access == FileAccess::kDatabaseWrite;
    if (!is_write && entry.access != FileAccess::kDatabaseOpen) continue;
    const std::string database = locate_database(entry, path);
    if (IsDatabase(database)) databases.insert(database);
    const std::string_view suffix = FindSuffix(path);
    // Some builds of SQLite do not use pwrite(2).
    if (suffix == kJournalSuffix || (is_write && suffix != kIndexSuffix))
      written_databases.insert(database);
    if (is_write && suffix == kLogSuffix) committed_databases.insert(database);
  }

  std::map<std::string, WriteAheadLog> logs;
  FileLogEntries resolved_entries;
  for (auto& [entry, path] : entries) {
    const bool is_open = entry.access == FileAccess::kDatabaseOpen;
    const std::string_view suffix = FindSuffix(path);
    const bool may_concern_database =
        is_open || (!suffix.empty() && entry.access != FileAccess::kLinkResolution);
    const std::string database = may_concern_database ? locate_database(entry, path) : "";
    if (databases.contains(database) && suffix == kLogSuffix) {
      WriteAheadLog state{entry.root_mount_id != own_mount_id, entry.version.size_bytes,
                          entry.modification_time_ns};
      // After the program's own change, the state at the fork point counts.
      if (committed_databases.contains(database) ||
          changed_paths.contains(path.substr(0, path.size() - suffix.size()))) {
        struct stat status {};
        stat(locate_file(path, state.is_in_container).c_str(), &status);
        state.size_bytes = status.st_size;
        state.modification_time_ns = ToNanoseconds(status.st_mtim);
      }
      WriteAheadLog& log = logs.emplace(path, state).first->second;
      log.has_changed |= log.HasNewCommit(state.size_bytes, state.modification_time_ns);
      continue;
    }
    if (databases.contains(database) &&
        (suffix == kIndexSuffix || (is_open && !written_databases.contains(database)))) {
      continue;
    }
    if (is_open || entry.access == FileAccess::kDatabaseWrite) entry.access = FileAccess::kChange;
    resolved_entries.emplace_back(entry, std::move(path));
  }
  entries = std::move(resolved_entries);
  return logs;
}

}  // namespace flockfork
