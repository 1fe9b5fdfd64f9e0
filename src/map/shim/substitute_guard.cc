#include "map/shim/substitute_guard.h"

#include <absl/strings/match.h>
#include <fnmatch.h>

#include <algorithm>

#include "map/shim/descriptors.h"
#include "map/shim/private_heap.h"
#include "map/substitute_errors.h"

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

bool ContainsSubstitute(const ShimConfig& config, std::string_view argument) {
  return std::ranges::any_of(config.inputs, [argument](const ShimInput& input) {
    return input.is_substitute && argument.find(input.absolute_path) != std::string_view::npos;
  });
}

}  // namespace flockfork
