// Decides which files a clone may write after ff_forbid_file_output. Does no I/O.
// journal/map-file-output.md has the alternatives.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <deque>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file_delegation.h"

namespace flockfork {

// One system call on a path.
struct FileOperation {
  using Kind = file_delegation::Kind;

  Kind kind = Kind::kOpen;
  std::filesystem::path path;         // Canonical. For kRename and kLink, the new path.
  uint64_t flags = 0;                 // As in file_delegation::Request.
  std::string portable_path;          // `path` as in MemberRecord.log_file_paths.
  std::filesystem::path source_path;  // The canonical old path of kRename and kLink.
};

enum class FileDecision {
  kAllow,
  kAllowOutputDirectory,
  kRedirectToLog,
  kForbid,
  kTooManyLogFiles
};

// Not thread-safe.
class FileOutputPolicy {
 public:
  // The oldest temporary files beyond this count are treated as output files.
  static constexpr size_t kMaxTemporaryNameCount = 65536;
  // The total size of GetLogFilePaths, which goes into the member record.
  static constexpr size_t kMaxLogPathBytes = 8192;

  // `encoded_rules` is the payload of guest_protocol::Operation::kForbidFileOutput.
  static absl::StatusOr<FileOutputPolicy> Parse(absl::string_view encoded_rules);

  FileDecision CheckOperation(const FileOperation& operation);

  bool IsTemporaryPath(const std::string& path) const;

  const std::string& GetAdvice() const { return advice_; }

  // Returns the portable paths of the log files that were written other than by appending.
  const std::set<std::string>& GetLogFilePaths() const { return log_file_paths_; }

 private:
  std::optional<std::filesystem::path> RemoveTemporaryDirectory(const std::string& path) const;
  bool TrackTemporaryPath(const FileOperation& operation, const std::string& path);

  std::vector<std::string> temporary_directories_;  // Each ends with '/'.
  std::vector<std::string> log_patterns_;
  std::string advice_;
  std::set<std::string> log_file_paths_;
  size_t log_path_bytes_ = 0;
  // The entries of temporary directories that the clone has created as mkstemp and mkdtemp do.
  absl::flat_hash_set<std::string> temporary_names_;
  std::deque<std::string> temporary_names_by_age_;
};

}  // namespace flockfork
