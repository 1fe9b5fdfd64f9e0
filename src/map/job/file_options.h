// The options of `flockfork map` that name one file each. An empty value means no file.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "map/job/map_job.h"

namespace flockfork {

struct FileOption {
  const char* name;
  std::string MapOptions::*path;
};

inline constexpr FileOption kReportOption = {"--report", &MapOptions::report_path};

// Small files that describe the job or its output.
inline constexpr FileOption kSideOutputOptions[] = {
    kReportOption,
    {"--flagstat", &MapOptions::flagstat_path},
    {"--duplicate-metrics", &MapOptions::duplicate_metrics_path}};

inline constexpr FileOption kReferenceOptions[] = {{"--reference", &MapOptions::reference_path}};

// Returns the values of those of `file_options` that were given.
inline std::vector<std::string> ListOptionPaths(const MapOptions& options,
                                                std::span<const FileOption> file_options) {
  std::vector<std::string> paths;
  for (const FileOption& option : file_options) {
    if (!(options.*option.path).empty()) paths.push_back(options.*option.path);
  }
  return paths;
}

}  // namespace flockfork
