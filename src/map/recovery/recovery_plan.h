// What any process of `map` needs to keep the results of a failed job whose input has changed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

inline constexpr char kFailedSuffix[] = ".failed";

// Returns NAME.failed for `number` 1, and otherwise NAME.failed.NUMBER.
std::string FormatFailedName(const std::string& name, int number);

// Returns a text that changes with every write, rename or deletion of the file at `path`.
std::string ReadInputVersion(const std::string& path);

void PrintKeptResult(const std::string& name, const absl::StatusOr<std::string>& kept_name);

struct RecoveryPlan {
  struct Result {
    std::string source_path;
    std::string path;  // At which the job would publish it. Equal to source_path for a merged file.
    uint64_t inode = 0;
  };

  static RecoveryPlan ParsePlan(const std::string& text);
  std::string SerializePlan() const;

  // Returns the first file of input_versions_by_path that has another version, or an empty string.
  std::string FindChangedFile() const;
  // Gives each result that is still at its source_path the first unused name PATH.failed[.N].
  // Returns false if one of them could not get it.
  bool KeepResults() const;
  void RemoveLinkDirectory() const;

  std::map<std::string, std::string> input_versions_by_path;  // From ReadInputVersion.
  bool has_url_input = false;
  std::vector<Result> results;
  std::string link_directory;  // Holds the output's hard link. Empty without one.
};

}  // namespace flockfork
