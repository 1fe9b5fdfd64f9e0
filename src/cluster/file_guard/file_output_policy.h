// Decides which files a clone may write after ff_forbid_file_output. Does no I/O.
// journal/map-file-output.md has the alternatives.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/file_guard/temporary_names.h"

namespace flockfork {

// Whether `path` is a device, a descriptor, a semaphore, or a cache of Python or the JVM.
bool IsNonOutputPath(const std::string& path);

// One system call on a path.
struct FileOperation {
  enum class Kind {
    kOpen,
    kCreateDirectory,
    kRename,
    kLink,
    kRemove,
    kTruncate,
    kCreateSymbolicLink
  };

  // Returns whether the call has the flags or the mode of one by mkstemp or mkdtemp.
  bool MayCreateTemporaryEntry() const;
  bool WritesToPath() const;

  Kind kind = Kind::kOpen;
  std::filesystem::path path;  // Canonical. For kRename and kLink, the new path.
  uint64_t flags = 0;          // The call's flags, the mode of mkdir, or the length of truncate.
  std::string portable_path;   // Not canonical, and relative if it is below the working directory.
  std::filesystem::path source_path;  // The canonical old path of kRename and kLink.
  bool has_existing_entry = false;    // At `path`. Set only if MayCreateTemporaryEntry.
};

enum class FileDecision {
  kAllow,
  kAllowOutputDirectory,
  kRedirectToLog,
  kIgnore,             // The call succeeds without an effect.
  kFailAsCrossDevice,  // A rename would move a file of the host to where it is discarded.
  kFailAsExisting,     // An attempt to create a temporary entry finds another.
  kForbid,
  kForbidSharedTemporaryPath,  // Another task has used the name.
  kTooManyLogFiles
};

// Not thread-safe.
class FileOutputPolicy {
 public:
  // The total size of GetLogFilePaths.
  static constexpr size_t kMaxLogPathBytes = 8192;

  // `encoded_rules` is the payload of guest_protocol::Operation::kForbidFileOutput.
  static absl::StatusOr<FileOutputPolicy> Parse(absl::string_view encoded_rules);

  // `clone_names` receives the temporary names of all guarded processes of one clone. A name that
  // two of them use is not random, so what they write there is output.
  void ShareTemporaryNames(TemporaryNames& clone_names) { clone_names_ = &clone_names; }

  FileDecision CheckOperation(const FileOperation& operation);

  bool IsTemporaryPath(const std::string& path) const;
  // Whether another process of the clone had created a temporary entry of the same name.
  bool HasReusedName(const std::string& path) const {
    return HasTemporaryName(reused_names_.get(), path);
  }
  bool IsLogPath(const std::filesystem::path& path) const;
  // Returns `path` relative to the temporary directory that contains it.
  std::optional<std::filesystem::path> RemoveTemporaryDirectory(const std::string& path) const;

  const std::string& GetAdvice() const { return advice_; }

  // Returns the portable paths of the log files that were written other than by appending.
  const std::set<std::string>& GetLogFilePaths() const { return log_file_paths_; }

 private:
  bool HasTemporaryName(const TemporaryNames* names, const std::string& path) const;
  bool CreatesTemporaryEntry(const FileOperation& operation) const;
  bool MovesHostEntry(const FileOperation& operation) const;

  std::vector<std::string> temporary_directories_;  // Each ends with '/'.
  std::vector<std::string> log_patterns_;
  std::string advice_;
  std::set<std::string> log_file_paths_;
  size_t log_path_bytes_ = 0;
  std::unique_ptr<TemporaryNames> own_names_ = std::make_unique<TemporaryNames>();
  std::unique_ptr<TemporaryNames> reused_names_ = std::make_unique<TemporaryNames>();
  TemporaryNames* clone_names_ = nullptr;
};

}  // namespace flockfork
