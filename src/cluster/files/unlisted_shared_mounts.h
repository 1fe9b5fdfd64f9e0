#pragma once

#include "base/status.h"
#include "files/view/process_view.h"

namespace flockfork {

// Fails if the process has left a private file in a directory that this host evidently shares with
// the parent's, on a file system that neither the built-in list nor files.host_paths names. Its
// program has every reason to expect the file there.
absl::Status CheckWritesToSharedMounts(const ProcessView& view);

}  // namespace flockfork
