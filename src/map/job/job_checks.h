// Refusals that need no file, so that `map --detach` can make them before it submits the job.
#pragma once

#include "genomics/alignments/output_encoding.h"
#include "genomics/lanes/lane_paths.h"
#include "map/checks/independence_check.h"
#include "map/filters/filter_plan.h"
#include "map/job/map_job.h"

namespace flockfork {

inline absl::StatusOr<OutputEncoding> SelectJobEncoding(const MapOptions& options) {
  const size_t lane_count = SplitLanePaths(options.input_values.at(0)).size();
  FF_ASSIGN_OR_RETURN(std::vector<ReadGroup> read_groups,
                      ParseReadGroups(options.read_group_values, lane_count));
  const OutputFormat format = SelectOutputFormat(options.output_path);
  if (options.is_sorted && format != EncodingRequest::BAM) {
    return absl::InvalidArgumentError(
        absl::StrCat("--sort needs --output NAME.bam or NAME.cram, not ", options.output_path));
  }
  if (IsCramPath(options.output_path) && options.reference_path.empty()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--output %s needs --reference with the FASTA file of the program's index",
                        options.output_path));
  }
  return OutputEncoding(format, std::move(read_groups), options.header_line_count);
}

inline bool NeedsSplitCheck(const proto::ProgramDescription& program, const MapOptions& options) {
  return (!program.is_split_safe() || !ListUnvouchedFilters(options.filter_plan).empty()) &&
         !options.allow_split_dependence;
}

inline bool NeedsProfiles(const MapOptions& options) {
  return !options.allow_split_dependence && !options.assumes_independence;
}

inline absl::Status CheckFiltersFitJob(const MapOptions& options) {
  const std::vector<JobFilter> filters = ListUnvouchedFilters(options.filter_plan);
  if (filters.empty() || !NeedsProfiles(options)) return absl::OkStatus();
  proto::ProgramDescription filter;
  filter.set_unlisted_command(filters[0].traits.unlisted_command());
  filter.set_known_dependence(filters[0].traits.known_dependence());
  return AddContext(MakeUnlistedCommandError(filter), filters[0].option_name);
}

inline absl::Status CheckProgramFitsJob(const proto::ProgramDescription& program,
                                        const MapOptions& options) {
  if (program.input_count() != options.input_values.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the resident parent has %s, but the job has %d; give --input for each",
                        program.input_count() == 1
                            ? "one input, {}"
                            : absl::StrFormat("%1$d inputs, {1} to {%1$d}", program.input_count()),
                        options.input_values.size()));
  }
  if (options.filter_plan.has_output_filter() && !program.merge_plan().read_files().empty()) {
    return absl::InvalidArgumentError(
        "--output-filter excludes the program's --un* and --al* options, whose reads come from its "
        "unfiltered output; remove one of them");
  }
  return !program.is_split_safe() && NeedsProfiles(options) ? MakeUnlistedCommandError(program)
                                                            : absl::OkStatus();
}

}  // namespace flockfork
