// How a parent reports that it has closed its handle or exits with status 0 while no daemon runs.
// For each handle, the daemon creates a symbolic link that the parent's user owns, and the library
// sets its times to 0. Unlike a file, a link lets its owner store nothing else.
#pragma once

namespace flockfork {

// Beside the guest socket. Each link is named by its fork ID.
inline constexpr char kReleaseMarkerDirectoryName[] = "handles";
// After a fork ID, names the link by which the owner of the fork's task queue confirms its outputs.
inline constexpr char kConfirmationMarkerSuffix[] = ".confirmation";

}  // namespace flockfork
