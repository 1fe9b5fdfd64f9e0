#pragma once

#include "files/view/view_plan.h"
#include "restore/restorer.h"

namespace flockfork {

// Gives glibc the device and inode numbers that the loaded libraries have in the clone. By those,
// dlopen(3) recognizes a library under another name. The leader, `pid`, has its root
// directory and identity.
absl::Status RestoreLibraryIds(const proto::Descriptor& descriptor, const ViewPlan& plan, pid_t pid,
                               Restorer& restorer);

}  // namespace flockfork
