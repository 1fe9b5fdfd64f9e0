#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/admin_client.h"
#include "map/parent/job_parent.h"
#include "map/record/job_recorder.h"
#include "storage/credential_source.h"
#include "storage/data_path.h"

namespace flockfork {

enum class FileFormat { kText, kBgzf, kBam, kCram };

struct MapOptions {
  std::vector<std::string> input_values;       // The lanes of one input, or of each of two mates.
  std::string output_path;                     // "-" is standard output.
  std::optional<FileFormat> output_format;     // The value of --output-format.
  std::string report_path;                     // Empty for no report.
  std::optional<std::string> collection_path;  // The value of --collect-directory.
  std::optional<std::string> file_prefix;
  std::map<std::string, std::string> merged_paths;  // As MergeOptions::destinations.
  bool has_own_program = false;                     // It uses no resident parent.
  std::vector<std::string> read_group_values;
  std::string tag_conflict;  // "input", "program" or empty.
  std::optional<uint64_t> header_line_count;
  bool assumes_independence = false;
  bool allow_split_dependence = false;
  bool is_sorted = false;
  bool marks_duplicates = false;
  uint32_t optical_distance = 100;  // In pixels.
  // These are empty if their options are not given.
  std::string reference_path;
  std::string duplicate_metrics_path;
  std::string flagstat_path;
  ff_fork_options fork_options{.min_clone_count = 1, .max_attempts = 3, .timeout_ms = 5000};
  ff_fork_attributes fork_attributes{};
  std::string clone_hosts;
  DataPath data_path = DataPath::kAuto;
  std::shared_ptr<CredentialSource> credentials = std::make_shared<CredentialSource>();
  bool has_aligner_wrapper = false;  // The script of an aligner, which needs no merged file.
  JobRecorder* recorder = nullptr;   // RunMapJob needs it.
};

// Is called while the process still has one thread.
using ParentFactory = std::function<absl::StatusOr<std::shared_ptr<JobParent>>()>;

// Runs `flockfork map`. Returns 0 if the output is complete, or 128 plus the number of the signal
// that interrupted the job. On an error or a signal, it first ends the clones and the program and
// deletes the partial output file.
//
// The calling process must have one thread and must exit afterwards: SIGINT, SIGTERM, SIGHUP and
// SIGPIPE stay blocked, and threads that are blocked on a dead host or a full pipe stay behind.
absl::StatusOr<int> RunMapJob(const MapOptions& options, AdminClient client,
                              const ParentFactory& create_parent);

}  // namespace flockfork
