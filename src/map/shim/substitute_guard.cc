#include "map/shim/substitute_guard.h"

#include <absl/strings/match.h>
#include <fnmatch.h>

#include <algorithm>

#include "map/shim/descriptors.h"
#include "map/shim/executed_program.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/private_heap.h"
#include "protocol/map/substitute_errors.h"
#include "system/temporary_directories.h"

namespace flockfork {
namespace {

// A program may look for an index such as INPUT.fai.
bool MayNameReads(const ShimConfig& config, const std::string& path) {
  return !ContainsSubstitute(config, path) ||
         fnmatch("*.fast[aq]*.f?(ast|n)[aq]?(.*)", path.c_str(), FNM_EXTMATCH) == 0;
}

}  // namespace

absl::Status CheckDerivedPath(const ShimConfig& config, int directory_fd, const char* path,
                              bool is_change) {
  const auto input = std::ranges::find_if(config.inputs, &ShimInput::is_substitute);
  if (input == config.inputs.end() ||
      !(is_change || absl::StrContains(path, kSubstituteNamePrefix))) {
    return absl::OkStatus();
  }
  const PrivateHeapScope private_heap;
  const std::string absolute_path = GetAbsolutePath(directory_fd, path);
  const std::string directory = input->absolute_path.substr(0, input->absolute_path.rfind('/') + 1);
  if (!absolute_path.starts_with(directory) || absolute_path == directory ||
      (!is_change && !MayNameReads(config, absolute_path))) {
    return absl::OkStatus();
  }
  return MakeDerivedPathError(absolute_path);
}

absl::Status CheckDerivedName(const ShimConfig& config, int directory_fd, const char* path,
                              std::span<const std::string> log_patterns) {
  // The script of a resident parent runs once for all samples.
  if (GetResidentLogPath() != nullptr) return absl::OkStatus();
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

bool ContainsSubstitute(const ShimConfig& config, std::string_view argument) {
  return std::ranges::any_of(config.inputs, [argument](const ShimInput& input) {
    return input.is_substitute && argument.find(input.absolute_path) != std::string_view::npos;
  });
}

bool ContainsPartialInput(const ShimConfig& config, const std::string& argument) {
  return ContainsSubstitute(config, argument) ||
         std::ranges::any_of(config.inputs, [&](const ShimInput& input) {
           return input.is_partial && SplitIntoPaths(argument).contains(input.argument);
         });
}

}  // namespace flockfork
