#pragma once

#include <optional>
#include <span>

#include "map/input/record_reader.h"
#include "map/shim_config.h"

namespace flockfork {

// The first records of the input, cut where a job could cut them.
struct InputSample {
  InputTexts first_part;
  InputTexts second_part;
  // The records of first_part again, for a program that relates equal or similar reads to each
  // other. They have new names, unless the input itself repeats names.
  InputTexts duplicates;
  size_t record_count = 0;  // Of both parts, in each input.
  bool is_whole_input = false;
};

// Reads up to `size_factor` times 3,000 records or 1 MiB from one reader for each input. Shortens
// sequences to 256 KiB. Returns std::nullopt if the input is too short to be cut.
absl::StatusOr<std::optional<InputSample>> ReadInputSample(std::span<RecordReader> readers,
                                                           size_t size_factor);

}  // namespace flockfork
