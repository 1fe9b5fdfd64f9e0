#pragma once

#include "restore/restorer.h"

namespace flockfork {

// Gives glibc the device and inode numbers that the loaded libraries have in the clone. By those,
// dlopen(3) recognizes a library under another name. The leader has its root directory and
// identity.
absl::Status RestoreLibraryIds(const proto::Descriptor& descriptor, Restorer& restorer);

}  // namespace flockfork
