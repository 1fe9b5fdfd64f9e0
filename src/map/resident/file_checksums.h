#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <stop_token>
#include <string>

#include "protocol/map/file_log_format.h"

namespace flockfork {

// A hard link moves only a file's change time, and so does a write whose modification time is set
// back. Only the contents tell them apart. Thread-safe.
class FileChecksums {
 public:
  // Reads the file at `path`, unless `key` has a checksum or the file no longer has `version`.
  void AddFile(const std::string& key, const std::string& path, const FileVersion& version,
               const std::stop_token& stop_token);

  // Returns whether the file at `path`, which has `version`, differs from that of AddFile only in
  // its change time. Reads the file once for each version. Returns false without a checksum.
  bool HasSameContents(const std::string& key, const std::string& path, const FileVersion& version);

 private:
  struct Entry {
    FileVersion version;  // The latest one that has these contents.
    int64_t modification_time_ns = 0;
    uint64_t checksum = 0;
  };

  static std::optional<Entry> ReadEntry(const std::string& path, const FileVersion& version,
                                        const std::stop_token& stop_token);
  std::optional<Entry> FindEntry(const std::string& key);

  absl::Mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
