// SQLite opens a database for writing even if it only reads it, and keeps the newest commits in a
// second file. An open therefore shows neither who has changed the database, nor all of its
// content.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/map/file_log_format.h"

namespace flockfork {

using FileLogEntries = std::vector<std::pair<FileLogEntry, std::string>>;

// The write-ahead log of a database. Readers change its inode's change time, and can delete it.
struct WriteAheadLog {
  bool is_in_container = false;
  // As the program has first found it.
  uint64_t size_bytes = 0;
  int64_t modification_time_ns = 0;
  bool has_changed = false;  // Another process has committed before the fork point.

  // Takes a later state of the file. A checkpoint, which empties it, changes the database itself.
  bool HasNewCommit(uint64_t later_size_bytes, int64_t later_modification_time_ns) const {
    return later_size_bytes != 0 &&
           (later_size_bytes != size_bytes || later_modification_time_ns != modification_time_ns);
  }
};

// Replaces the accesses kDatabaseOpen and kDatabaseWrite with kChange where the program may have
// changed the file, and removes the others. Returns the write-ahead logs by path. `locate_file`
// returns the canonical path, for this process, of an entry's path.
std::map<std::string, WriteAheadLog> ResolveDatabaseAccesses(
    FileLogEntries& entries,
    const std::function<std::string(const std::string& path, bool is_in_container)>& locate_file);

}  // namespace flockfork
