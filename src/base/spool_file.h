#pragma once

#include <string_view>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Creates an unlinked file in TMPDIR, or else in /var/tmp or /tmp.
absl::StatusOr<UniqueFd> CreateSpoolFile();

// Sets the space that the spool files of this process leave free. It is 0 until then.
void SetMinFreeDiskBytes(uint64_t min_free_bytes);

// Returns Unavailable, since another host can have space, unless the file system of `fd` has that
// space and `size_bytes`.
absl::Status CheckSpoolSpace(int fd, uint64_t size_bytes);

// Writes at the file's position if CheckSpoolSpace allows it. Each error is Unavailable.
absl::Status WriteToSpoolFile(int fd, std::string_view bytes);

}  // namespace flockfork
