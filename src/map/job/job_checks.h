// Refusals that need no file, so that `map --detach` can make them before it submits the job.
#pragma once

#include "genomics/alignments/output_encoding.h"
#include "genomics/lanes/lane_paths.h"
#include "map/checks/independence_check.h"
#include "map/job/file_format.h"
#include "map/job/map_job.h"

namespace flockfork {

inline absl::StatusOr<OutputEncoding> SelectJobEncoding(const MapOptions& options) {
  const size_t lane_count = SplitLanePaths(options.input_values.at(0)).size();
  FF_ASSIGN_OR_RETURN(std::vector<ReadGroup> read_groups,
                      ParseReadGroups(options.read_group_values, lane_count));
  FF_RETURN_IF_ERROR(CheckFileFormat(options));
  const FileFormat file_format = SelectFileFormat(options);
  OutputFormat format = EncodingRequest::BAM;  // CRAM and sorted SAM are converted from it.
  if (file_format == FileFormat::kBgzf) format = EncodingRequest::BGZF;
  if (file_format == FileFormat::kText && !options.is_sorted) format = EncodingRequest::TEXT;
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
