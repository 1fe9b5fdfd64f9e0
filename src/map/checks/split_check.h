// Tests whether a program's output depends on the points at which its input is cut.
// journal/map-split-check.md has the reasons for the design.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "map/checks/input_sample.h"
#include "protocol/map/task_output.h"

namespace flockfork {

struct SampleOutput {
  std::string text;  // Standard output.
  std::vector<TaskFile> files;
};

// The program under test, held at its fork point.
struct CheckedProgram {
  // Continues a copy of the program on each element of `runs`, and returns the output of
  // each. Returns Aborted if a copy fails.
  std::function<absl::StatusOr<std::vector<SampleOutput>>(std::span<const InputTexts> runs)>
      run_samples;
  // Returns the output and the merged files of a job whose consecutive runs had `outputs`, as text.
  std::function<absl::StatusOr<std::string>(std::span<const SampleOutput> outputs)> merge_outputs;
  // Part of the error if not empty: what in the command may be the cause.
  std::string suspected_cause;
  // Such a program probably compares reads, so a sample without output does not pass.
  bool has_repeated_input = false;
  // A cause with its remedy. If not empty, only a sample that is the whole input can pass.
  std::string known_dependence;
  // Numbers that may limit the count of records or lines. The sample grows beyond them if it can.
  std::vector<uint64_t> possible_read_limits;
  // A known program, which does not sort, although its threads or index parts change the order.
  bool may_reorder_lines = false;
};

// Calls ReadInputSample at the start of the input.
using SampleReader = std::function<absl::StatusOr<std::optional<InputSample>>(size_t size_factor)>;

// What the sample has shown about a program that passes.
struct SplitCheckResult {
  bool relates_equal_names = false;  // Its output depends on the cuts if the input repeats a name.
};

// Runs a sample whole and in parts. Fails, with the first difference, if the outputs differ in more
// than two runs on the same input do. Also fails if no sample shows anything.
absl::StatusOr<SplitCheckResult> CheckSplitIndependence(const SampleReader& read_sample,
                                                        const CheckedProgram& program);

}  // namespace flockfork
