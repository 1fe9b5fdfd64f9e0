// The options that a repeated --job-key compares. They are taken from the parser, so a new option
// counts unless option_settings.cc lists it as one that cannot change the output.
#pragma once

#include <CLI/CLI.hpp>
#include <vector>

#include "proto/job_request.pb.h"

namespace flockfork {

// Returns those of the parsed `options` that can change the output and lack their default values.
std::vector<proto::OptionSetting> ListOptionSettings(const std::vector<CLI::Option*>& options);

}  // namespace flockfork
