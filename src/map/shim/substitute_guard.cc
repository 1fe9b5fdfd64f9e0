#include "map/shim/substitute_guard.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fnmatch.h>

#include <algorithm>

#include "map/shim/descriptors.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/runtime/private_heap.h"
#include "protocol/map/substitute_errors.h"
#include "system/temporary_directories.h"

namespace flockfork {
namespace {

// A program may look for an index such as INPUT.fai.
bool MayNameReads(const ShimConfig& config, const std::string& path) {
  const auto is_prefix = [&path](const ShimInput& input) {
    return path.starts_with(input.absolute_path);
  };
  return std::ranges::none_of(config.inputs, is_prefix) ||
         fnmatch("*.fast[aq]*.f?(ast|n)[aq]?(.*)", path.c_str(), FNM_EXTMATCH) == 0;
}

bool HasSubstitute(const ShimConfig& config) {
  return std::ranges::any_of(config.inputs, &ShimInput::is_substitute);
}

std::filesystem::path ResolvePathAt(int directory_fd, const char* path) {
  const std::filesystem::path directory =
      directory_fd == AT_FDCWD ? "." : absl::StrCat("/proc/self/fd/", directory_fd);
  return ResolveMissingPath(directory / path);
}

}  // namespace

std::optional<uint32_t> FindSubstitute(const ShimConfig& config, int directory_fd,
                                       const char* path) {
  char byte = 0;
  if (!HasSubstitute(config) || (!absl::StrContains(path, kSubstituteNamePrefix) &&
                                 readlinkat(directory_fd, path, &byte, 1) < 0)) {
    return std::nullopt;
  }
  const PrivateHeapScope private_heap;
  const auto input = std::ranges::find(config.inputs, ResolvePathAt(directory_fd, path).native(),
                                       &ShimInput::absolute_path);
  if (input == config.inputs.end() || !input->is_substitute) return std::nullopt;
  return input - config.inputs.begin();
}

absl::Status CheckDerivedPath(const ShimConfig& config, const char* path, bool is_change) {
  absl::string_view name = path;
  if (!HasSubstitute(config) || !absl::ConsumePrefix(&name, kSubstituteDirectory) ||
      name.rfind('/') != 0) {
    return absl::OkStatus();
  }
  const PrivateHeapScope private_heap;
  const bool is_mate_file =
      absl::StrContains(name, kSubstituteNamePrefix) && MayNameReads(config, path);
  return is_change || is_mate_file ? MakeDerivedPathError(path) : absl::OkStatus();
}

absl::Status CheckDerivedName(const ShimConfig& config, int directory_fd, const char* path,
                              std::span<const std::string> log_patterns) {
  // The script of a resident parent runs once for all samples.
  if (HasResidentLog() && std::getenv(kStoredImageVariable) == nullptr) return absl::OkStatus();
  const PrivateHeapScope private_heap;
  const std::filesystem::path absolute_path = GetAbsolutePath(directory_fd, path);
  std::error_code error;
  const std::string directory = weakly_canonical(absolute_path.parent_path(), error) / "";
  const std::string working_directory = std::filesystem::path(config.working_directory) / "";
  const auto contains_path = [&](const std::string& root) {
    // The command can run below /tmp, and TMPDIR can be below its working directory.
    return directory.starts_with(root + "/") && directory != working_directory &&
           (!directory.starts_with(working_directory) ||
            (root + "/").starts_with(working_directory));
  };
  const auto matches_name = [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), absolute_path.filename().c_str(), /*flags=*/0) == 0;
  };
  const bool is_temporary = std::ranges::any_of(ListTemporaryDirectories(), contains_path);
  if (is_temporary || std::ranges::any_of(log_patterns, matches_name)) return absl::OkStatus();
  return MakeDerivedPathError(absolute_path);
}

}  // namespace flockfork
