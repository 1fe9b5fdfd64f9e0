// Presents the progress of a job to the user.
#pragma once

#include <string>

#include "map/job_state.h"

namespace flockfork {

// Returns one line of at most 79 columns, without a line end.
std::string FormatProgressBar(const JobProgress& progress, TimePoint now);

// Returns the JSON document of --report.
std::string FormatJobReport(const JobProgress& progress);

}  // namespace flockfork
