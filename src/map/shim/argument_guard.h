// Keeps an aligner from combining each slice with a whole file of reads.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "map/shim/program_profile.h"
#include "map/shim_config.h"

namespace flockfork {

// Fails if `arguments` name one of `inputs` and also another file of reads. Every clone would read
// that file from its start, and pair its slice with the wrong mates or repeat the file's records.
absl::Status CheckReadArguments(ReferenceArguments reference_arguments,
                                std::span<const std::string> arguments,
                                std::span<const ShimInput> inputs);

}  // namespace flockfork
