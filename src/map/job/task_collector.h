#pragma once

#include "genomics/alignments/output_merger.h"
#include "map/job/job_state.h"
#include "map/job/ordered_tasks.h"
#include "output/output_file.h"

namespace flockfork {

// Gets each file of each task once, from several threads and in any order.
using TaskFileConsumer = std::function<absl::Status(uint64_t task_index, const TaskFile& file)>;

// Gets each task's output with its decompressed `text`, in input order.
using TaskMerger = std::function<absl::Status(const TaskOutput& output, std::string_view text)>;

// Receives the outputs of the tasks in `state`, and passes
// them to `merge`, which writes to `output`. Returns after the last one. An error fails the job at
// once, since other threads can stay blocked.
void CollectTaskOutputs(JobQueue& queue, OrderedTasks& tasks, JobState& state,
                        const TaskMerger& merge, OutputFile& output,
                        const TaskFileConsumer& consume_file);

}  // namespace flockfork
