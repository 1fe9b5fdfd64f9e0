#include "map/job/sample_tasks.h"

#include "genomics/alignments/output_decoder.h"
#include "genomics/alignments/output_merger.h"
#include "map/checks/aligned_samples.h"
#include "map/checks/sample_files.h"
#include "map/filters/filter_plan.h"
#include "proto/map_task.pb.h"
#include "protocol/map/task_output.h"

namespace flockfork {
namespace {

constexpr size_t kMaxOutputBytes = size_t{1} << 30;

absl::Status ReadSampleOutput(const ReceivedTask& task, SampleOutput& output) {
  FF_RETURN_IF_ERROR(task.failure);
  FF_ASSIGN_OR_RETURN(const TaskOutput result, ParseTaskOutput(task.output));
  if (result.text_bytes > kMaxOutputBytes) {
    return absl::OutOfRangeError(absl::StrFormat(
        "the program wrote more than %d MiB for a sample of the input, which is too much for the "
        "check that --allow-split-dependence skips",
        kMaxOutputBytes >> 20));
  }
  output.files = result.files;
  output.text.resize(result.text_bytes);
  return DecompressText(result, output.text);
}

absl::StatusOr<std::vector<SampleOutput>> RunSamples(JobQueue& queue,
                                                     const proto::TaskFilters& filters,
                                                     std::span<const InputTexts> samples) {
  std::vector<TaskPayload> payloads(samples.size());
  std::ranges::transform(samples, payloads.begin(), EncodeTextPayload);
  for (TaskPayload& payload : payloads) AddFilters(filters, payload);
  return RunSampleTasks(queue, std::move(payloads));
}

absl::StatusOr<std::string> MergeOutputs(const proto::ProgramDescription& program,
                                         std::optional<uint64_t> header_line_count,
                                         std::span<const SampleOutput> outputs) {
  std::string merged_output;
  const auto append = [&merged_output](std::string_view text) {
    merged_output += text;
    return absl::OkStatus();
  };
  OutputMerger merger(append, header_line_count);
  FF_RETURN_IF_ERROR(merger.AppendParentOutput(program.output()));
  for (const SampleOutput& output : outputs)
    FF_RETURN_IF_ERROR(merger.AppendTaskOutput(output.text));
  FF_ASSIGN_OR_RETURN(const std::string file_text, MergeSampleFiles(program.merge_plan(), outputs));
  return DecompressOutput(merged_output) + file_text;
}

// The program and its filters together.
CheckedProgram DescribePipeline(proto::ProgramDescription program,
                                const proto::TaskFilters& filters,
                                std::optional<uint64_t> header_line_count, JobQueue& queue) {
  if (filters.filters_output()) program.clear_output();  // Each task's output includes it.
  CheckedProgram checked{.run_samples = std::bind_front(RunSamples, std::ref(queue), filters),
                         .merge_outputs = std::bind_front(MergeOutputs, program, header_line_count),
                         .suspected_cause = program.suspected_cause(),
                         .has_repeated_input = program.has_repeated_input(),
                         .known_dependence = program.known_dependence(),
                         .may_reorder_lines = program.may_reorder_lines()};
  for (const JobFilter& filter : ListUnvouchedFilters(filters.plan())) {
    if (checked.known_dependence.empty())
      checked.known_dependence = filter.traits.known_dependence();
    if (!checked.suspected_cause.empty()) checked.suspected_cause += "; ";
    absl::StrAppend(&checked.suspected_cause, "the cause can be ", filter.option_name);
  }
  return checked;
}

// One filter without the program, whose own output can vary with the cuts although it is valid.
CheckedProgram DescribeFilter(const JobFilter& filter, const proto::ProgramDescription& program,
                              proto::TaskFilters filters, std::optional<uint64_t> header_line_count,
                              JobQueue& queue) {
  filters.set_filters_output(false);
  const auto run_program = std::bind_front(RunSamples, std::ref(queue), filters);
  filters.set_skips_program(true);
  filters.set_filters_input(!filter.is_output_filter);
  filters.set_filters_output(filter.is_output_filter);
  CheckedProgram checked{
      .run_samples = std::bind_front(RunSamples, std::ref(queue), filters),
      .merge_outputs = std::bind_front(MergeOutputs, proto::ProgramDescription(),
                                       filter.is_output_filter ? header_line_count : 0),
      .known_dependence = filter.traits.known_dependence(),
      .may_reorder_lines = filter.traits.has_only_known_programs()};
  if (filter.is_output_filter) {
    proto::ProgramDescription header;
    header.set_output(program.output());
    checked.run_samples =
        RunOnAlignedSamples({.run_samples = run_program,
                             .merge_outputs = std::bind_front(MergeOutputs, header, std::nullopt)},
                            checked.run_samples);
  }
  return checked;
}

}  // namespace

absl::StatusOr<std::vector<SampleOutput>> RunSampleTasks(JobQueue& queue,
                                                         std::vector<TaskPayload> payloads) {
  // The callbacks can outlive this call if the job fails.
  const auto tasks = std::make_shared<std::map<size_t, ReceivedTask>>();
  for (size_t index = 0; index < payloads.size(); ++index) {
    queue.SubmitTask({}, std::move(payloads[index]), [&queue, tasks, index](ReceivedTask task) {
      queue.UpdateCondition([&] { tasks->emplace(index, std::move(task)); });
    });
  }
  FF_RETURN_IF_ERROR(queue.WaitForCondition([&] { return tasks->size() == payloads.size(); }));
  std::vector<SampleOutput> outputs(payloads.size());
  for (const auto& [index, task] : *tasks)
    FF_RETURN_IF_ERROR(ReadSampleOutput(task, outputs[index]));
  return outputs;
}

void AddFilters(const proto::TaskFilters& filters, TaskPayload& payload) {
  if (!filters.filters_input() && !filters.filters_output()) return;
  proto::TaskInput part;
  *part.mutable_filters() = filters;
  payload.AppendPart(ShareString(part.SerializeAsString()));
}

absl::StatusOr<SplitCheckResult> RunSplitCheck(const proto::ProgramDescription& program,
                                               const proto::TaskFilters& filters,
                                               std::optional<uint64_t> header_line_count,
                                               TaskCutter& cutter, JobQueue& queue) {
  FF_ASSIGN_OR_RETURN(const InputTask* first_task, cutter.PeekTask(/*skipped_count=*/0, {}));
  if (first_task->is_last) return SplitCheckResult();  // The input is not cut.
  const auto read_sample = [&cutter](size_t size_factor) {
    return ReadInputSample(cutter, size_factor, {});
  };
  if (!program.is_split_safe()) {
    return CheckSplitIndependence(read_sample,
                                  DescribePipeline(program, filters, header_line_count, queue));
  }
  SplitCheckResult result;
  for (const JobFilter& filter : ListUnvouchedFilters(filters.plan())) {
    const absl::StatusOr<SplitCheckResult> filter_result = CheckSplitIndependence(
        read_sample, DescribeFilter(filter, program, filters, header_line_count, queue));
    FF_RETURN_IF_ERROR(AddContext(filter_result.status(), filter.option_name));
    result.relates_equal_names |= filter_result->relates_equal_names;
    result.has_varying_records |= filter_result->has_varying_records;
  }
  return result;
}

}  // namespace flockfork
