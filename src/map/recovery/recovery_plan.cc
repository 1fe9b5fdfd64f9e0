#include "map/recovery/recovery_plan.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <iostream>

#include "base/unique_fd.h"
#include "output/file_identity.h"
#include "output/output_path.h"
#include "output/path_lock.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr char kSeparator = '\0';

absl::StatusOr<std::string> KeepResult(const RecoveryPlan::Result& result) {
  const bool is_merged_file = result.source_path == result.path;
  std::error_code error;
  const bool is_collection = std::filesystem::is_directory(result.source_path, error);
  if (!is_merged_file && !is_collection) {  // The earlier output may be private.
    const UniqueFd fd(open(result.source_path.c_str(), O_RDONLY | O_CLOEXEC));
    CopyMetadata(result.path, fd.Get()).IgnoreError();
  }
  for (int number = 1;; ++number) {
    std::string kept_path = FormatFailedName(result.path, number);
    // A merged file keeps its path until it is discarded, since a killed commit may have succeeded.
    const bool is_kept =
        (is_merged_file && link(result.source_path.c_str(), kept_path.c_str()) == 0) ||
        (is_collection ? rename(result.source_path.c_str(), kept_path.c_str()) == 0
                       : RenameExclusively(result.source_path, kept_path));
    if (is_kept && SynchronizeDirectory(std::filesystem::path(kept_path).parent_path())) {
      return kept_path;
    }
    if (errno != EEXIST)
      return MakeErrnoError("cannot move %s to %s", result.source_path, kept_path);
  }
}

}  // namespace

std::string FormatFailedName(const std::string& name, int number) {
  return name + kFailedSuffix + (number == 1 ? "" : absl::StrCat(".", number));
}

std::string ReadInputVersion(const std::string& path) {
  const absl::StatusOr<struct statx> status = ReadCurrentStatus(path);
  if (!status.ok()) return "";
  return absl::StrCat(status->stx_ino, " ", status->stx_size, " ", ToNanoseconds(status->stx_mtime),
                      " ", ToNanoseconds(status->stx_ctime));
}

void PrintKeptResult(const std::string& name, const absl::StatusOr<std::string>& kept_name) {
  std::cerr << absl::StrCat("flockfork: the program's result for ", name,
                            kept_name.ok() ? " is kept as " : " could not be kept: ",
                            kept_name.value_or(std::string(kept_name.status().message())), "\n");
}

RecoveryPlan RecoveryPlan::ParsePlan(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, kSeparator);
  size_t index = 0;
  const auto take_field = [&] { return index < fields.size() ? fields[index++] : ""; };
  RecoveryPlan plan;
  plan.link_directory = take_field();
  plan.has_url_input = !take_field().empty();
  for (uint64_t count = ParseNumber(take_field()); count > 0; --count) {
    const std::string path = take_field();
    plan.input_versions_by_path[path] = take_field();
  }
  while (index < fields.size()) {
    plan.results.push_back({take_field(), take_field(), ParseNumber(take_field())});
  }
  return plan;
}

std::string RecoveryPlan::SerializePlan() const {
  std::vector<std::string> fields = {link_directory, has_url_input ? "url" : "",
                                     absl::StrCat(input_versions_by_path.size())};
  for (const auto& [path, version] : input_versions_by_path) {
    fields.insert(fields.end(), {path, version});
  }
  for (const Result& result : results) {
    fields.insert(fields.end(), {result.source_path, result.path, absl::StrCat(result.inode)});
  }
  return absl::StrJoin(fields, std::string(1, kSeparator));
}

std::string RecoveryPlan::FindChangedFile() const {
  for (const auto& [path, version] : input_versions_by_path) {
    if (ReadInputVersion(path) != version) return path;
  }
  return "";
}

bool RecoveryPlan::KeepResults() const {
  bool has_kept_all = true;
  for (const Result& result : results) {
    const bool is_published =
        result.source_path != result.path && ReadFileIdentity(result.path).first == result.inode;
    if (is_published || ReadFileIdentity(result.source_path).first != result.inode) continue;
    const absl::StatusOr<std::string> kept_path = KeepResult(result);
    PrintKeptResult(result.path, kept_path);
    has_kept_all &= kept_path.ok();
  }
  return has_kept_all;
}

void RecoveryPlan::RemoveLinkDirectory() const {
  if (link_directory.empty()) return;
  std::error_code error;
  std::filesystem::remove_all(link_directory, error);
}

}  // namespace flockfork
