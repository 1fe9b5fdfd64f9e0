// The conversion of a task's BAM records to CRAM. The errors are those of TaskContext.
#pragma once

#include "genomics/alignments/cram_conversion.h"
#include "proto/map_output.pb.h"
#include "worker/task_context.h"

namespace flockfork {

// `bam_records` and `input` are the results of the sort step MERGE.
absl::StatusOr<CramPart> ConvertRangeToCram(const proto::CramSettings& settings,
                                            UniqueFd bam_records, proto::CramInput input,
                                            const StorageAccess& access);

// Replaces the inline `output` of an alignment task, unless it is empty.
absl::Status ConvertOutputToCram(const TaskContext& context, const proto::CramSettings& settings,
                                 const proto::CramInput& input, proto::StoredBytes& output);

}  // namespace flockfork
