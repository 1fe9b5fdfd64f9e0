#pragma once

#include <optional>

#include "genomics/reads/task_cutter.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// The first records of the input, cut where a job could cut them.
struct InputSample {
  InputTexts first_part;
  InputTexts second_part;
  // The records of first_part again, for a program that relates equal or similar reads to each
  // other. They have new names, unless the input itself repeats names.
  InputTexts duplicates;
  std::vector<InputTexts> job_parts;  // The records of both parts, cut where the job cuts them.
  // The same, also cut between the two parts. The first `first_part_task_count` are first_part.
  std::vector<InputTexts> tasks;
  size_t first_part_task_count = 0;
  bool is_shortened = false;  // Bases or records are left out.
  size_t record_count = 0;    // Of both parts, in each input.
  bool is_whole_input = false;
};

// Peeks at up to `size_factor` times 3,000 records or 1 MiB. Shortens sequences to 256 KiB. Returns
// std::nullopt if the input is too short to be cut.
absl::StatusOr<std::optional<InputSample>> ReadInputSample(TaskCutter& cutter, size_t size_factor,
                                                           const std::stop_token& stop_token);

}  // namespace flockfork
