#pragma once

#include "memory/image_mapping.h"
#include "restore/restorer.h"

namespace flockfork {

// MADV_COLLAPSE maps a whole huge page of the image file without a fault, including pages that have
// not arrived or that the process has discarded. This seccomp filter makes that advice fail with
// EINVAL, and io_uring, whose requests no filter sees, with ENOSYS. Call it while the clone has one
// thread and the daemon's credentials. See journal/foreign-collapse.md.
//
// MADV_HUGEPAGE would cancel the MADV_NOHUGEPAGE with which MapHostImage makes the kernel refuse
// another process's collapse. Through madvise it returns 0 without effect.
//
// MADV_GUARD_INSTALL discards pages without a userfaultfd event. With or without an image, it fails
// with EINVAL unless it comes from libflockfork, which reports the discard.
//
// The filter starts with the instructions of MakeSealInstructions.
void AddCollapseFilter(const ImageMapping& image, Restorer& restorer);

// Whether that filter has an effect on this host.
bool NeedsCollapseFilter(const ImageMapping& image);

}  // namespace flockfork
