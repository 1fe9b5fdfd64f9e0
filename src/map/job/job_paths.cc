#include "map/job/job_paths.h"

#include <unistd.h>

#include <algorithm>

#include "base/status.h"
#include "map/input/lane_paths.h"
#include "map/output/output_path.h"

namespace flockfork {

std::vector<std::string> ListLanePaths(const MapOptions& options) {
  std::vector<std::string> lane_paths;
  for (const std::string& input_value : options.input_values) {
    std::ranges::copy(SplitLanePaths(input_value), std::back_inserter(lane_paths));
  }
  std::ranges::replace(lane_paths, "-", "/dev/stdin");
  return lane_paths;
}

absl::Status CheckJobPaths(const MapOptions& options) {
  const bool has_report_file = !options.report_path.empty() && options.report_path != "-";
  for (const std::string& path : ListLanePaths(options)) {
    // Before the command opens descriptors of its own, which /dev/fd/N could name by mistake.
    if (access(path.c_str(), F_OK) != 0) return MakeErrnoError("cannot open input %s", path);
    if (IsSameFile(path, options.output_path)) {
      return absl::InvalidArgumentError(absl::StrCat("--output would overwrite the input ", path));
    }
    if (has_report_file && IsSameFile(path, options.report_path)) {
      return absl::InvalidArgumentError(absl::StrCat("--report would overwrite the input ", path));
    }
  }
  if (has_report_file && IsSameFile(options.report_path, options.output_path)) {
    return absl::InvalidArgumentError(
        absl::StrCat("--report would overwrite the output ", options.output_path));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
