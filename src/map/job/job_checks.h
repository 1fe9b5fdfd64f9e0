// Refusals that need no file, so that `map --detach` can make them before it submits the job.
#pragma once

#include "genomics/alignments/output_encoding.h"
#include "genomics/lanes/lane_paths.h"
#include "map/checks/independence_check.h"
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
  return !program.is_split_safe() && !options.allow_split_dependence;
}

inline absl::Status CheckProgramFitsJob(const proto::ProgramDescription& program,
                                        const MapOptions& options) {
  if (program.input_count() != options.input_values.size()) {
    return absl::InvalidArgumentError(
        program.input_count() == 1
            ? "the resident parent has one input, {}, but --input is given twice"
            : "the resident parent has two inputs, {1} and {2}; give --input for each mate");
  }
  return NeedsSplitCheck(program, options) && !options.assumes_independence
             ? MakeUnlistedCommandError(program)
             : absl::OkStatus();
}

}  // namespace flockfork
