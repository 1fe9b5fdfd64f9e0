#pragma once

#include <absl/status/status.h>

namespace flockfork {

// The messages of libflockfork and flockforkd name the C API. Returns `error` in the terms of
// `flockfork map`, whose user can set neither min_clone_count nor the time of the fork.
absl::Status UseOptionNames(const absl::Status& error);

}  // namespace flockfork
