#include "map/job/sample_tasks.h"

#include "genomics/alignments/output_decoder.h"
#include "genomics/alignments/output_merger.h"
#include "map/checks/sample_files.h"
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
                                                     std::span<const InputTexts> samples) {
  std::vector<TaskPayload> payloads(samples.size());
  std::ranges::transform(samples, payloads.begin(), EncodeTextPayload);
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

absl::StatusOr<SplitCheckResult> RunSplitCheck(const proto::ProgramDescription& program,
                                               std::optional<uint64_t> header_line_count,
                                               TaskCutter& cutter, JobQueue& queue) {
  FF_ASSIGN_OR_RETURN(const InputTask* first_task, cutter.PeekTask(/*skipped_count=*/0, {}));
  if (first_task->is_last) return SplitCheckResult();  // The input is not cut.
  return CheckSplitIndependence(
      [&cutter](size_t size_factor) { return ReadInputSample(cutter, size_factor, {}); },
      {.run_samples = std::bind_front(RunSamples, std::ref(queue)),
       .merge_outputs = std::bind_front(MergeOutputs, std::cref(program), header_line_count),
       .suspected_cause = program.suspected_cause(),
       .has_repeated_input = program.has_repeated_input(),
       .known_dependence = program.known_dependence(),
       .possible_read_limits = {program.possible_read_limits().begin(),
                                program.possible_read_limits().end()},
       .may_reorder_lines = program.may_reorder_lines()});
}

}  // namespace flockfork
