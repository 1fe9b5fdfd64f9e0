// The format of --output, which its extension or --output-format selects.
#pragma once

#include "base/status.h"
#include "map/job/map_job.h"

namespace flockfork {

// Fails if the options contradict each other or the output's name.
absl::Status CheckFileFormat(const MapOptions& options);

// These two require options that CheckFileFormat accepts.
FileFormat SelectFileFormat(const MapOptions& options);
bool HasOutputIndex(const MapOptions& options);

}  // namespace flockfork
