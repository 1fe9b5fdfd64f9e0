#include "map/checks/aligned_samples.h"

#include <algorithm>
#include <map>
#include <memory>

namespace flockfork {
namespace {

// Returns the elements of `parts` whose concatenation `whole` is, or else `whole` itself.
std::vector<InputTexts> SplitIntoParts(const InputTexts& whole, std::span<const InputTexts> parts) {
  std::vector<InputTexts> result;
  std::string_view remainder = whole.at(0);
  // The last part can repeat.
  for (size_t index = 0; !parts.empty() && !remainder.empty(); ++index) {
    const InputTexts& part = parts[std::min(index, parts.size() - 1)];
    if (!remainder.starts_with(part.at(0)) || (part[0].empty() && index >= parts.size())) break;
    remainder.remove_prefix(part[0].size());
    result.push_back(part);
  }
  return remainder.empty() && !result.empty() ? result : std::vector<InputTexts>(1, whole);
}

class AlignedSamples {
 public:
  AlignedSamples(CheckedProgram program, SampleRunner run_filter)
      : program_(std::move(program)), run_filter_(std::move(run_filter)) {}

  // The first of `runs` is the whole sample.
  absl::StatusOr<std::vector<SampleOutput>> RunSamples(std::span<const InputTexts> runs) {
    std::vector<std::vector<InputTexts>> parts_by_run = {SplitIntoParts(runs[0], runs.subspan(1))};
    for (const InputTexts& run : runs.subspan(1)) parts_by_run.push_back({run});
    std::vector<InputTexts> filter_inputs;
    for (const std::vector<InputTexts>& parts : parts_by_run) {
      FF_ASSIGN_OR_RETURN(std::string text, AlignParts(parts));
      filter_inputs.push_back({std::move(text)});
    }
    return run_filter_(filter_inputs);
  }

 private:
  absl::StatusOr<std::string> AlignParts(const std::vector<InputTexts>& parts) {
    std::vector<InputTexts> new_parts;
    for (const InputTexts& part : parts) {
      if (!outputs_by_part_.contains(part)) new_parts.push_back(part);
    }
    FF_ASSIGN_OR_RETURN(std::vector<SampleOutput> outputs, program_.run_samples(new_parts));
    for (size_t index = 0; index < new_parts.size(); ++index) {
      outputs_by_part_.emplace(std::move(new_parts[index]), std::move(outputs[index]));
    }
    outputs.clear();
    for (const InputTexts& part : parts) outputs.push_back(outputs_by_part_.at(part));
    return program_.merge_outputs(outputs);
  }

  const CheckedProgram program_;
  const SampleRunner run_filter_;
  std::map<InputTexts, SampleOutput> outputs_by_part_;
};

}  // namespace

SampleRunner RunOnAlignedSamples(CheckedProgram program, SampleRunner run_filter) {
  return std::bind_front(
      &AlignedSamples::RunSamples,
      std::make_shared<AlignedSamples>(std::move(program), std::move(run_filter)));
}

}  // namespace flockfork
