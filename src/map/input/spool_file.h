#pragma once

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Creates an unlinked file in TMPDIR, or else in /var/tmp or /tmp.
absl::StatusOr<UniqueFd> CreateSpoolFile();

}  // namespace flockfork
