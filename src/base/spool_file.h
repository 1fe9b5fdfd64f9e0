#pragma once

#include <functional>
#include <string_view>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Makes CreateSpoolFile try `open_file`, which returns a descriptor or a negative value, if it
// finds only a tmpfs or no directory at all. Call it before the first CreateSpoolFile.
void SetDiskFileSource(std::function<int()> open_file);

// Creates an unlinked file in TMPDIR, or else in /var/tmp or /tmp.
absl::StatusOr<UniqueFd> CreateSpoolFile();

// Sets the space that the spool files of this process leave free. It is 0 until then.
void SetMinFreeDiskBytes(uint64_t min_free_bytes);

// Returns FailedPrecondition unless the file system of `fd` has that space and `size_bytes`.
absl::Status CheckSpoolSpace(int fd, uint64_t size_bytes);

// Writes at the file's position if CheckSpoolSpace allows it.
absl::Status WriteToSpoolFile(int fd, std::string_view bytes);

}  // namespace flockfork
