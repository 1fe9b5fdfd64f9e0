#pragma once

#include <cstdint>

namespace flockfork {

// Called with the `result` and errno of each stat(2) or access(2), and its AT_* `flags`. Tells the
// shim about a missing file, and returns `result`.
int ReportLookup(int64_t result, int directory_fd, const char* path, int flags);

}  // namespace flockfork
